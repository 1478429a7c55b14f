#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "base/errors.h"

namespace tessel::transport {

/// The connection to a worker on another machine has broken, or could not be made.
struct LostContact : WorldError {
  LostContact(const std::string& message, int rank) : WorldError(message), rank(rank) {}
  int rank;
};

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
  /// Called with a rank before a connection to it is made, and with -1 after. Over a network that
  /// drops packets that blocks for minutes, with no call of `while_waiting`.
  std::function<void(int rank)> on_connecting = [](int) {};
};

}  // namespace tessel::transport
