#include "cluster/net/connection.h"

#include <deque>

#include "base/errors.h"
#include "base/sockets.h"
#include "cluster/net/frame_reader.h"
#include "cluster/net/stream.h"

namespace tessel::net {
namespace {

// One turn moves at most this much each way, so an output file never holds up a heartbeat for long.
constexpr std::size_t kTurnBytes = 1 << 20, kTurnReads = 512;
constexpr std::size_t kWriteBytes = 256 << 10;  // Encrypted at a time; it stays in the cache.

/// The state of a connection. It is shared so that it survives a callback that drops its owner.
class Link : public std::enable_shared_from_this<Link> {
 public:
  Link(Loop& loop, std::unique_ptr<Stream> stream) : loop_(loop), stream_(std::move(stream)) {}

  void start(Clock::duration patience) {
    deadline_ = loop_.after(patience, guarded([] { throw WorldError("no answer in time"); }));
    readable_ = loop_.while_readable(stream_->socket(), guarded([this] { turn(); }));
    come_back();
  }

  void fail_soon(const std::string& why) {
    deadline_ = loop_.after({}, guarded([why] { throw WorldError(why); }));
  }

  void handle(Connection::Handlers handlers) {
    handlers_ = std::make_shared<Connection::Handlers>(std::move(handlers));
  }

  void send(std::string frame) {
    if (!stream_ || unwritable_) return;
    queue(frame_header(frame.size()));
    queue(std::move(frame));
    if (open_ && !writable_) write();
    if (handlers_->on_drained && !writable_) come_back();
  }

  std::size_t queued_bytes() const { return stream_ ? queued_ + stream_->unsent_bytes() : 0; }

  void drop() {
    readable_ = writable_ = deadline_ = next_turn_ = nullptr;
    stream_.reset();
    parts_.clear();
  }

 private:
  struct Part {
    std::string bytes;
    std::size_t passed = 0;
  };

  /// A WorldError out of `action` closes the connection, unless a handler threw it.
  Callback guarded(Callback action) {
    return [this, action] {
      const auto self = shared_from_this();
      in_handler_ = false;
      try {
        action();
      } catch (const WorldError& error) {
        if (in_handler_) throw;
        drop();
        tell(&Connection::Handlers::on_close, error.what());
      }
    };
  }

  void tell(auto which, auto&&... arguments) {
    const auto handlers = handlers_;
    if (!((*handlers).*which)) return;
    in_handler_ = true;
    ((*handlers).*which)(std::forward<decltype(arguments)>(arguments)...);
    in_handler_ = false;
  }

  void come_back() {
    if (!next_turn_) next_turn_ = loop_.after({}, guarded([this] { turn(); }));
  }

  void queue(std::string bytes) {
    if (bytes.empty()) return;
    queued_ += bytes.size();
    parts_.push_back({std::move(bytes)});
    undrained_ = true;
  }

  void turn() {
    next_turn_.reset();
    if (!open_ && stream_->shake_hands()) {
      open_ = true;
      deadline_.reset();
      tell(&Connection::Handlers::on_open);
    }
    if (stream_) write();
    if (open_) read();
    if (stream_ && undrained_ && queued_bytes() == 0) {
      undrained_ = false;
      tell(&Connection::Handlers::on_drained);
    }
  }

  void read() {
    for (std::size_t reads = 0, bytes = 0; readable_; ++reads) {
      if (reads >= kTurnReads || bytes >= kTurnBytes) return come_back();
      const std::size_t count = stream_->read(reader_.space());
      if (count == 0) return;
      bytes += count;
      if (auto frame = reader_.filled(count)) {
        tell(&Connection::Handlers::on_frame, std::move(*frame));
      }
    }
  }

  void write() {
    if (unwritable_) return;
    try {
      for (std::size_t bytes = 0; stream_->flush() && open_ && queued_ > 0 && bytes < kTurnBytes;) {
        bytes += pass_to_stream();
      }
      if ((open_ ? queued_bytes() : stream_->unsent_bytes()) == 0) {
        writable_.reset();
      } else if (!writable_) {
        writable_ = loop_.while_writable(stream_->socket(), guarded([this] { turn(); }));
      }
    } catch (const WorldError& error) {
      // The peer's last frames may still be unread. Reading them finds the end too.
      unwritable_ = true;
      writable_.reset();
      ::shutdown(stream_->socket(), SHUT_RDWR);
      if (!open_) fail_soon(error.what());
    }
  }

  std::size_t pass_to_stream() {
    std::size_t passed = 0;
    while (!parts_.empty() && passed < kWriteBytes) {
      Part& part = parts_.front();
      const auto bytes = std::string_view(part.bytes).substr(part.passed, kWriteBytes);
      stream_->write(bytes);
      passed += bytes.size();
      if ((part.passed += bytes.size()) == part.bytes.size()) parts_.pop_front();
    }
    queued_ -= passed;
    return passed;
  }

  Loop& loop_;
  std::unique_ptr<Stream> stream_;  // None once closed.
  std::shared_ptr<Connection::Handlers> handlers_ = std::make_shared<Connection::Handlers>();
  FrameReader reader_;
  std::deque<Part> parts_;
  std::size_t queued_ = 0;  // The bytes of `parts_`.
  bool open_ = false, unwritable_ = false, undrained_ = false, in_handler_ = false;
  Wait readable_, writable_, deadline_, next_turn_;
};

class LinkOwner final : public Connection {
 public:
  explicit LinkOwner(std::shared_ptr<Link> link) : link_(std::move(link)) {}
  ~LinkOwner() override { link_->drop(); }

  void handle(Handlers handlers) override { link_->handle(std::move(handlers)); }
  void send(std::string frame) override { link_->send(std::move(frame)); }
  std::size_t queued_bytes() const override { return link_->queued_bytes(); }

 private:
  std::shared_ptr<Link> link_;
};

}  // namespace

std::unique_ptr<Connection> make_connection(Loop& loop, std::unique_ptr<Stream> stream,
                                            Clock::duration patience) {
  const auto link = std::make_shared<Link>(loop, std::move(stream));
  link->start(patience);
  return std::make_unique<LinkOwner>(link);
}

std::unique_ptr<Connection> connect(Loop& loop, const Security& security, const Address& address,
                                    Clock::duration patience) {
  try {
    const sockaddr_in peer = socket_address(address);
    FileDescriptor socket = tcp_socket();
    tune_for_control(socket);
    if (::connect(socket.get(), reinterpret_cast<const sockaddr*>(&peer), sizeof peer) != 0 &&
        errno != EINPROGRESS) {
      throw_errno("cannot reach " + address.text());
    }
    return make_connection(loop, secure_stream(std::move(socket), security, Role::client),
                           patience);
  } catch (const WorldError& error) {
    const auto link = std::make_shared<Link>(loop, nullptr);
    link->fail_soon(error.what());
    return std::make_unique<LinkOwner>(link);
  }
}

std::unique_ptr<Connection> adopt(Loop& loop, FileDescriptor socket) {
  // There is no handshake to wait for, and a process that was frozen must not find it overdue.
  return make_connection(loop, std::make_unique<Stream>(std::move(socket)), std::chrono::years(1));
}

}  // namespace tessel::net
