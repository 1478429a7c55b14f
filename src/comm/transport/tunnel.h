// Endpoints for second threads of some workers, which form a smaller job of their own.
//
// On one machine those threads share a memory, and talk as fast as workers do. Between machines
// their messages go through the workers' own connections, so they need no ports or keys, and a
// broken connection is noticed as any other is.
#pragma once

#include <memory>

#include "comm/transport/endpoint.h"

namespace tessel::transport {

/// The main thread's side of that.
class Tunnel {
 public:
  /// What the second thread makes its Endpoint of. That may outlive the tunnel; its long waits then
  /// throw a WorldError.
  struct Mouth {
    SharedMemory memory;
    Placement placement;
    Rank rank;
    Options options;
  };

  /// Collective. This worker is among the `size` that begin with `first`, who all say the same.
  Tunnel(Endpoint& outer, Rank first, int size);
  Tunnel(const Tunnel&) = delete;
  ~Tunnel();

  /// Those workers call this once, together.
  Mouth open();
  /// Carries messages both ways, without waiting. Returns whether there were any.
  bool advance();

 private:
  struct Queues;
  class QueuedNetwork;

  Placement placement() const;
  SharedMemory share_memory(Rank maker, int seats);

  Endpoint& outer_;
  const Tag memory_tag_, tag_;
  Rank first_;
  int size_;
  std::shared_ptr<Queues> queues_;
};

}  // namespace tessel::transport
