#include "reductions/bins.h"

#include <algorithm>
#include <span>

namespace tessel::reductions {

Bins::Bins(arrays::SharedLayout layout) : layout_(std::move(layout)), first_key_{0}, first_bin_{0} {
  for (int tile = 0; tile < layout_->tiles(); ++tile) {
    const std::int64_t keys = layout_->box(tile).size();
    first_key_.push_back(first_key_.back() + keys);
    first_bin_.push_back(first_bin_.back() + arrays::divide_up(keys, kKeys));
  }
}

int Bins::tile_of(std::int64_t bin) const {
  return static_cast<int>(std::ranges::upper_bound(first_bin_, bin) - first_bin_.begin()) - 1;
}

void Bins::locate(std::int64_t* keys, std::int64_t count) const {
  if (!layout_->is_ordered()) {
    const arrays::Box all = layout_->region().box();
    for (std::int64_t& key : std::span(keys, count)) {
      const arrays::Point position = all.position_at(key);
      const int tile = layout_->owner(position);
      key = first_bin_[tile] * kKeys + layout_->box(tile).offset_of(position);
    }
    return;
  }
  // Most layouts are even, and then a guess spares the search.
  const std::int64_t last_tile = layout_->tiles() - 1;
  const double tiles_per_key = double(layout_->tiles()) / this->keys();
  for (std::int64_t& key : std::span(keys, count)) {
    std::int64_t tile = std::min(last_tile, static_cast<std::int64_t>(key * tiles_per_key));
    if (key < first_key_[tile] || key >= first_key_[tile + 1]) [[unlikely]]
      tile = std::ranges::upper_bound(first_key_, key) - first_key_.begin() - 1;
    key += first_bin_[tile] * kKeys - first_key_[tile];
  }
}

}  // namespace tessel::reductions
