#include "comm/scatter/plan.h"

#include <algorithm>

namespace tessel::scatter {

Plan::Plan(collectives::Team& team, std::vector<Leaves> leaves, std::size_t typical_bytes,
           Crowding crowding)
    : team_(team), leaves_(std::move(leaves)) {
  if (crowding == Crowding::avoided) deputies_ = Deputies(team, leaves_, typical_bytes);
  std::map<Rank, std::int64_t> bytes_for;  // By rank.
  for (const Leaves& of_tile : leaves_)
    for (const auto& [tile, begin, end] : of_tile.owners) {
      const Rank owner = team.owner_of(tile);
      if (owner == team.rank() || !deputies_.is_crowded(owner))
        bytes_for[owner] += (end - begin) * typical_bytes;
      else
        for (std::size_t i = begin; i < end; ++i)
          bytes_for[deputies_.meeting_place(owner, of_tile.roots[i])] += typical_bytes;
    }
  for (const auto& [rank, bytes] : bytes_for)
    reaches_another_machine_ |= !team.endpoint().is_near(rank);
  route_.emplace(team, bytes_for);
}

Plan Plan::replicated(collectives::Team& team, std::size_t roots) {
  Plan plan(team);
  plan.leaves_.resize(team.own_tiles().size());
  for (Leaves& leaves : plan.leaves_) leaves.count = roots;
  return plan;
}

const Schedule& Plan::schedule(Schedule::Purpose purpose) const {
  return schedules_.try_emplace(purpose, team_, *route_, deputies_, leaves_, purpose).first->second;
}

}  // namespace tessel::scatter
