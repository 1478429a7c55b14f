#include "data/sparse/placing/slot_sample.h"

#include <bit>

#include "base/radix_sort.h"
#include "comm/collectives/forwarding.h"
#include "data/sparse/placing/sample.h"

namespace tessel::sparse {
namespace {

/// The estimates are sums over tiles, so many tiles need fewer each.
std::int64_t entries_wanted(std::int64_t tiles) {
  return std::max(8192 * std::min<std::int64_t>(tiles, 64), 256 * tiles);
}

}  // namespace

SlotSample::SlotSample(const Sorted& matrix, Side side, int tiles)
    : side_(side), rate_(std::bit_ceil(std::uint64_t(matrix.count / entries_wanted(tiles) + 1))) {
  const auto is_sampled = [&](std::int64_t at) { return (scramble(at + 1) & (rate_ - 1)) == 0; };
  for (std::size_t before = 0; const EntryList& list : matrix.tiles) {
    for (const EntryList::Run& run : list.runs()) {
      if (side == Side::rows && !is_sampled(run.row)) continue;
      for (std::size_t i = run.begin; i < run.end; ++i)
        if (const std::int64_t column = list.columns()[i]; side == Side::rows || is_sampled(column))
          entries_.emplace_back(Key{run.row, column}, before + i);
    }
    before += list.size();
  }
}

std::vector<SlotSample::Slot> SlotSample::slots(collectives::Team& team,
                                                const TileOf& tile_of) const {
  const auto distinct = [](std::vector<Slot> slots) {
    radix_sort(slots, [](const Slot& slot) { return slot.position; });
    radix_sort(slots, [](const Slot& slot) { return slot.tile; });
    slots.erase(std::unique(slots.begin(), slots.end()), slots.end());
    return slots;
  };
  std::vector<Slot> slots;
  for (const auto& [key, number] : entries_)
    slots.push_back({position_of(key, side_), tile_of(key, number)});
  return distinct(deliver_each(team, distinct(std::move(slots)),
                               [&](const Slot& slot) { return team.owner_of(TileId(slot.tile)); }));
}

}  // namespace tessel::sparse
