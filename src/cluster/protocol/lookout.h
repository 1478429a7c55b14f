// A second opinion on a machine that has fallen silent.
//
// Silence alone may be one link's fault, or a busy node's, so it is borne for 5 s. But if another
// machine cannot reach it either, and the workers stand still, there is nothing to wait for. A
// wrong guess costs one recovery, and makes the job more patient. See journal/sick-machines.md.
#pragma once

#include <map>

#include "cluster/protocol/world.h"

namespace tessel::protocol {

/// A node's part when it is sent a `Probe`.
class Lookout {
 public:
  explicit Lookout(Messenger& messenger) : messenger_(messenger) {}

  void begin(const Peer& asker, const Probe& probe);
  void hear_from(const Peer& peer);
  /// `iteration` is the one that this machine's workers have completed.
  void tick(std::int64_t iteration);

 private:
  struct Watch {
    std::set<Peer> askers;
    int patience = 0, age = 0;
  };

  Messenger& messenger_;
  std::map<Peer, Watch> watches_;
  std::map<Peer, int> stutterers_;  // Ticks since each answered a probe late.
  std::int64_t iteration_ = 0;
};

}  // namespace tessel::protocol
