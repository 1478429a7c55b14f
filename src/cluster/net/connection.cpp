#include "cluster/net/connection.h"

#include <asio/generic/stream_protocol.hpp>
#include <asio/io_context.hpp>
#include <asio/ssl.hpp>
#include <asio/write.hpp>

#include "base/errors.h"
#include "base/sockets.h"
#include "cluster/net/frames.h"

namespace tessel::net {
namespace {

using Socket = asio::generic::stream_protocol::socket;
using SecureSocket = asio::ssl::stream<Socket>;

/// The state of a connection. Operations that are under way share it, so it survives a callback
/// that drops its owner.
template <class Stream>
class Link : public std::enable_shared_from_this<Link<Stream>> {
 public:
  explicit Link(auto&... arguments) : stream(arguments...) {}

  /// The handler for one of Asio's operations: an error closes the connection.
  auto then(auto next) {
    return [self = this->shared_from_this(), next](std::error_code error, auto... results) {
      if (self->dropped_) return;
      if (!error) return next(results...);
      const bool ended = error == asio::error::eof || error == asio::ssl::error::stream_truncated;
      self->close(ended ? "the other end closed the connection" : error.message());
    };
  }

  void close_after(Loop& loop, Clock::duration delay, const std::string& why) {
    deadline_ = loop.after(delay, [this, why] { this->shared_from_this()->close(why); });
  }

  void open() {
    deadline_.reset();
    writable_ = true;
    write();
    read();
    tell(handlers.on_open);
  }

  void send(const std::string& frame) {
    if (dropped_ || broken_) return;
    append_frame(waiting_, frame);
    write();
  }

  std::size_t queued_bytes() const { return dropped_ ? 0 : waiting_.size() + writing_.size(); }

  void drop() {
    dropped_ = true;
    deadline_.reset();
    std::error_code ignored;
    stream.lowest_layer().close(ignored);
  }

  Stream stream;
  Connection::Handlers handlers;

 private:
  /// It takes a copy, since the handler may replace itself.
  static void tell(auto handler, auto&&... arguments) {
    if (handler) handler(std::forward<decltype(arguments)>(arguments)...);
  }

  void close(const std::string& why) {
    drop();
    tell(handlers.on_close, why);
  }

  void read() {
    const std::span<char> space = reader_.space();
    stream.async_read_some(asio::buffer(space.data(), space.size()),
                           then([this](std::size_t count) { take(count); }));
  }

  void take(std::size_t count) {
    std::optional<std::string> frame;
    try {
      frame = reader_.filled(count);
    } catch (const WorldError& error) {
      return close(error.what());
    }
    read();
    if (frame) {
      partial_since_.reset();
      return tell(handlers.on_frame, std::move(*frame));
    }
    const Clock::time_point now = Clock::now();
    if (!partial_since_) partial_since_ = now;
    if (now - *partial_since_ < std::chrono::seconds(1)) return;
    partial_since_ = now;
    tell(handlers.on_long_frame);
  }

  void write() {
    if (!writable_ || waiting_.empty()) return;
    writable_ = false;
    writing_ = std::exchange(waiting_, {});
    asio::async_write(stream, asio::buffer(writing_),
                      [self = this->shared_from_this()](std::error_code error, std::size_t) {
                        if (!self->dropped_) self->written(error);
                      });
  }

  void written(std::error_code error) {
    writing_ = {};
    if (error) {
      // The peer's last frames may still be unread. Reading them finds the end too.
      broken_ = true;
      waiting_ = {};
      stream.lowest_layer().shutdown(Socket::shutdown_both, error);
      return;
    }
    writable_ = true;
    waiting_.empty() ? tell(handlers.on_drained) : write();
  }

  FrameReader reader_;
  std::optional<Clock::time_point> partial_since_;  // Or since `on_long_frame`.
  std::string writing_, waiting_;
  bool writable_ = false, broken_ = false, dropped_ = false;
  Wait deadline_;
};

template <class Stream>
class Owner final : public Connection {
 public:
  explicit Owner(std::shared_ptr<Link<Stream>> link) : link_(std::move(link)) {}
  ~Owner() override { link_->drop(); }

  void handle(Handlers handlers) override { link_->handlers = std::move(handlers); }
  void send(const std::string& frame) override { link_->send(frame); }
  std::size_t queued_bytes() const override { return link_->queued_bytes(); }

 private:
  std::shared_ptr<Link<Stream>> link_;
};

void assign(auto& link, FileDescriptor socket, int family) {
  std::error_code error;
  link.stream.lowest_layer().assign({family, 0}, socket.get(), error);
  if (error) throw WorldError("cannot watch a socket: " + error.message());
  socket.release();
}

std::shared_ptr<Link<SecureSocket>> make_secure_link(Loop& loop, const Security& security,
                                                     Clock::duration patience) {
  auto link = std::make_shared<Link<SecureSocket>>(loop.context(), security.context());
  link->close_after(loop, patience, "no answer in time");
  return link;
}

void shake_hands(Link<SecureSocket>& link, SecureSocket::handshake_type role) {
  link.stream.async_handshake(role, link.then([&link] { link.open(); }));
}

}  // namespace

Security::Security(const Credentials& credentials)
    : context_(std::make_shared<asio::ssl::context>(asio::ssl::context::tlsv13)) {
  try {
    context_->add_certificate_authority(asio::buffer(credentials.authority));
    context_->use_certificate(asio::buffer(credentials.certificate), asio::ssl::context::pem);
    context_->use_private_key(asio::buffer(credentials.key), asio::ssl::context::pem);
  } catch (const std::system_error& error) {
    throw WorldError("cannot load the job's keys: " + error.code().message());
  }
  SSL_CTX* context = context_->native_handle();
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
}

std::unique_ptr<Connection> connect(Loop& loop, const Security& security, const Address& address,
                                    Clock::duration patience) {
  const auto link = make_secure_link(loop, security, patience);
  try {
    const sockaddr_in peer = socket_address(address);
    FileDescriptor socket = tcp_socket();
    tune_for_control(socket);
    assign(*link, std::move(socket), AF_INET);
    link->stream.lowest_layer().async_connect({&peer, sizeof peer}, link->then([&link = *link] {
      shake_hands(link, SecureSocket::client);
    }));
  } catch (const WorldError& error) {
    link->close_after(loop, {}, error.what());
  }
  return std::make_unique<Owner<SecureSocket>>(link);
}

std::unique_ptr<Connection> answer(Loop& loop, const Security& security, FileDescriptor socket,
                                   Clock::duration patience) {
  const auto link = make_secure_link(loop, security, patience);
  tune_for_control(socket);
  assign(*link, std::move(socket), AF_INET);
  shake_hands(*link, SecureSocket::server);
  return std::make_unique<Owner<SecureSocket>>(link);
}

std::unique_ptr<Connection> adopt(Loop& loop, FileDescriptor socket) {
  const auto link = std::make_shared<Link<Socket>>(loop.context());
  assign(*link, std::move(socket), AF_UNIX);
  link->open();
  return std::make_unique<Owner<Socket>>(link);
}

}  // namespace tessel::net
