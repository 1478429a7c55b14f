#include "cluster/checkpoint/bulk.h"

#include <fcntl.h>
#include <openssl/crypto.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/uio.h>

#include <system_error>

#include <deque>

#include "base/encoding.h"
#include "base/errors.h"
#include "base/hash.h"
#include "base/sockets.h"
#include "cluster/checkpoint/frozen_copy.h"

namespace tessel::checkpoint::bulk {
namespace {

struct ParcelHeader {
  std::uint64_t parcel_bytes = 0, hash_of_parcel = 0, own_hash = 0;  // Of its description.
};

struct FetchRequest {
  std::uint64_t offset = 0, bytes = 0, own_hash = 0;
};

struct FreezeRequest {
  CheckpointId checkpoint;
  OptionalParts optional = OptionalParts::dropped;
  std::uint64_t own_hash = 0;
};

struct FetchAnswer {
  std::uint64_t is_found = 0, hash_of_bytes = 0, own_hash = 0;
};

/// Of all its fields but the last.
template <class Header>
std::uint64_t hash_of(const Header& header) {
  static_assert(std::has_unique_object_representations_v<Header>);
  return hash_bytes(
      std::as_bytes(std::span(&header, 1)).first(sizeof header - sizeof header.own_hash));
}

enum Speaker { kCaller, kServer };

Password password_of(Speaker speaker, std::string_view token) {
  Password password{};
  token.copy(password.data(), password.size(), std::min(token.size(), speaker * password.size()));
  return password;
}

bool is_password_of(Speaker speaker, std::string_view token, const Password& said) {
  return CRYPTO_memcmp(said.data(), password_of(speaker, token).data(), said.size()) == 0;
}

/// 0 is for ever.
void set_timeout(const FileDescriptor& socket, int option, long seconds) {
  timeval limit{seconds, 0};
  ::setsockopt(socket.get(), SOL_SOCKET, option, &limit, sizeof limit);
}

void send_all(const FileDescriptor& socket, std::span<const std::byte> bytes, int flags = 0) {
  while (!bytes.empty()) {
    ssize_t sent = ::send(socket.get(), bytes.data(), bytes.size(), flags | MSG_NOSIGNAL);
    if (sent < 0 && errno != EINTR) throw_errno("cannot send tiles to another machine");
    if (sent > 0) bytes = bytes.subspan(sent);
  }
}

void receive_all(const FileDescriptor& socket, std::span<std::byte> into) {
  while (!into.empty()) {
    ssize_t got = ::recv(socket.get(), into.data(), into.size(), MSG_WAITALL);
    if (got == 0) throw WorldError("another machine closed the connection that carries tiles");
    if (got < 0 && errno != EINTR) throw_errno("cannot get tiles from another machine");
    if (got > 0) into = into.subspan(got);
  }
}

void expect(bool condition) {
  if (!condition) throw WorldError("tiles were garbled on their way from another machine");
}

template <class Header>
void send_header(const FileDescriptor& socket, Header header, int flags = 0) {
  header.own_hash = hash_of(header);
  send_all(socket, std::as_bytes(std::span(&header, 1)), flags);
}

template <class Header>
Header receive_header(const FileDescriptor& socket) {
  Header header;
  receive_all(socket, std::as_writable_bytes(std::span(&header, 1)));
  expect(header.own_hash == hash_of(header));
  return header;
}

constexpr long kCallSeconds = 5;

void greet(const FileDescriptor& socket, const BulkAddress& server, Purpose purpose,
           const CopyName& copy) {
  send_header(socket, Hello{password_of(kCaller, server.token), purpose, copy});
  Password answer;
  receive_all(socket, std::as_writable_bytes(std::span(answer)));
  if (!is_password_of(kServer, server.token, answer))
    throw WorldError(server.address + " is not the machine that was called for tiles");
}

class RemoteReader final : public CopyReader {
 public:
  explicit RemoteReader(FileDescriptor socket) : socket_(std::move(socket)) {}

