#include "cluster/node/beacons.h"

#include <poll.h>
#include <sys/socket.h>

#include <sstream>

#include "base/sockets.h"

namespace tessel::node {
namespace {

constexpr const char* kList = "beacons";

bool answers(const net::Address& address) {
  constexpr int kPatienceMs = 1500;  // TCP repeats a lost call after a second.
  const FileDescriptor socket = net::tcp_socket();
  const sockaddr_in to = net::socket_address(address);
  if (::connect(socket.get(), reinterpret_cast<const sockaddr*>(&to), sizeof to) != 0 &&
      errno != EINPROGRESS)
    return false;
  pollfd call{.fd = socket.get(), .events = POLLOUT};
  return TEMP_FAILURE_RETRY(::poll(&call, 1, kPatienceMs)) == 1 && (call.revents & POLLERR) == 0;
}

}  // namespace

Beacons::Beacons(net::Loop& loop, const JobDirectory& directory,
                 const std::vector<net::Link>& links, net::PortRange ports) {
  std::string list;
  for (const net::Link& link : links) {
    Beacon& beacon = beacons_.emplace_back(Beacon{net::listen_on(link.host, ports)});
    beacon.wait = loop.while_readable(beacon.socket.get(), [socket = beacon.socket.get()] {
      const FileDescriptor caller(::accept4(socket, nullptr, nullptr, SOCK_CLOEXEC));
    });
    list += net::Address{link.host, net::port_of(beacon.socket)}.text() + "\n";
  }
  // An earlier submitter's list does no harm, since nobody answers there.
  if (!list.empty()) directory.folder()->replace(kList, list);
}

std::vector<ProvedLink> links_to_beacons(const JobDirectory& directory,
                                         const std::vector<net::Link>& links) {
  std::vector<ProvedLink> proved;
  if (links.empty()) return proved;
  std::istringstream list(directory.folder()->read(kList).value_or(""));
  for (std::string line; std::getline(list, line);) {
    const net::Address beacon = net::Address::parse(line);
    for (const net::Link& link : links)
      if (net::in_subnet(beacon.host, link.subnet) && answers(beacon))
        proved.push_back({link, beacon.host});
  }
  return proved;
}

}  // namespace tessel::node
