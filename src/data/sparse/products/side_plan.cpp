#include "data/sparse/products/side_plan.h"

#include "data/sparse/locator.h"

namespace tessel::sparse {

SidePlan::Owner::Owner(const dense::Layout& layout, TileId tile)
    : blocks(addressable_blocks(layout, tile)) {
  for (std::int64_t block = 0; block < blocks.count(); ++block)
    sizes.push_back(blocks[block].size());
}

SidePlan::SidePlan(collectives::Team& team, dense::SharedLayout shared_layout,
                   std::vector<scatter::Leaves> slots, std::size_t element_bytes)
    : layout(std::move(shared_layout)) {
  if (layout->is_replicated()) {
    owners.resize(slots.size());
    const std::vector<std::uint16_t>& sizes = (owners[0] = Owner(*layout, TileId(0))).sizes;
    plan = std::make_shared<scatter::Plan>(scatter::Plan::replicated(
        team, sizes.empty() ? 0 : (sizes.size() - 1) * scatter::kBlock + sizes.back()));
    return;
  }
  for (TileId tile = team.own_tiles().begin; const scatter::Leaves& of_tile : slots) {
    for (const auto& [owner, begin, end] : of_tile.owners)
      if (owner != tile) remote_slots += end - begin;
    owners.emplace_back(*layout, tile++);
  }
  using enum scatter::Plan::Crowding;
  const bool is_on_few = layout->recipe().rule.kind == dense::CutRule::Kind::undivided;
  plan = std::make_shared<scatter::Plan>(team, std::move(slots), element_bytes,
                                         is_on_few ? intended : avoided);
}

}  // namespace tessel::sparse
