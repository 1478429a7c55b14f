#pragma once

#include <vector>

#include "comm/collectives/team.h"
#include "comm/collectives/tree.h"

namespace tessel::sparse {

/// The way from this worker to the owner of a position, a leg at a time.
///
/// Each leg stays within a group of workers, and each group lies inside the next. The first is this
/// worker alone and the last is the whole team. A leg goes to the owner if the group has it, and
/// otherwise to the group's relay for that owner, which deals with it for the whole group. The
/// relay of a group is also the relay of the smaller groups that it is in.
///
/// A machine is a group, so a value enters it only once. Where a worker would have many peers,
/// there are more groups, and it sends at most about 64 messages a leg on O(log P) legs.
class Relays {
 public:
  /// `most_peers` is how many others any worker would exchange with directly.
  Relays(const collectives::Team& team, int most_peers);
  /// Up to this many need not be counted exactly.
  static constexpr int kFewPeers = 100;

  int legs() const { return int(groups_.size()); }
  /// The rank at the end of a leg.
  int toward(int leg, int owner) const;
  /// The nodes of the fixed tree that make up this worker's group.
  collectives::Forest nodes_in_group(int leg) const;

 private:
  /// A group is so many consecutive machines, or so many consecutive seats of one.
  struct Extent {
    int machines = 1, seats = 1;
  };

  collectives::Run machines_in(Extent group) const;
  collectives::Run seats_in(Extent group, int machine) const;

  const collectives::Team& team_;
  const transport::Placement& placement_;
  std::vector<Extent> groups_;
};

}  // namespace tessel::sparse
