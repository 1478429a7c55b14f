#pragma once

#include <cstdint>
#include <functional>
#include <string>

namespace tessel::transport {

struct Options {
  /// The network interface between machines. Empty leaves the choice to UCX. UCX's own environment
  /// variables, such as UCX_TLS and UCX_NET_DEVICES, overrule this and the ports.
  std::string interface = "lo";
  /// Each worker listens on one port of this range, ends included. 0 means any port.
  int first_port = 0, last_port = 0;
  /// The same for all workers of an epoch. Messages that carry another are never delivered.
  std::uint64_t secret = 0;
  /// Called about ten times a second during a long wait, with its length so far in seconds, and
  /// the rank that is waited for, or -1. It may throw to end the wait.
  std::function<void(double seconds, int rank)> while_waiting;
};

}  // namespace tessel::transport
