#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <string>

#include "base/address.h"
#include "base/errors.h"
#include "base/ids.h"

namespace tessel::transport {

class Heap;
class KeptLinks;
class Network;

/// The connection to a worker on another machine has broken, or could not be made.
struct LostContact : WorldError {
  LostContact(const std::string& message, Rank rank) : WorldError(message), rank(rank) {}
  Rank rank;
};

/// Takes a worker back to its top level. It is no error, so nothing on the way catches it.
struct EpochOver {};

struct Options {
  /// Each worker listens at this address, on one port of the range.
  std::string host = net::kLoopback;
  net::PortRange ports;
  /// UCX's names for RDMA transports, such as "rc", to use instead of TCP.
  std::string rdma;
  /// If given, it makes the network, in place of either.
  std::function<std::unique_ptr<Network>(Heap&)> network;
  /// The same for all workers of an epoch, and known to nobody else.
  std::string secret;
  /// Called about ten times a second during a long wait, with the seconds for which none of this
  /// worker's bytes have moved, and the rank that is waited for, or -1. It may throw to end the
  /// wait.
  std::function<void(double seconds, Rank rank)> while_waiting;
  /// Once this is true, whatever waits or makes progress throws `EpochOver`.
  const std::atomic<bool>* is_over = nullptr;
  /// TCP takes connections from here, and leaves its own when it is destroyed. It needs `is_over`.
  KeptLinks* kept_links = nullptr;
};

}  // namespace tessel::transport
