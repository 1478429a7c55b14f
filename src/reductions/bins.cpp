#include "reductions/bins.h"

#include <algorithm>

namespace tessel::reductions {

Bins::Bins(arrays::SharedLayout layout) : layout_(std::move(layout)), first_key_{0}, first_bin_{0} {
  for (int tile = 0; tile < layout_->tiles(); ++tile) {
    const arrays::Box box = layout_->box(tile);
    if (!layout_->is_ordered()) boxes_.push_back(box);
    const std::int64_t keys = box.size();
    first_key_.push_back(first_key_.back() + keys);
    first_bin_.push_back(first_bin_.back() + arrays::divide_up(keys, kKeys));
  }
}

int Bins::tile_of(std::int64_t bin) const {
  return static_cast<int>(std::ranges::upper_bound(first_bin_, bin) - first_bin_.begin()) - 1;
}

void Bins::find_stretches(std::int64_t bin, std::vector<Stretch>& stretches) const {
  const int tile = tile_of(bin);
  const std::int64_t first = (bin - first_bin_[tile]) * kKeys,
                     count = std::min(kKeys, keys_in(tile) - first);
  if (layout_->is_ordered()) return stretches.assign({{first_key_[tile] + first, count, 0}});
  stretches.clear();
  const arrays::Box all = layout_->region().box(), &box = boxes_[tile];
  for (std::int64_t done = 0; done < count; done += stretches.back().count) {
    const arrays::Point start = box.position_at(first + done);
    const std::int64_t rest_of_row = box.high[box.rank - 1] - start[box.rank - 1];
    stretches.push_back({all.offset_of(start), std::min(rest_of_row, count - done), done});
  }
}

void Bins::locate_in_boxes(std::span<std::int64_t> keys) const {
  const arrays::Box all = layout_->region().box();
  int tile = 0;  // A key is often near the one before.
  for (std::int64_t& key : keys) {
    const arrays::Point position = all.position_at(key);
    if (!boxes_[tile].contains(position)) tile = layout_->owner(position);
    key = first_bin_[tile] * kKeys + boxes_[tile].offset_of(position);
  }
}

void Bins::locate(std::span<std::int64_t> keys) const {
  if (!layout_->is_ordered()) return locate_in_boxes(keys);
  // Most layouts are even, and then a guess spares the search.
  const std::int64_t last_tile = layout_->tiles() - 1;
  const double tiles_per_key = double(layout_->tiles()) / this->keys();
  for (std::int64_t& key : keys) {
    std::int64_t tile = std::min(last_tile, static_cast<std::int64_t>(key * tiles_per_key));
    if (key < first_key_[tile] || key >= first_key_[tile + 1]) [[unlikely]]
      tile = std::ranges::upper_bound(first_key_, key) - first_key_.begin() - 1;
    key += first_bin_[tile] * kKeys - first_key_[tile];
  }
}

}  // namespace tessel::reductions
