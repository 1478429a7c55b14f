#include "cluster/node/copy_links.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <array>

#include "base/errors.h"

namespace tessel::node {

CopyLinks::CopyLinks() : bell_(::eventfd(0, EFD_CLOEXEC)) {
  if (!bell_) throw_errno("cannot make an event");
}

CopyLinks::Link& CopyLinks::add(FileDescriptor socket, KeepLink keep) {
  const std::scoped_lock lock(mutex_);
  return links_.emplace_back(std::move(socket), std::move(keep));
}

void CopyLinks::close() {
  const std::scoped_lock lock(mutex_);
  is_closed_ = true;
  ::eventfd_write(bell_.get(), 1);
  for (Link& link : links_) {
    if (link.is_idle_)
      link.keep_(std::move(link.socket_));
    else
      ::shutdown(link.socket_.get(), SHUT_RDWR);
  }
}

void CopyLinks::use(Link& link, const std::function<void()>& work) {
  set_idle(link, false);
  work();
  set_idle(link, true);
}

void CopyLinks::replace(Link& link, FileDescriptor socket) {
  const std::scoped_lock lock(mutex_);
  expect_open();
  link.socket_ = std::move(socket);
}

void CopyLinks::await_bytes(Link& link) {
  std::array<pollfd, 2> both{{{set_idle(link, true), POLLIN, 0}, {bell_.get(), POLLIN, 0}}};
  while (::poll(both.data(), both.size(), -1) < 0 && errno == EINTR) {
  }
}

int CopyLinks::set_idle(Link& link, bool is_idle) {
  const std::scoped_lock lock(mutex_);
  expect_open();
  link.is_idle_ = is_idle;
  return link.socket_.get();
}

void CopyLinks::expect_open() const {
  if (is_closed_) throw WorldError("the epoch has ended");
}

}  // namespace tessel::node
