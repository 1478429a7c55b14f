#include "base/links.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <ifaddrs.h>
#include <net/if.h>

#include <algorithm>
#include <array>
#include <bit>
#include <fstream>

#include "base/errors.h"
#include "base/scanner.h"
#include "base/sockets.h"

namespace tessel::net {
namespace {

in_addr host_in(const sockaddr* address) {
  return reinterpret_cast<const sockaddr_in*>(address)->sin_addr;
}

}  // namespace

std::string host_text(in_addr host) {
  std::array<char, INET_ADDRSTRLEN> text{};
  return ::inet_ntop(AF_INET, &host, text.data(), text.size());
}

std::vector<Link> links() {
  ifaddrs* first = nullptr;
  if (::getifaddrs(&first) != 0) throw_errno("cannot list the network interfaces");
  std::vector<Link> found;
  for (const ifaddrs* each = first; each != nullptr; each = each->ifa_next) {
    if (each->ifa_addr == nullptr || each->ifa_addr->sa_family != AF_INET ||
        (each->ifa_flags & IFF_UP) == 0)
      continue;
    const std::string host = host_text(host_in(each->ifa_addr));
    const int bits = std::popcount(host_in(each->ifa_netmask).s_addr);
    found.push_back({each->ifa_name, host, fmt::format("{}/{}", host, bits),
                     (each->ifa_flags & IFF_LOOPBACK) != 0});
  }
  ::freeifaddrs(first);
  return found;
}

int speed_of(const Link& link) {
  int speed = 0;
  // A second address is called "eth0:1".
  std::ifstream("/sys/class/net/" + link.name.substr(0, link.name.find(':')) + "/speed") >> speed;
  return std::max(speed, 0);
}

std::vector<Link> links_faster_than(const std::string& host) {
  std::vector<Link> all = links();
  const auto own = std::ranges::find(all, host, &Link::host);
  const int speed = own == all.end() ? 0 : speed_of(*own);
  std::erase_if(all, [&](const Link& link) { return speed == 0 || speed_of(link) <= speed; });
  return all;
}

bool in_subnet(const std::string& host, const std::string& subnet) {
  const auto slash = subnet.find('/');
  if (slash == std::string::npos) return false;
  Scanner rest{std::string_view(subnet).substr(slash + 1)};
  unsigned bits = 0;
  in_addr base{};
  if (!rest.take_number(bits) || !rest.rest.empty() || bits > 32 ||
      ::inet_pton(AF_INET, subnet.substr(0, slash).c_str(), &base) != 1)
    return false;
  const std::uint64_t difference = ntohl(base.s_addr ^ socket_address({host, 0}).sin_addr.s_addr);
  return difference >> (32 - bits) == 0;
}

}  // namespace tessel::net
