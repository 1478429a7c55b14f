// How long the coordinator of a job and those who follow it bear one another's silence.
//
// While a large job starts, its coordinator is silent because it has too much to read. Whoever gave
// it up would come back with another handshake, and heartbeats would take the time that the start
// needs. So both stretch with the time that the start has taken, and their share of the work falls
// until the job gets going, however slow the coordinator is. A follower has no such excuse, and a
// lost connection is noticed at once, as ever. See journal/starting-thousands.md.
#pragma once

#include <algorithm>

#include "cluster/protocol/timing.h"

namespace tessel::protocol {

class Patience {
 public:
  /// Whether a large job is starting, as its coordinator says. It lasts until the job first
  /// computes.
  void note(bool is_crowded) {
    if (!is_crowded && is_crowded_) waited_ = 0;
    is_crowded_ = is_crowded;
  }
  bool is_crowded() const { return is_crowded_; }
  void tick() { waited_ = std::min(waited_ + 1, kLongest); }

  /// The ticks after which a silent coordinator or client is given up.
  int silence() const {
    return is_crowded_ ? ticks::crowded_silence + waited_ / 2 : ticks::silence;
  }
  /// The same for a follower, which speaks only when it is asked.
  int silence_of_a_follower() const { return between_heartbeats() + ticks::silence; }
  /// For the coordinator to hear that a relay has passed a message on.
  int relay() const { return is_crowded_ ? ticks::usher : ticks::relay; }
  /// It has a limit, so that a frozen follower is soon noticed even in a long set-up.
  int between_heartbeats() const {
    return is_crowded_ ? std::min(3 * ticks::heartbeat + waited_ / 8, ticks::sleep) : 0;
  }

 private:
  static constexpr int kLongest = 600 * ticks::second;

  bool is_crowded_ = false;
  int waited_ = 0;
};

}  // namespace tessel::protocol
