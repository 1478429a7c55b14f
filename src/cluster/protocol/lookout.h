// A second opinion on a machine that has fallen silent.
//
// Silence alone may be one link's fault, or a busy node's, so it is borne for 5 s. But if another
// machine cannot reach it either, and the workers stand still, there is nothing to wait for. A
// wrong guess costs one recovery, and makes the job more patient. See journal/sick-machines.md.
//
// Workers stand still before any heartbeat is overdue. So a node pings the machines that it may be
// asked about as soon as its own do, and that time counts.
#pragma once

#include <map>

#include "cluster/protocol/timing.h"
#include "cluster/protocol/world.h"

namespace tessel::protocol {

/// A node's part when it is sent a `Probe`.
class Lookout {
 public:
  explicit Lookout(Messenger& messenger) : messenger_(messenger) {}

  void begin(const Peer& asker, const Probe& probe);
  void hear_from(const Peer& peer);
  /// `iteration` is the one that this machine's workers have completed. Returns whether they have
  /// just come to a standstill.
  bool tick(std::int64_t iteration);
  /// Before anybody has asked.
  void anticipate(const Peer& peer);

 private:
  struct Watch {
    std::set<Peer> askers;
    int patience = ticks::overdue, age = 0;
  };

  Messenger& messenger_;
  std::map<Peer, Watch> watches_;
  std::map<Peer, int> stutterers_;  // Ticks since each answered a probe late.
  std::int64_t iteration_ = 0;
  bool got_on_ = false;  // In the last tick.
};

}  // namespace tessel::protocol
