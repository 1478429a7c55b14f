// Addresses, ports, and the choice of a network interface.
#pragma once

#include <cstdint>
#include <string>

#include "base/fields.h"

namespace tessel::net {

struct Address {
  std::string host;  // An IPv4 address in digits.
  std::uint16_t port = 0;

  /// As "host:port".
  std::string text() const;
  /// Reads "host:port", looking the host up if it is a name. Throws a UserError.
  static Address parse(const std::string& text);
  auto operator<=>(const Address&) const = default;
  TESSEL_FIELDS(host, port)
};

/// The ports that a site's firewall leaves open. By default the kernel picks any.
struct PortRange {
  std::uint16_t first = 0, last = 0;

  /// Reads "first-last", or "" for any. Throws a UserError.
  static PortRange parse(const std::string& text);
  TESSEL_FIELDS(first, last)
};

inline constexpr char kLoopback[] = "127.0.0.1";

/// The address that other machines reach this one by. `interface` is a name ("ib0"), an address,
/// or a subnet ("10.1.0.0/16"); if it is empty, the interface of the default route is taken, then
/// the first that is up, then loopback. Throws a UserError that lists the choices.
std::string own_host(const std::string& interface);

std::string host_name();

}  // namespace tessel::net
