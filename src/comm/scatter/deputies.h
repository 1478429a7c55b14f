#pragma once

#include <map>
#include <vector>

#include "comm/collectives/team.h"
#include "comm/scatter/leaves.h"

namespace tessel::scatter {

/// Whether so many `bytes`, of those that all the workers receive, are too many for one.
bool is_a_crowd(std::int64_t bytes, std::int64_t of_all, int workers);

/// A worker is crowded if many others have leaves for the same roots of its, so that it would get
/// several times the mean. Its roots are then dealt out among other workers, its deputies. A deputy
/// fetches a root once for all, and combines its leaves into the nodes of the fixed tree that lie
/// around the owner's tiles. So the owner gets about log2(tiles) elements for a root, and the bits
/// are those of a plan without deputies.
class Deputies {
 public:
  Deputies() = default;
  /// Takes the leaves of each of this worker's tiles. Collective.
  Deputies(collectives::Team& team, const std::vector<Leaves>& leaves, std::size_t element_bytes);

  bool empty() const { return by_owner_.empty(); }
  bool is_crowded(Rank owner) const { return by_owner_.contains(owner); }
  /// Where other workers' leaves for a root go: to a deputy, or else to the `owner`.
  Rank meeting_place(Rank owner, Index root) const;

 private:
  std::map<Rank, std::vector<Rank>> by_owner_;
};

}  // namespace tessel::scatter