  bool read(std::uint64_t offset, std::span<std::byte> into) override {
    for (std::uint64_t done = 0; done < into.size(); done += Write::kMaxBytes) {
      const auto stretch = into.subspan(done, std::min(Write::kMaxBytes, into.size() - done));
      expect_read(offset + done, stretch.size());
      while (asked_.front() != Stretch(offset + done, stretch.size())) {
        std::vector<std::byte> unwanted(asked_.front().second);
        take_answer(unwanted);
      }
      if (!take_answer(stretch)) return false;
    }
    return true;
  }

  void expect_read(std::uint64_t offset, std::uint64_t bytes) override {
    if (std::ranges::count(asked_, Stretch(offset, bytes)) > 0) return;
    send_header(socket_, FetchRequest{offset, bytes});
    asked_.emplace_back(offset, bytes);
  }

 private:
  using Stretch = std::pair<std::uint64_t, std::uint64_t>;  // An offset and a length.

  bool take_answer(std::span<std::byte> into) {
    asked_.pop_front();
    const auto answer = receive_header<FetchAnswer>(socket_);
    if (!answer.is_found) return false;
    receive_all(socket_, into);
    expect(hash_bytes(into) == answer.hash_of_bytes);  // Or a sound copy would seem damaged.
    return true;
  }

  FileDescriptor socket_;
  std::deque<Stretch> asked_;  // And not yet answered.
};

}  // namespace

std::string make_token() {
  std::string token;
  while (token.size() < 2 * sizeof(Password)) token += unique_suffix();
  return token;
}

bool welcome(const FileDescriptor& socket, const Hello& hello, const std::string& token) {
  if (hello.own_hash != hash_of(hello) || !is_password_of(kCaller, token, hello.password))
    return false;
  const Password answer = password_of(kServer, token);  // A new socket has room for it.
  return ::send(socket.get(), &answer, sizeof answer, MSG_NOSIGNAL | MSG_DONTWAIT) == sizeof answer;
}

FileDescriptor make_socket() {
  FileDescriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!socket) throw_errno("cannot make a socket");
  net::tune(socket);
  return socket;
}

