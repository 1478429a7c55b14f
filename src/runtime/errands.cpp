#include "runtime/errands.h"

#include <algorithm>
#include <map>
#include <numeric>

namespace tessel::runtime {
namespace {

std::size_t aligned(std::size_t bytes) {
  constexpr std::size_t kAlignment = alignof(std::int64_t);
  return (bytes + kAlignment - 1) / kAlignment * kAlignment;
}

std::vector<std::size_t> offsets_of(std::span<const Errands::Load> loads) {
  std::vector<std::size_t> offsets{aligned(sizeof(Errands::Errand))};
  for (const Errands::Load& load : loads)
    offsets.push_back(offsets.back() + aligned(load.first_row.size() * load.element_bytes));
  return offsets;
}

}  // namespace

Deal::Deal(std::span<const std::int64_t> counts, int tiles) : starts_(counts.size() + 1) {
  std::partial_sum(counts.begin(), counts.end(), starts_.begin() + 1);
  per_tile_ = std::max<std::int64_t>(1, dense::divide_up(starts_.back(), tiles));
}

std::pair<std::int64_t, std::int64_t> Deal::keys_of(TileId tile) const {
  const std::int64_t first = per_tile_ * (tile - TileId(0));
  const std::int64_t end = std::min(first + per_tile_, starts_.back());
  if (first >= end) return {0, 0};
  return {std::ranges::upper_bound(starts_, first) - starts_.begin() - 1,
          std::ranges::lower_bound(starts_, end) - starts_.begin()};
}

/// Multiples of the golden ratio spread a busy key's indices evenly, with no need to count them.
TileId Deal::tile_of(std::int64_t key, std::int64_t position) const {
  constexpr std::uint64_t kGoldenFraction = 0x9e3779b97f4a7c15;
  const __uint128_t count = starts_[key + 1] - starts_[key];
  const auto place = std::int64_t(count * (std::uint64_t(position) * kGoldenFraction) >> 64);
  return TileId(int((starts_[key] + place) / per_tile_));
}

Errands::Errands(collectives::Team& team, std::vector<Load> loads, Home home)
    : team_(team), loads_(std::move(loads)), home_(std::move(home)), offsets_(offsets_of(loads_)) {}

std::size_t Errands::bytes_of_each(std::span<const Load> loads) { return offsets_of(loads).back(); }

dense::Box Errands::row_of(const Errand& errand, std::size_t load) const {
  dense::Box row = loads_[load].first_row;
  row.low[loads_[load].dimension] += errand.position;
  row.high[loads_[load].dimension] += errand.position;
  return row;
}

dense::Patch Errands::patch_of(Errand& errand, std::size_t load) const {
  return dense::Patch::packed(reinterpret_cast<char*>(&errand) + offsets_[load],
                              row_of(errand, load), loads_[load].element_bytes);
}

void Errands::for_each_in(std::span<std::byte> records,
                          const std::function<void(Errand&)>& visit) const {
  for (; !records.empty(); records = records.subspan(offsets_.back()))
    visit(*reinterpret_cast<Errand*>(records.data()));
}

void Errands::set_out(std::span<const Errand> errands) {
  std::map<Rank, collectives::Bytes> to_rank;
  for (const Errand& errand : errands) {
    collectives::Bytes& records = to_rank[team_.owner_of(errand.tile)];
    records.resize(records.size() + offsets_.back());
    Errand& record = *new (&records[records.size() - offsets_.back()]) Errand(errand);
    for (std::size_t i = 0; i < loads_.size(); ++i)
      copy(home_(errand.home, i), patch_of(record, i), row_of(errand, i));
  }
  std::vector<collectives::Parcel> parcels;
  for (auto& [rank, records] : to_rank) parcels.push_back({rank, std::move(records)});
  here_ = all_to_all(team_, std::move(parcels));
  for (collectives::Parcel& parcel : here_)
    for_each_in(parcel.bytes, [&](Errand& errand) { sorted_.push_back(&errand); });
  std::ranges::sort(sorted_, {}, [](const Errand* errand) {
    return std::tuple(errand->tile, errand->key, errand->position);
  });
}

std::span<Errands::Errand* const> Errands::at(TileId tile) const {
  return std::ranges::equal_range(sorted_, tile, {}, &Errand::tile);
}

void Errands::come_back() {
  sorted_.clear();
  if (std::ranges::none_of(loads_, &Load::writes)) return;
  for (collectives::Parcel& parcel : all_to_all(team_, std::move(here_)))
    for_each_in(parcel.bytes, [&](Errand& errand) {
      for (std::size_t i = 0; i < loads_.size(); ++i)
        if (loads_[i].writes) copy(patch_of(errand, i), home_(errand.home, i), row_of(errand, i));
    });
}

}  // namespace tessel::runtime
