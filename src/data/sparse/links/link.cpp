#include "data/sparse/links/link.h"

#include <algorithm>
#include <set>

#include "comm/collectives/setup.h"

namespace tessel::sparse {
namespace {

using collectives::Team;

/// How many others any worker would exchange with directly, as a holder or as an owner.
int most_peers(Team& team, const std::vector<TravelOrder>& slots) {
  if (team.size() <= Relays::kFewPeers) return team.size();
  std::set<int> owning;
  for (const TravelOrder& of_tile : slots)
    for (const TravelOrder::Owner& owner : of_tile.owners) owning.insert(team.owner_of(owner.tile));
  std::vector<collectives::Parcel> calls;
  for (int rank : owning) calls.push_back({rank});
  const std::size_t holding = collectives::all_to_all(team, std::move(calls)).size();
  return int(collectives::max_of_all(team, std::max(owning.size(), holding)));
}

bool all_groups_are_nodes(Team& team, const Relays& relays) {
  if (relays.legs() == 2) return true;
  std::size_t most_nodes = 1;
  for (int leg = 1; leg + 1 < relays.legs(); ++leg)
    most_nodes = std::max(most_nodes, relays.nodes_in_group(leg).size());
  return collectives::max_of_all(team, most_nodes) == 1;
}

}  // namespace

Relays relays_for(Team& team, const std::vector<TravelOrder>& slots) {
  return Relays(team, most_peers(team, slots));
}

Link::Owner::Owner(const dense::Box& tile) : blocks(addressable_blocks(tile)) {
  for (std::int64_t block = 0; block < blocks.count(); ++block)
    sizes.push_back(blocks[block].size());
}

Link::Link(Team& team, dense::SharedLayout shared_layout, const std::vector<TravelOrder>& slots)
    : layout(std::move(shared_layout)), is_replicated(layout->is_replicated()) {
  if (is_replicated) {
    owners.resize(slots.size());
    const std::vector<std::uint16_t>& sizes = (owners[0] = Owner(layout->region().box())).sizes;
    slot_counts.assign(
        slots.size(),
        sizes.empty() ? 0 : (sizes.size() - 1) * dense::Blocks::kMostElements + sizes.back());
    copies = sums = std::make_shared<Wiring>(slots.size());
    return;
  }

  for (int tile = team.own_tiles().begin; const TravelOrder& of_tile : slots) {
    slot_counts.push_back(of_tile.numbers.size());
    for (const auto& [owner, begin, end] : of_tile.owners) {
      if (owner != tile) remote_slots += end - begin;
      if (!team.endpoint().is_near(team.owner_of(owner))) reaches_another_machine = true;
    }
    owners.emplace_back(layout->box(tile++));
  }
  const Relays relays = relays_for(team, slots);
  sums = std::make_shared<Wiring>(team, relays, Wiring::Merging::by_node, slots);
  copies = all_groups_are_nodes(team, relays)
               ? sums
               : std::make_shared<Wiring>(team, relays, Wiring::Merging::all, slots);
}

}  // namespace tessel::sparse
