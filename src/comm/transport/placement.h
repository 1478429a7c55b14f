#pragma once

#include <vector>

#include "base/ids.h"

namespace tessel::transport {

/// Which machine each rank is on. A machine's ranks need not be consecutive, though rounds are
/// cheapest when they are.
class Placement {
 public:
  /// Takes any number for each rank's machine, and renumbers them from 0 by their lowest ranks.
  explicit Placement(const std::vector<int>& machine_of_rank);

  /// Consecutive ranks on each machine, in shares that differ by at most one.
  static Placement even(int workers, int machines = 1);

  int workers() const { return static_cast<int>(machine_.size()); }
  int machines() const { return static_cast<int>(ranks_.size()); }
  int machine_of(Rank rank) const { return machine_[rank]; }
  /// In ascending order.
  const std::vector<int>& ranks_on(int machine) const { return ranks_[machine]; }
  /// Where `rank` comes among the ranks of its machine.
  int seat_of(Rank rank) const { return seat_[rank]; }

 private:
  std::vector<int> machine_, seat_;
  std::vector<std::vector<int>> ranks_;
};

}  // namespace tessel::transport
