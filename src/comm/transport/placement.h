#pragma once

#include <algorithm>
#include <vector>

#include "base/ids.h"

namespace tessel::transport {

/// Which machine each rank is on. Machine 0 has the first few ranks, machine 1 the next, and so on.
class Placement {
 public:
  /// Takes the number of workers on each machine, which is one at least.
  explicit Placement(const std::vector<int>& workers_on);

  /// In shares that differ by at most one.
  static Placement even(int workers, int machines = 1);

  int workers() const { return first_ranks_.back(); }
  int machines() const { return static_cast<int>(first_ranks_.size()) - 1; }
  int machine_of(Rank rank) const {
    return static_cast<int>(std::ranges::upper_bound(first_ranks_, rank) - first_ranks_.begin()) -
           1;
  }
  /// For the machine after the last, `workers()`.
  Rank first_rank_on(int machine) const { return first_ranks_[machine]; }
  int workers_on(int machine) const { return first_ranks_[machine + 1] - first_ranks_[machine]; }

 private:
  std::vector<Rank> first_ranks_{Rank(0)};
};

}  // namespace tessel::transport
