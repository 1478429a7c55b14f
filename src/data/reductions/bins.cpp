#include "data/reductions/bins.h"

#include <algorithm>
#include <bit>
#include <ranges>

namespace tessel::reductions {

Bins::Bins(dense::SharedLayout layout)
    : layout_(std::move(layout)), keys_(layout_->region().size()) {
  if (layout_->tiles() <= kMostIndexedTiles) {
    first_bins_ = {0};
    for (TileId tile; tile < layout_->tiles(); ++tile)
      first_bins_.push_back(first_bins_.back() +
                            dense::divide_up(layout_->box(tile).size(), kKeys));
    index_segments();
  }
  count_ = first_bin(TileId(layout_->tiles()), keys_);
}

/// A tile's last bin may be short, so each earlier tile that has a key is allowed one number more
/// than its full bins need. That is the second term.
std::int64_t Bins::first_bin(TileId tile, std::int64_t keys_before) const {
  if (!first_bins_.empty()) return first_bins_[tile];
  return keys_before / kKeys + std::min<std::int64_t>(tile, keys_before);
}

/// Goes down the layout, asking `is_left(cut, the first bin on its right)` at each node.
Bins::Found Bins::find_tile(auto is_left) const {
  dense::Layout::Node node(*layout_);
  std::int64_t before = 0;
  while (node.tiles() > 1) {
    const dense::Cut& cut = node.cut();
    std::int64_t on_left = cut.position - node.box().low[cut.dimension];
    for (int d = 0; d < node.box().rank; ++d)
      on_left *= d == cut.dimension ? 1 : node.box().extent(d);
    const bool left = is_left(cut, first_bin(node.first() + cut.left_tiles, before + on_left));
    if (!left) before += on_left;
    node.descend(left);
  }
  return {node.first(), node.box(), first_bin(node.first(), before)};
}

Piece::Label Bins::label(std::int64_t bin) const {
  if (!first_bins_.empty()) {
    const auto first = std::ranges::upper_bound(first_bins_, bin) - 1;

    return {.owner = TileId(int(first - first_bins_.begin())), .block = std::int32_t(bin - *first)};
  }
  const Found found = find_tile([&](const dense::Cut&, std::int64_t next) { return bin < next; });
  return {.owner = found.tile, .block = std::int32_t(bin - found.first_bin)};
}

void Bins::find_stretches(const Piece::Label& bin, std::vector<Stretch>& stretches) const {
  const dense::Box all = layout_->region().box(), box = layout_->box(bin.owner);
  const std::int64_t first = bin.block * kKeys, count = std::min(kKeys, box.size() - first);
  if (count > 0 && layout_->is_ordered())
    return stretches.assign({{all.offset_of(box.low) + first, count, 0}});
  stretches.clear();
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
  for (TileId tile; tile < layout_->tiles(); ++tile) {
    const dense::Box box = layout_->box(tile);
    if (box.empty()) continue;
    std::int64_t located = first_bins_[tile] * kKeys;
    if (layout_->is_ordered()) {
      segments_.push_back({all.offset_of(box.low) + box.size(), located - all.offset_of(box.low)});
      continue;
    }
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
  Found found{.box = {all.rank}};  // A key is often near the one before.
  for (std::int64_t& key : keys) {
    const dense::Point position = all.position_at(key);
    if (!found.box.contains(position))
      found = find_tile([&](const dense::Cut& cut, std::int64_t) {
        return position[cut.dimension] < cut.position;
      });
    key = found.first_bin * kKeys + found.box.offset_of(position);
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
