#include "base/sockets.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <netinet/tcp.h>

#include <map>
#include <mutex>
#include <random>

#include "base/errors.h"

namespace tessel::net {
namespace {

void set_option(const FileDescriptor& socket, int level, int name, int value) {
  ::setsockopt(socket.get(), level, name, &value, sizeof value);
}

}  // namespace

sockaddr_in socket_address(const Address& address) {
  sockaddr_in result{.sin_family = AF_INET, .sin_port = htons(address.port)};
  if (::inet_pton(AF_INET, address.host.c_str(), &result.sin_addr) != 1) {
    throw WorldError(fmt::format("`{}` is not an IPv4 address", address.host));
  }
  return result;
}

FileDescriptor tcp_socket() {
  FileDescriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket) throw_errno("cannot make a socket");
  return socket;
}

namespace {

std::mutex reservations_mutex;
std::map<std::uint16_t, FileDescriptor> reservations;

/// Empty if no port is free.
FileDescriptor try_to_listen(const std::string& host, PortRange ports) {
  // Starting at a random port keeps the processes that share a range out of each other's way.
  const unsigned count = ports.last - ports.first + 1, start = std::random_device()() % count;
  for (unsigned tried = 0; tried < count; ++tried) {
    const auto port = static_cast<std::uint16_t>(ports.first + (start + tried) % count);
    const sockaddr_in address = socket_address({host, port});
    FileDescriptor socket = tcp_socket();
    set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
    if (::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0 &&
        ::listen(socket.get(), SOMAXCONN) == 0) {
      return socket;
    }
    if (errno != EADDRINUSE) throw_errno(fmt::format("cannot listen on {}:{}", host, port));
  }
  return {};
}

}  // namespace

FileDescriptor listen_on(const std::string& host, PortRange ports) {
  if (ports.first != 0 && ports.first == ports.last) {
    const std::scoped_lock lock(reservations_mutex);
    if (auto reserved = reservations.extract(ports.first)) return std::move(reserved.mapped());
  }
  if (FileDescriptor socket = try_to_listen(host, ports)) return socket;
  throw WorldError(fmt::format("no port from {} to {} is free on {}; widen --ports", ports.first,
                               ports.last, host));
}

std::optional<std::uint16_t> reserve_port(const std::string& host, PortRange ports) {
  FileDescriptor socket = try_to_listen(host, ports);
  if (!socket) return std::nullopt;
  const std::uint16_t port = port_of(socket);
  const std::scoped_lock lock(reservations_mutex);
  reservations[port] = std::move(socket);
  return port;
}

std::uint16_t port_of(const FileDescriptor& socket) {
  sockaddr_in address{};
  socklen_t size = sizeof address;
  ::getsockname(socket.get(), reinterpret_cast<sockaddr*>(&address), &size);
  return ntohs(address.sin_port);
}

void tune(const FileDescriptor& socket) {
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 30);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 10);
}

void tune_for_control(const FileDescriptor& socket) {
  tune(socket);
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, 10'000);
  set_option(socket, IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1);
  constexpr int kLongestRetryMs = 44;  // TCP_RTO_MAX_MS, which Linux has had since 6.15.
  set_option(socket, IPPROTO_TCP, kLongestRetryMs, 1'000);
}

}  // namespace tessel::net
