#pragma once

#include <map>
#include <memory>
#include <vector>

#include "comm/scatter/schedule.h"

namespace tessel::scatter {

/// Joins each tile's leaves to their roots, as a star forest does in PETSc. It is made once for a
/// pattern, and serves any number of Fetches and Reduces, with elements of any size.
///
/// A root's value enters a machine once, however tiles are placed. Leaves combine along the fixed
/// tree, so a machine sends one element for each node that its tiles make up: one in all, if they
/// are 2^k from a multiple of 2^k. Nothing is sent or kept for tiles that share no root.
///
/// Tiles count from this worker's first, here and in Fetch and Reduce.
class Plan {
 public:
  /// Roots that were put on a few workers to spare messages get no deputies.
  enum class Crowding { avoided, intended };

  /// Takes the leaves of each of this worker's tiles. `typical_bytes`, of an element, only guides
  /// the choice of a route. Collective.
  Plan(collectives::Team& team, std::vector<Leaves> leaves, std::size_t typical_bytes,
       Crowding crowding = Crowding::avoided);
  /// Every worker has all the `roots`, as its tile 0, and each tile has a leaf for each. A fetch
  /// then sends nothing, and a reduce rides in the team's next round.
  static Plan replicated(collectives::Team& team, std::size_t roots);

  collectives::Team& team() const { return team_; }
  bool is_replicated() const { return !route_; }
  int tiles() const { return int(leaves_.size()); }
  const Leaves& leaves(int tile) const { return leaves_[tile]; }
  /// Whether some leaf of this worker has its root, or its deputy, on another machine.
  bool reaches_another_machine() const { return reaches_another_machine_; }

  /// Collective, the first time for each purpose.
  const Schedule& schedule(Schedule::Purpose purpose) const;

 private:
  explicit Plan(collectives::Team& team) : team_(team) {}

  collectives::Team& team_;
  std::vector<Leaves> leaves_;
  Deputies deputies_;
  std::optional<Route> route_;
  bool reaches_another_machine_ = false;
  mutable std::map<Schedule::Purpose, Schedule> schedules_;
};

using SharedPlan = std::shared_ptr<const Plan>;

}  // namespace tessel::scatter
