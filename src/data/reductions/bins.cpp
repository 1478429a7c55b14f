#include "data/reductions/bins.h"

#include <algorithm>
#include <bit>

namespace tessel::reductions {

Bins::Bins(dense::SharedLayout layout) : layout_(std::move(layout)), first_key_{0}, first_bin_{0} {
  for (TileId tile = 0; tile < layout_->tiles(); ++tile) {
    const std::int64_t keys = layout_->box(tile).size();
    first_key_.push_back(first_key_.back() + keys);
    first_bin_.push_back(first_bin_.back() + dense::divide_up(keys, kKeys));
  }
  index_segments();
}

TileId Bins::tile_of(std::int64_t bin) const {
  return static_cast<int>(std::ranges::upper_bound(first_bin_, bin) - first_bin_.begin()) - 1;
}

void Bins::find_stretches(std::int64_t bin, std::vector<Stretch>& stretches) const {
  const TileId tile = tile_of(bin);
  const std::int64_t first = (bin - first_bin_[tile]) * kKeys,
                     count = std::min(kKeys, keys_in(tile) - first);
  if (layout_->is_ordered()) return stretches.assign({{first_key_[tile] + first, count, 0}});
  stretches.clear();
  const dense::Box all = layout_->region().box(), box = layout_->box(tile);
  for (std::int64_t done = 0; done < count; done += stretches.back().count) {
    const dense::Point start = box.position_at(first + done);
    const std::int64_t rest_of_row = box.high[box.rank - 1] - start[box.rank - 1];
    stretches.push_back({all.offset_of(start), std::min(rest_of_row, count - done), done});
  }
}

void Bins::index_segments() {
  constexpr std::int64_t kMostRows = 1 << 14, kCellsPerSegment = 4;
  const dense::Box all = layout_->region().box();
  std::int64_t rows = 0;
  for (TileId tile = 0; tile < layout_->tiles(); ++tile) {
    if (keys_in(tile) == 0) continue;
    std::int64_t located = first_bin_[tile] * kKeys;
    if (layout_->is_ordered()) {
      segments_.push_back({first_key_[tile + 1], located - first_key_[tile]});
      continue;
    }
    const dense::Box box = layout_->box(tile);
    const std::int64_t length = box.extent(box.rank - 1);
    if ((rows += box.size() / length) > kMostRows) {
      segments_ = std::vector<Segment>();
      return;
    }
    dense::for_each_row(box, [&](const dense::Point& start) {
      segments_.push_back({all.offset_of(start) + length, located - all.offset_of(start)});
      located += length;
    });
  }
  if (segments_.empty()) return;
  is_identity_ = std::ranges::count(segments_, 0, &Segment::shift) == std::ssize(segments_);
  std::ranges::sort(segments_, {}, &Segment::end);
  cell_bits_ = std::bit_width(std::uint64_t(keys()) / (kCellsPerSegment * segments_.size()));
  for (std::int64_t cell = 0, segment = 0; cell <= (keys() - 1) >> cell_bits_; ++cell) {
    while (segments_[segment].end <= cell << cell_bits_) ++segment;
    cell_starts_.push_back(segment);
  }
}

void Bins::locate_by_layout(std::span<std::int64_t> keys) const {
  const dense::Box all = layout_->region().box();
  TileId tile = 0;  // A key is often near the one before.
  dense::Box box = layout_->box(tile);
  for (std::int64_t& key : keys) {
    const dense::Point position = all.position_at(key);
    if (!box.contains(position)) box = layout_->box(tile = layout_->owner(position));
    key = first_bin_[tile] * kKeys + box.offset_of(position);
  }
}

void Bins::locate(std::span<std::int64_t> keys) const {
  if (is_identity_) return;
  if (segments_.empty()) return locate_by_layout(keys);
  for (std::int64_t& key : keys) {
    auto segment = segments_.begin() + cell_starts_[key >> cell_bits_];
    segment += key >= segment->end;
    if (key >= segment->end) [[unlikely]]
      segment = std::ranges::upper_bound(segment, segments_.end(), key, {}, &Segment::end);
    key += segment->shift;
  }
}

}  // namespace tessel::reductions
