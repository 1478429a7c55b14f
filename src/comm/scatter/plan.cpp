#include "comm/scatter/plan.h"

#include <algorithm>

namespace tessel::scatter {

Plan::Plan(collectives::Team& team, std::vector<Leaves> leaves, std::size_t typical_bytes)
    : team_(team), leaves_(std::move(leaves)) {
  std::map<Rank, std::int64_t> bytes_for;  // By rank.
  for (const Leaves& of_tile : leaves_)
    for (const auto& [owner, begin, end] : of_tile.owners) {
      bytes_for[team.owner_of(owner)] += (end - begin) * typical_bytes;
      reaches_another_machine_ |= !team.endpoint().is_near(team.owner_of(owner));
    }
  route_.emplace(team, bytes_for);
}

Plan Plan::replicated(collectives::Team& team, std::size_t roots) {
  Plan plan(team);
  plan.leaves_.resize(team.own_tiles().size());
  for (Leaves& leaves : plan.leaves_) leaves.count = roots;
  return plan;
}

const Schedule& Plan::schedule(Schedule::Purpose purpose) const {
  return schedules_.try_emplace(purpose, team_, *route_, leaves_, purpose).first->second;
}

}  // namespace tessel::scatter
