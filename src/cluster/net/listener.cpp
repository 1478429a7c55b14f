#include "cluster/net/listener.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/resource.h>

#include <algorithm>

#include "base/errors.h"
#include "base/sockets.h"

namespace tessel::net {
namespace {

constexpr std::chrono::seconds kTimeToProve{20};

bool has_hung_up(const FileDescriptor& socket) {
  pollfd state{.fd = socket.get(), .events = POLLRDHUP};
  return ::poll(&state, 1, 0) > 0;
}

}  // namespace

std::size_t most_strangers() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return std::clamp<rlim_t>(limit.rlim_cur / 16, 4, 400);
}

Listener::Listener(Loop& loop, Security security, const std::string& host, PortRange ports,
                   OnConnection on_connection)
    : loop_(loop),
      security_(std::move(security)),
      on_connection_(std::move(on_connection)),
      socket_(listen_on(host, ports)),
      wait_(loop.while_readable(socket_.get(), [this] { accept(); })) {
  address_ = {host, port_of(socket_)};
}

Listener::Listener(Loop& loop, const Listener& first, OnConnection on_connection)
    : loop_(loop),
      security_(first.security_),
      on_connection_(std::move(on_connection)),
      address_(first.address_),
      socket_(::fcntl(first.socket_.get(), F_DUPFD_CLOEXEC, 0)),
      listeners_(first.listeners_),
      wait_(loop.while_readable(socket_.get(), [this] { accept(); })) {
  ++*listeners_;
}

/// A busy loop serves every open connection in one turn, so with one caller a turn the queue would
/// move more slowly for each that has got in. Threads that share a port take one, to share the
/// work.
void Listener::accept() {
  const std::size_t most = *listeners_ > 1 ? 1 : most_strangers() / 16 + 1;
  for (std::size_t taken = 0; taken < most && accept_one();) ++taken;
}

/// Returns whether more callers may be waiting.
bool Listener::accept_one() {
  FileDescriptor socket(::accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  // A caller that has tired of the queue has left its half of a handshake, which nobody awaits.
  if (socket && has_hung_up(socket)) return true;
  const bool crowded =
      socket ? unproved_.size() * *listeners_ >= most_strangers() : errno == EMFILE;
  if (crowded && !unproved_.empty()) unproved_.pop_front();
  if (!socket) return false;
  try {
    unproved_.push_back(answer(loop_, security_, std::move(socket), kTimeToProve));
  } catch (const WorldError&) {
    return false;  // Out of descriptors. A peer that matters tries again.
  }

  const auto place = std::prev(unproved_.end());
  const auto hand_over = [this, place] {
    std::unique_ptr<Connection> connection = std::move(*place);
    unproved_.erase(place);
    connection->handle({});
    on_connection_(std::move(connection));
  };
  (*place)->handle({.on_close = [this, place](const std::string&) { unproved_.erase(place); },
                    .on_open = hand_over});
  return true;
}

}  // namespace tessel::net