void call(const FileDescriptor& socket, const BulkAddress& server, Purpose purpose,
          const CopyName& copy) {
  sockaddr_in address = net::socket_address(net::Address::parse(server.address));
  set_timeout(socket, SO_SNDTIMEO, kCallSeconds);
  while (::connect(socket.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0 &&
         errno != EISCONN) {
    if (errno == EINTR) continue;
    const int error = errno == EINPROGRESS || errno == EALREADY ? ETIMEDOUT : errno;
    throw Unreachable("cannot reach " + server.address +
                      " for tiles: " + std::generic_category().message(error));
  }
  set_timeout(socket, SO_SNDTIMEO, 0);
  greet(socket, server, purpose, copy);
}

bool call_again(const FileDescriptor& socket, const BulkAddress& server, const CopyName& copy) {
  // TCP may wait long to send those again, where a new connection would get through at once.
  if (int unsent = 0; ::ioctl(socket.get(), TIOCOUTQ, &unsent) != 0 || unsent > 0) return false;
  set_timeout(socket, SO_RCVTIMEO, kCallSeconds);
  try {
    errno = 0;
    greet(socket, server, Purpose::deliver, copy);
  } catch (const WorldError&) {
    if (errno != EAGAIN) return false;
    throw Unreachable("cannot reach " + server.address + " for tiles: it does not answer");
  }
  return true;
}

Sender::Sender(const FileDescriptor& socket) : socket_(socket) {
  int ends[2];
  if (::pipe2(ends, O_CLOEXEC) != 0) throw_errno("cannot make a pipe");
  outlet_ = FileDescriptor(ends[0]);
  inlet_ = FileDescriptor(ends[1]);
  ::fcntl(inlet_.get(), F_SETPIPE_SZ, 256 << 10);  // A user's pipes may have only 64 MB in all.
}

void Sender::send(const Parcel& parcel, std::span<const std::byte> bytes, Lifetime lifetime) {
  const std::string description = encoding::encode(parcel);
  send_header(socket_, ParcelHeader{description.size(), hash_text(description)}, MSG_MORE);
  send_all(socket_, std::as_bytes(std::span(description)), bytes.empty() ? 0 : MSG_MORE);
  if (lifetime == Lifetime::until_saved) {
    lend(bytes);
  } else {
    send_all(socket_, bytes);
  }
}

void Sender::lend(std::span<const std::byte> bytes) {
  while (!bytes.empty()) {
    iovec stretch{const_cast<std::byte*>(bytes.data()), bytes.size()};
    ssize_t piped = ::vmsplice(inlet_.get(), &stretch, 1, 0);
    if (piped <= 0) return send_all(socket_, bytes);  // Some sandboxes forbid it.
    bytes = bytes.subspan(piped);
    while (piped > 0) {
      ssize_t sent = ::splice(outlet_.get(), nullptr, socket_.get(), nullptr, piped,
                              bytes.empty() ? 0 : SPLICE_F_MORE);
      if (sent < 0 && errno == EINTR) continue;
      if (sent <= 0) throw_errno("cannot send tiles to another machine");
      piped -= sent;
    }
  }
}

Delivery receive(const FileDescriptor& socket, ReceiveWindow& window) {
  constexpr std::uint64_t kLongestDescription = 1 << 30;
  const auto header = receive_header<ParcelHeader>(socket);
  expect(header.parcel_bytes <= kLongestDescription);
  std::string description(header.parcel_bytes, '\0');
  receive_all(socket, std::as_writable_bytes(std::span(description)));
  expect(hash_text(description) == header.hash_of_parcel);
  std::optional<Parcel> parcel = encoding::decode<Parcel>(description);
  expect(parcel && parcel->bytes <= Parcel::kMaxBytes && parcel->bytes % kPageBytes == 0 &&
         parcel->tiles >= 0);

  std::shared_ptr<std::byte[]> owner = parcel->bytes > 0 ? window.take(parcel->bytes) : nullptr;
  const std::span bytes(owner.get(), parcel->bytes);
  receive_all(socket, bytes);
  for (const Part& part : parcel->parts) {
    expect(part.offset == Part::kKept ||
           (part.offset <= bytes.size() && part.bytes <= bytes.size() - part.offset &&
            hash_bytes(bytes.subspan(part.offset, part.bytes)) == part.hash));
  }
  return {std::move(*parcel), bytes, std::move(owner)};
}

std::unique_ptr<CopyReader> fetch_from(const BulkAddress& server, const CopyName& copy) {
  FileDescriptor socket = make_socket();
  set_timeout(socket, SO_RCVTIMEO, 30);
  call(socket, server, Purpose::fetch, copy);
  return std::make_unique<RemoteReader>(std::move(socket));
}

void serve(const FileDescriptor& socket, CopyReader& copy) {
  std::vector<std::byte> bytes;
  while (true) {
    auto request = receive_header<FetchRequest>(socket);
    expect(request.bytes <= Write::kMaxBytes);
    bytes.resize(request.bytes);
    const bool is_found = copy.read(request.offset, bytes);
    if (!is_found) bytes.clear();
    send_header(socket, FetchAnswer{is_found, hash_bytes(bytes)}, bytes.empty() ? 0 : MSG_MORE);
    send_all(socket, bytes);
  }
}

std::unique_ptr<CopyReader> fetch_frozen(const BulkAddress& server, const CopyName& copy,
                                         const CheckpointId& checkpoint, OptionalParts optional) {
  FileDescriptor socket = make_socket();
  set_timeout(socket, SO_RCVTIMEO, 120);
  call(socket, server, Purpose::fetch_frozen, copy);
  send_header(socket, FreezeRequest{checkpoint, optional});
  return std::make_unique<RemoteReader>(std::move(socket));
}

void serve_frozen(const FileDescriptor& socket, CopyReader& copy) try {
  const auto request = receive_header<FreezeRequest>(socket);
  if (const auto frozen = freeze(copy, request.checkpoint, request.optional))
    serve(socket, *frozen);
} catch (const std::bad_alloc&) {
  throw WorldError("there is no memory for a frozen copy");
}

}  // namespace tessel::checkpoint::bulk
