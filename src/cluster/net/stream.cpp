#include "cluster/net/stream.h"

#include <openssl/ssl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cstring>

#include "cluster/net/openssl.h"

namespace tessel::net {
namespace {

constexpr char kClosedByPeer[] = "the other end closed the connection";

/// OpenSSL reads the socket itself, but writes to the base class's buffer, so that many records
/// go in one system call and a dead peer raises no SIGPIPE.
class SecureStream final : public Stream {
 public:
  SecureStream(FileDescriptor descriptor, const Security& security, Role role)
      : Stream(std::move(descriptor)), ssl_(SSL_new(security.context())) {
    require(ssl_ != nullptr, "start TLS");
    BIO* out = BIO_new(buffer_method());
    BIO_set_data(out, this);
    BIO_set_init(out, 1);
    SSL_set_bio(ssl_.get(), BIO_new_socket(socket(), BIO_NOCLOSE), out);
    if (role == Role::client) {
      SSL_set_connect_state(ssl_.get());
    } else {
      SSL_set_accept_state(ssl_.get());
    }
  }

  bool shake_hands() override {
    return attempt([&] { return SSL_do_handshake(ssl_.get()); }) > 0;
  }

  std::size_t read(std::span<char> into) override {
    return attempt([&] { return SSL_read(ssl_.get(), into.data(), into.size()); });
  }

  void write(std::string_view bytes) override {
    attempt([&] { return SSL_write(ssl_.get(), bytes.data(), bytes.size()); });
  }

 private:
  static const BIO_METHOD* buffer_method() {
    static const BIO_METHOD* const method = [] {
      BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "buffer");
      BIO_meth_set_write(made, [](BIO* bio, const char* bytes, int size) {
        static_cast<SecureStream*>(BIO_get_data(bio))->Stream::write(std::string_view(bytes, size));
        return size;
      });
      BIO_meth_set_ctrl(
          made, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
      return made;
    }();
    return method;
  }

  /// Returns 0 if OpenSSL needs more from the peer.
  std::size_t attempt(auto call) {
    ERR_clear_error();
    errno = 0;
    const int result = call();
    if (result > 0) return result;
    const int cause = errno;
    if (SSL_get_error(ssl_.get(), result) == SSL_ERROR_WANT_READ) return 0;
    throw WorldError(openssl_reason(cause ? std::strerror(cause) : kClosedByPeer));
  }

  Owned<SSL, SSL_free> ssl_;
};

}  // namespace

std::size_t Stream::read(std::span<char> into) {
  const auto count = TEMP_FAILURE_RETRY(::recv(socket(), into.data(), into.size(), MSG_DONTWAIT));
  if (count > 0) return count;
  if (count < 0 && errno == EAGAIN) return 0;
  throw WorldError(count == 0 ? kClosedByPeer : std::strerror(errno));
}

bool Stream::flush() {
  while (unsent_bytes() > 0) {
    const auto count = TEMP_FAILURE_RETRY(
        ::send(socket(), unsent_.data() + sent_, unsent_bytes(), MSG_DONTWAIT | MSG_NOSIGNAL));
    if (count < 0 && errno == EAGAIN) return false;
    if (count < 0) throw WorldError(std::strerror(errno));
    sent_ += count;
  }
  unsent_.clear();
  sent_ = 0;
  return true;
}

Security::Security(const Credentials& credentials)
    : context_(SSL_CTX_new(TLS_method()), SSL_CTX_free) {
  SSL_CTX* context = context_.get();
  require(context && SSL_CTX_load_verify_file(context, credentials.authority.c_str()) == 1 &&
              SSL_CTX_use_certificate_file(context, credentials.certificate.c_str(),
                                           SSL_FILETYPE_PEM) == 1 &&
              SSL_CTX_use_PrivateKey_file(context, credentials.key.c_str(), SSL_FILETYPE_PEM) == 1,
          "load the keys in " + credentials.key.parent_path().string());
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set_num_tickets(context, 0);
  // A frame's length shows whether it was cut short, so TLS's own goodbye is not needed.
  SSL_CTX_set_options(context, SSL_OP_IGNORE_UNEXPECTED_EOF);
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_read_ahead(context, 1);
  SSL_CTX_set_default_read_buffer_len(context, 100'000);
}

std::unique_ptr<Stream> secure_stream(FileDescriptor socket, const Security& security, Role role) {
  return std::make_unique<SecureStream>(std::move(socket), security, role);
}

}  // namespace tessel::net
