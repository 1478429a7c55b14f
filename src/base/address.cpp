#include "base/address.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <netdb.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <fstream>
#include <optional>
#include <sstream>
#include <vector>

#include "base/errors.h"
#include "base/links.h"
#include "base/sockets.h"

namespace tessel::net {
namespace {

std::optional<std::uint16_t> small_number(std::string_view text) {
  std::uint16_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return number;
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

std::string default_host(const std::vector<Link>& all) {
  auto found = std::ranges::find(all, default_route(), &Link::name);
  if (found == all.end()) found = std::ranges::find(all, false, &Link::is_loopback);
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
  Address address{host_text(reinterpret_cast<const sockaddr_in*>(found->ai_addr)->sin_addr), *port};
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
  const std::vector<Link> all = links();
  if (interface.empty()) return default_host(all);
  std::vector<std::string> choices;
  for (const auto& [name, host, subnet, is_loopback] : all) {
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
