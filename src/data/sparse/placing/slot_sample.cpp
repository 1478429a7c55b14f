#include "data/sparse/placing/slot_sample.h"

#include <bit>

#include "data/sparse/placing/sample.h"

namespace tessel::sparse {

SlotSample::SlotSample(const Sorted& matrix, Side side, int tiles)
    : side_(side), rate_(std::bit_ceil(std::uint64_t(matrix.count / tiles / 8192 + 1))) {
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
  std::vector<std::vector<Slot>> by_rank(team.size());
  for (const auto& [key, number] : entries_) {
    const Slot slot{position_of(key, side_), tile_of(key, number)};
    std::vector<Slot>& slots = by_rank[team.owner_of(int(slot.tile))];
    if (slots.empty() || slots.back() != slot) slots.push_back(slot);
  }
  std::vector<collectives::Parcel> parcels;
  for (int rank = 0; rank < team.size(); ++rank)
    if (!by_rank[rank].empty()) parcels.push_back(collectives::Parcel::of(rank, by_rank[rank]));

  std::vector<Slot> slots;
  for (const auto& parcel : collectives::all_to_all(team, std::move(parcels)))
    std::ranges::copy(parcel.as<Slot>(), std::back_inserter(slots));
  std::ranges::sort(slots);
  slots.erase(std::unique(slots.begin(), slots.end()), slots.end());
  return slots;
}

}  // namespace tessel::sparse
