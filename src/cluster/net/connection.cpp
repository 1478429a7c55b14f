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

  void close(const std::string& why) {
    drop();
    tell(handlers.on_close, why);
  }

  Stream stream;
  Connection::Handlers handlers;

 private:
  /// It takes a copy, since the handler may replace itself.
  static void tell(auto handler, auto&&... arguments) {
    if (handler) handler(std::forward<decltype(arguments)>(arguments)...);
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
  link->close_after(loop, patience, kNoAnswer);
  return link;
}

void shake_hands(Link<SecureSocket>& link, SecureSocket::handshake_type role) {
  link.stream.async_handshake(role, link.then([&link] {
    // TLS would also go on by a server's certificate. OpenSSL calls a shared key a reused session.
    if (!SSL_session_reused(link.stream.native_handle()))
      return link.close("the other end does not have the job's key");
    link.open();
  }));
}

/// Where OpenSSL's context owns the key. A connection keeps that context alive, but not a Security.
int key_slot() {
  const auto release = [](void*, void* key, CRYPTO_EX_DATA*, int, long, void*) {
    delete static_cast<SharedKey*>(key);
  };
  static const int slot = SSL_CTX_get_ex_new_index(0, nullptr, nullptr, nullptr, release);
  return slot;
}

/// Returns the key's length, or 0 to refuse.
unsigned copy_key(SSL* connection, unsigned char* to, unsigned room) {
  const auto& key =
      *static_cast<const SharedKey*>(SSL_CTX_get_ex_data(SSL_get_SSL_CTX(connection), key_slot()));
  if (room < key.size()) return 0;
  std::ranges::copy(key, to);
  return key.size();
}

unsigned offer_key(SSL* connection, const char*, char* name, unsigned name_room, unsigned char* key,
                   unsigned key_room) {
  OPENSSL_strlcpy(name, "tessel", name_room);
  return copy_key(connection, key, key_room);
}

unsigned find_key(SSL* connection, const char*, unsigned char* key, unsigned room) {
  return copy_key(connection, key, room);
}

}  // namespace

Security::Security(const Credentials& credentials)
    : context_(std::make_shared<asio::ssl::context>(asio::ssl::context::tlsv13)) {
  SSL_CTX* context = context_->native_handle();
  // The curve is that of the job's key, and as strong as the cipher. A system may list P-384 first,
  // which takes twenty times as long.
  if (!SSL_CTX_set_ex_data(context, key_slot(), new SharedKey(shared_key_of(credentials))) ||
      !SSL_CTX_set1_groups_list(context, "P-256") ||
      !SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256"))
    throw WorldError("cannot set up TLS with the job's key");
  SSL_CTX_set_psk_client_callback(context, offer_key);
  SSL_CTX_set_psk_server_callback(context, find_key);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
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
