// This machine's network interfaces.
#pragma once

#include <netinet/in.h>

#include <string>
#include <vector>

namespace tessel::net {

struct Link {
  std::string name, host;
  std::string subnet;  // As "10.1.0.7/16".
  bool is_loopback = false;
};

/// Those that are up and have an IPv4 address.
std::vector<Link> links();

/// In megabits a second, or 0 if its driver does not say.
int speed_of(const Link& link);

/// None if the speed of the link with that address is unknown.
std::vector<Link> links_faster_than(const std::string& host);

std::string host_text(in_addr host);
bool in_subnet(const std::string& host, const std::string& subnet);

}  // namespace tessel::net
