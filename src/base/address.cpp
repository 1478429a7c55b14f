#include "base/address.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <netdb.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <fstream>
#include <optional>
#include <sstream>
#include <vector>

#include "base/errors.h"
#include "base/sockets.h"

namespace tessel::net {
namespace {

std::optional<std::uint16_t> small_number(std::string_view text) {
  std::uint16_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return number;
}

std::string host_text(const sockaddr* address) {
  char text[INET_ADDRSTRLEN];
  const in_addr& host = reinterpret_cast<const sockaddr_in*>(address)->sin_addr;
  return ::inet_ntop(AF_INET, &host, text, sizeof text);
}

struct Interface {
  std::string name, host;
  bool is_loopback = false;
};

std::vector<Interface> interfaces() {
  ifaddrs* first = nullptr;
  if (::getifaddrs(&first) != 0) throw_errno("cannot list the network interfaces");
  std::vector<Interface> found;
  for (const ifaddrs* each = first; each; each = each->ifa_next) {
    if (each->ifa_addr && each->ifa_addr->sa_family == AF_INET && (each->ifa_flags & IFF_UP)) {
      found.push_back(
          {each->ifa_name, host_text(each->ifa_addr), (each->ifa_flags & IFF_LOOPBACK) != 0});
    }
  }
  ::freeifaddrs(first);
  return found;
}

std::string default_route() {
  std::ifstream routes("/proc/net/route");
  for (std::string line; std::getline(routes, line);) {
    std::string name, destination;
    std::istringstream(line) >> name >> destination;
    if (destination == "00000000") return name;
  }
  return "";
}

bool in_subnet(const std::string& host, const std::string& subnet) {
  const auto slash = subnet.find('/');
  if (slash == std::string::npos) return false;
  const auto bits = small_number(subnet.substr(slash + 1));
  in_addr base{};
  if (!bits || *bits > 32 || ::inet_pton(AF_INET, subnet.substr(0, slash).c_str(), &base) != 1) {
    return false;
  }
  const std::uint64_t difference = ntohl(base.s_addr ^ socket_address({host, 0}).sin_addr.s_addr);
  return difference >> (32 - *bits) == 0;
}

std::string default_host(const std::vector<Interface>& all) {
  auto found = std::ranges::find(all, default_route(), &Interface::name);
  if (found == all.end()) found = std::ranges::find(all, false, &Interface::is_loopback);
  return found == all.end() ? kLoopback : found->host;
}

}  // namespace

std::string Address::text() const { return fmt::format("{}:{}", host, port); }

Address Address::parse(const std::string& text) {
  const auto colon = text.rfind(':');
  const auto port = small_number(colon == std::string::npos ? "" : text.substr(colon + 1));
  if (!port) throw UserError(fmt::format("`{}` is not an address such as 10.0.0.1:7000", text));
  const std::string host = text.substr(0, colon);
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int error = ::getaddrinfo(host.c_str(), nullptr, &hints, &found)) {
    throw UserError(fmt::format("cannot find the host `{}`: {}", host, ::gai_strerror(error)));
  }
  Address address{host_text(found->ai_addr), *port};
  ::freeaddrinfo(found);
  return address;
}

PortRange PortRange::parse(const std::string& text) {
  if (text.empty()) return {};
  const auto dash = text.find('-');
  const auto first = small_number(text.substr(0, dash));
  const auto last = small_number(dash == std::string::npos ? "" : text.substr(dash + 1));
  if (!first || !last || *first == 0 || *first > *last) {
    throw UserError(fmt::format("`{}` is not a range of ports such as 20000-20999", text));
  }
  return {*first, *last};
}

std::string own_host(const std::string& interface) {
  const std::vector<Interface> all = interfaces();
  if (interface.empty()) return default_host(all);
  std::vector<std::string> choices;
  for (const auto& [name, host, is_loopback] : all) {
    if (interface == name || interface == host || in_subnet(host, interface)) return host;
    choices.push_back(fmt::format("{} ({})", name, host));
  }
  throw UserError(fmt::format("{} has no interface `{}`; give --interface one of {}", host_name(),
                              interface, fmt::join(choices, ", ")));
}

std::string host_name() {
  char name[256] = {};
  ::gethostname(name, sizeof name - 1);
  return name;
}

}  // namespace tessel::net
