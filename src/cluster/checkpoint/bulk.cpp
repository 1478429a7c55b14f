#include "cluster/checkpoint/bulk.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/uio.h>

#include "base/errors.h"
#include "base/hash.h"
#include "base/sockets.h"

namespace tessel::checkpoint::bulk {
namespace {

struct WriteHeader {
  std::int64_t iteration = 0;
  std::uint64_t offset = 0, count = 0, bytes = 0, checks = 0;
};

struct FetchRequest {
  std::uint64_t offset = 0, bytes = 0;
};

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

template <class T>
void send_value(const FileDescriptor& socket, const T& value, int flags = 0) {
  send_all(socket, std::as_bytes(std::span(&value, 1)), flags);
}

template <class T>
T receive_value(const FileDescriptor& socket) {
  T value;
  receive_all(socket, std::as_writable_bytes(std::span(&value, 1)));
  return value;
}

void expect(bool condition) {
  if (!condition) throw WorldError("tiles were garbled on their way from another machine");
}

class RemoteReader final : public CopyReader {
 public:
  explicit RemoteReader(FileDescriptor socket) : socket_(std::move(socket)) {}

  bool read(std::uint64_t offset, std::span<std::byte> into) override {
    for (std::uint64_t done = 0; done < into.size(); done += Write::kMaxBytes) {
      auto stretch = into.subspan(done, std::min(Write::kMaxBytes, into.size() - done));
      send_value(socket_, FetchRequest{offset + done, stretch.size()});
      if (!receive_value<char>(socket_)) return false;
      receive_all(socket_, stretch);
    }
    return true;
  }

 private:
  FileDescriptor socket_;
};

}  // namespace

FileDescriptor make_socket() {
  FileDescriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!socket) throw_errno("cannot make a socket");
  net::tune(socket);
  return socket;
}

void call(const FileDescriptor& socket, const DockAddress& dock, Purpose purpose,
          const CopyName& copy) {
  sockaddr_in address = net::socket_address(net::Address::parse(dock.address));
  set_timeout(socket, SO_SNDTIMEO, 5);
  while (::connect(socket.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0 &&
         errno != EISCONN) {
    if (errno != EINTR) throw_errno("cannot reach " + dock.address + " for tiles");
  }
  set_timeout(socket, SO_SNDTIMEO, 0);
  Hello hello{.purpose = purpose, .copy = copy};
  dock.token.copy(hello.token.data(), hello.token.size());
  send_value(socket, hello);
}

Sender::Sender(const FileDescriptor& socket) : socket_(socket) {
  int ends[2];
  if (::pipe2(ends, O_CLOEXEC) != 0) throw_errno("cannot make a pipe");
  outlet_ = FileDescriptor(ends[0]);
  inlet_ = FileDescriptor(ends[1]);
  ::fcntl(inlet_.get(), F_SETPIPE_SZ, 256 << 10);  // A user's pipes may have only 64 MB in all.
}

void Sender::send(const Write& write) {
  WriteHeader header{write.iteration, write.offset, write.count, write.bytes.size(),
                     write.checks.size()};
  send_value(socket_, header, MSG_MORE);
  send_all(socket_, std::as_bytes(std::span(write.checks)), MSG_MORE);
  if (write.staged) {
    lend(write.bytes);
  } else {
    send_all(socket_, write.bytes);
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

Write receive_write(const FileDescriptor& socket, ReceiveWindow& window) {
  constexpr std::uint64_t kMostChecks = 1 << 20, kLongestFile = std::uint64_t{1} << 46;
  auto header = receive_value<WriteHeader>(socket);
  expect(header.bytes > 0 && header.bytes <= Write::kMaxBytes && header.checks <= kMostChecks &&
         header.offset < kLongestFile && (header.offset | header.bytes) % kPageBytes == 0);
  Write write{header.iteration, header.offset, header.count};
  write.checks.resize(header.checks);
  receive_all(socket, std::as_writable_bytes(std::span(write.checks)));
  std::shared_ptr<std::byte[]> owner = window.take(header.bytes);
  const std::span bytes(owner.get(), header.bytes);
  receive_all(socket, bytes);
  for (const Write::Check& check : write.checks) {
    expect(check.offset <= bytes.size() && check.bytes <= bytes.size() - check.offset &&
           hash_bytes(bytes.subspan(check.offset, check.bytes)) == check.hash);
  }
  write.bytes = bytes;
  write.owner = std::move(owner);
  return write;
}

std::unique_ptr<CopyReader> fetch_from(const DockAddress& dock, const CopyName& copy) {
  FileDescriptor socket = make_socket();
  call(socket, dock, Purpose::fetch, copy);
  set_timeout(socket, SO_RCVTIMEO, 30);
  return std::make_unique<RemoteReader>(std::move(socket));
}

void serve(const FileDescriptor& socket, CopyReader& copy) {
  std::vector<std::byte> answer;
  while (true) {
    auto request = receive_value<FetchRequest>(socket);
    expect(request.bytes <= Write::kMaxBytes);
    answer.resize(1 + request.bytes);
    bool found = copy.read(request.offset, std::span(answer).subspan(1));
    answer[0] = std::byte{found};
    send_all(socket, std::span(answer).first(found ? answer.size() : 1));
  }
}

}  // namespace tessel::checkpoint::bulk
