// Which workers run a member together.
#pragma once

#include <algorithm>

#include "comm/collectives/team.h"

namespace tessel::runtime::members {

/// A team is a run of workers, one for each of a member's tiles, or all that there are. Workers
/// that are left over run no members. No bit depends on a team's size.
class Teams {
 public:
  Teams() = default;
  Teams(int tiles, int workers)
      : tiles_(tiles), size_(std::min(tiles, workers)), count_(workers / size_) {}

  int tiles() const { return tiles_; }
  int size() const { return size_; }
  int count() const { return count_; }

  bool is_left_over(Rank worker) const { return worker >= count_ * size_; }
  /// For a worker that is left over, the last.
  int team_of(Rank worker) const { return std::min(worker / size_, count_ - 1); }
  /// A team's first worker, who speaks for it.
  Rank leader_of(int team) const { return Rank(team * size_); }
  /// By rank within the team.
  collectives::Ownership ownership() const { return {tiles_, size_}; }

 private:
  int tiles_ = 1, size_ = 1, count_ = 1;
};

/// For work that takes a team, and that one worker must do by itself.
struct TeamOfOne {
  transport::SharedMemory memory = transport::SharedMemory::create_private();
  transport::Endpoint endpoint{memory, transport::Placement::even(1), Rank(0)};
  collectives::Team team{endpoint, 1};
};

}  // namespace tessel::runtime::members
