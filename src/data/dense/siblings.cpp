#include "data/dense/siblings.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <cstring>

#include "comm/collectives/setup.h"
#include "data/dense/array_files.h"

namespace tessel::dense {
namespace {

constexpr int kFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;

/// Any user can listen at such an address, or call it.
bool is_own_user(const FileDescriptor& socket) {
  ucred peer{};
  socklen_t size = sizeof peer;
  return getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 &&
         peer.uid == geteuid();
}

/// A message of one byte, with room for a descriptor.
struct Letter {
  Letter() = default;
  Letter(const Letter&) = delete;

  char byte = 0;
  iovec part{&byte, 1};
  alignas(cmsghdr) char control[CMSG_SPACE(sizeof(int))] = {};
  msghdr header{
      .msg_iov = &part, .msg_iovlen = 1, .msg_control = control, .msg_controllen = sizeof control};
};

}  // namespace

/// No call waits: the rounds between them put them in order.
Siblings::Siblings(collectives::Team& team) : team_(team) {
  const std::string name = from_rank_0(team, unique_suffix);
  sockaddr_un place{.sun_family = AF_UNIX};
  fmt::format_to(place.sun_path + 1, "tessel-{}-{}", name, team.endpoint().machine());
  const auto* address = reinterpret_cast<const sockaddr*>(&place);
  const bool is_first = team.endpoint().seat() == 0;
  const FileDescriptor own(socket(AF_UNIX, SOCK_SEQPACKET | kFlags, 0));
  const bool listens =
      is_first && bind(own.get(), address, sizeof place) == 0 && listen(own.get(), SOMAXCONN) == 0;
  collectives::barrier(team);
  if (!is_first && connect(own.get(), address, sizeof place) == 0 && is_own_user(own))
    sockets_.emplace_back(fcntl(own.get(), F_DUPFD_CLOEXEC, 0));
  collectives::barrier(team);
  if (!listens) return;
  while (FileDescriptor caller{accept4(own.get(), nullptr, nullptr, kFlags)})
    if (is_own_user(caller)) sockets_.push_back(std::move(caller));
}

FileDescriptor Siblings::hand_round(const FileDescriptor& file) {
  const bool is_first = team_.endpoint().seat() == 0;
  Letter letter;
  if (is_first && file) {
    const int number = file.get();
    cmsghdr* rights = CMSG_FIRSTHDR(&letter.header);
    *rights = {CMSG_LEN(sizeof number), SOL_SOCKET, SCM_RIGHTS};
    std::memcpy(CMSG_DATA(rights), &number, sizeof number);
    for (const FileDescriptor& sibling : sockets_)
      sendmsg(sibling.get(), &letter.header, MSG_NOSIGNAL);
  }
  collectives::barrier(team_);
  if (is_first || sockets_.empty() ||
      recvmsg(sockets_[0].get(), &letter.header, MSG_CMSG_CLOEXEC) <= 0)
    return {};
  int number = -1;
  if (const cmsghdr* rights = CMSG_FIRSTHDR(&letter.header))
    std::memcpy(&number, CMSG_DATA(rights), sizeof number);
  return FileDescriptor(number);
}

}  // namespace tessel::dense
