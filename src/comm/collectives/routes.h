// Who talks to whom when everyone has something for everyone.
//
// Members (workers, or machines) form nested groups of consecutive numbers. A collective climbs
// from a member's smallest group to the group of all, one stage for each, and talks only to a few
// members of the group at each stage.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/ids.h"
#include "comm/collectives/tiles.h"
#include "comm/transport/placement.h"

namespace tessel::collectives {

/// The items begin <= i < end.
struct Share {
  std::size_t begin = 0, end = 0;

  std::size_t size() const { return end > begin ? end - begin : 0; }
  bool contains(std::size_t item) const { return begin <= item && item < end; }
};
Share intersection(Share a, Share b);

/// When a group shares `items` out evenly and in order: a member's share, and an item's holder.
Share share_of(Run group, int member, std::size_t items);
int holder_of(Run group, std::size_t item, std::size_t items);

/// Cuts `group` into nearly equal subgroups: as few as `radix` allows without a deeper nesting.
std::vector<Run> split(Run group, int radix);

struct RouteStage {
  Run group;
  std::vector<Run> subgroups;
  int member = 0;  // The one whose stage this is,
  int own = 0;     // and its subgroup.

  // When each subgroup's members all know the same, and the whole group is to learn it:
  /// Who tells this member what another subgroup knows.
  int informant_in(int subgroup) const;
  /// Whom this member tells.
  std::vector<int> audience() const;

  // When each subgroup has shared items out, and the whole group is to share them out instead:
  /// The members of a subgroup whose old shares may meet this member's new one.
  Run suppliers_in(int subgroup) const;
  /// The members whose new shares may meet this member's old one.
  Run customers() const;
};

class Routes {
 public:
  /// Members are ranks. The first stages stay inside a machine, where messages are cheap.
  static Routes between_workers(const transport::Placement& placement, Rank rank);
  /// Members are ranks, in groups of about four that follow the fixed tree and not the machines.
  /// That takes more stages, but each brings a member few states.
  static Routes narrow(int workers, Rank rank);
  /// Members are machines, for which the workers in this seat speak.
  static Routes between_machines(const transport::Placement& placement, int machine, int seat = 0);

  /// Smallest group first. There are none if there is one member. On uneven machines their number
  /// differs between members, so no common decision may rest on it.
  const std::vector<RouteStage>& stages() const { return stages_; }
  Rank rank_of(int member) const {
    return machines_ ? machines_->first_rank_on(member) + seat_ : Rank(member);
  }

 private:
  /// Adds the stage of a group, below those added before, and returns the member's subgroup.
  int descend(std::vector<Run> subgroups, int member);

  std::vector<RouteStage> stages_;
  const transport::Placement* machines_ = nullptr;  // If they are the members.
  int seat_ = 0;
};

/// Whether any worker's `Routes::between_workers` has more than one stage. The same on all.
bool has_several_stages(const transport::Placement& placement);

}  // namespace tessel::collectives
