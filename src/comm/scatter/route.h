#pragma once

#include <map>
#include <vector>

#include "base/ids.h"
#include "comm/collectives/team.h"
#include "comm/collectives/tree.h"

namespace tessel::scatter {

/// The way from any worker to the owner of a root, a hop at a time.
///
///   leaves --memory--> aggregator ==network==> gateway --memory--> owner
///
/// All that a machine has for another meets at one aggregator, and so crosses in one message. With
/// many machines the first two hops repeat, within ever larger groups of machines, and each machine
/// talks to a few dozen others on each of O(log P) hops. A hop with nothing to do is left out.
class Route {
 public:
  /// Takes what this worker has for each rank. Collective.
  Route(collectives::Team& team, const std::map<Rank, std::int64_t>& bytes_for);

  int hops() const { return int(hops_.size()); }
  bool crosses_network(int hop) const { return hops_[hop].kind == Hop::Kind::across; }
  /// Who is next, for something that this worker has at the start of `hop`.
  Rank next(int hop, Rank owner) const;
  /// The nodes of the fixed tree of which this worker, after `hop`, has all that there is for the
  /// owners that it serves. None if it only passes things on.
  collectives::Forest nodes_after(int hop) const;

 private:
  struct Hop {
    enum class Kind {
      among_seats,    // Within so many consecutive seats of a crowded machine.
      to_aggregator,  // Within a machine, which speaks for a group of so many machines.
      across,         // Within a group of so many machines.
      to_owner,
    } kind;
    int size = 1;
  };

  collectives::Run group_of(int machines) const;
  int seats_on(int machine) const { return placement_.workers_on(machine); }
  Rank rank_at(int machine, int seat) const { return placement_.first_rank_on(machine) + seat; }
  int stripes_for(int machine) const;
  int stripe_of(Rank rank) const;
  int aggregator_seat(int machine, int next_machine, Rank owner) const;
  Rank gateway(int machine, Rank owner) const;

  const collectives::Team& team_;
  const transport::Placement& placement_;
  int machine_, seat_;
  /// One worker would be too slow to combine and send a long message, so that is cut by its owners
  /// into stripes, each with an aggregator and a gateway of its own. These are the machines for
  /// which this one has a long message, and the number of its stripes.
  std::map<int, int> stripes_;
  std::vector<Hop> hops_;
};

}  // namespace tessel::scatter
