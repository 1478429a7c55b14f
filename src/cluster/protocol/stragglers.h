// When a slow machine is worth replacing.
//
// A swap restarts the workers, and nobody knows how long the slowness would have lasted. That is
// the ski-rental problem: swap once the time already lost equals the price of the swap, and the
// total is at most twice the best in hindsight. If a swap cures nothing, the next is dearer.
#pragma once

#include <map>

#include "cluster/protocol/roster.h"

namespace tessel::protocol {

/// A coordinator's memory of slow machines. Its clock is the coordinator's, in ticks.
class Stragglers {
 public:
  struct Case {
    Slowness slowness;
    int evidence = 0;  // Seconds in which it was slow, less those in which it was not.
    bool confirmed = false;
    std::int64_t since = 0;
    double lost_s = 0;
    std::optional<std::int64_t> benched_until;  // If it has ever been swapped out.
    std::set<Resource> reported;
  };

  /// Once a second for each machine. Returns its case if it has been slow for some seconds.
  Case* observe(const Peer& peer, std::optional<Slowness> slowness, std::int64_t now);
  /// Null unless it is slow, or was swapped out lately. An idle machine hides most ailments.
  const Slowness* slowness_of(const Peer& peer, std::int64_t now) const;
  /// Its case, if its network has been slow of late, even if not for long enough.
  Case* case_against_network(const Peer& peer);
  /// 2 if it is slow, 1 if it was once swapped out, and otherwise 0.
  int suspicion_of(const Peer& peer, std::int64_t now) const;

  /// The job has begun to compute, so it will now show whether a swap has helped.
  void note_start(std::int64_t now);
  bool has_cost_enough(const Case& slow, double swap_s) const;
  /// Notes that the machine is being swapped out.
  Benched bench(const Peer& peer, std::int64_t now);
  /// The same, if an earlier coordinator did that.
  void bench(const Peer& peer, const Benched& benched, std::int64_t now);

 private:
  int markup_for(const Case& slow) const;

  std::map<Peer, Case> cases_;
  bool swapping_ = false;
  std::optional<std::int64_t> last_swap_;  // When it was complete.
  int markup_ = 1;
};

}  // namespace tessel::protocol
