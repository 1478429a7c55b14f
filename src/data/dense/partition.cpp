#include "data/dense/partition.h"

namespace tessel::dense {

Box Partition::side_of(const Cut& cut, Side side, Box box) const {
  const auto all_goes = [&](Side to) { return to == side ? box : Box{box.rank}; };
  const kernel::Range& range = layout_->region().ranges[cut.dimension];
  if (cut.position >= range.count) return all_goes(Side::left);
  if (cut.position <= 0) return all_goes(Side::right);

  // The left side has the positions p for which slope * p < gap.
  const __int128 gap =
      __int128{range.first + cut.position * range.stride} - anchor_.base[cut.dimension];
  for (int d = 0; d < box.rank; ++d) {
    const std::int64_t slope = anchor_.slope[cut.dimension][d];
    if (slope == 0) continue;
    // The first position beyond the cut, or any number below 1 if that is position 0.
    const __int128 turn = slope == 1  ? gap
                          : slope > 0 ? (gap + slope - 1) / slope
                          : gap > 0   ? 0
                                      : gap / slope + 1;
    const auto inside = std::int64_t(std::clamp<__int128>(turn, box.low[d], box.high[d]));
    ((slope > 0) == (side == Side::left) ? box.high : box.low)[d] = inside;
    return box;
  }
  return all_goes(gap > 0 ? Side::left : Side::right);
}

Box Partition::stretched(Box share) const {
  for (const int d : spanned_) {
    if (share.empty()) break;
    share.low[d] = whole_.low[d];
    share.high[d] = whole_.high[d];
  }
  return share;
}

Box Partition::share(TileId tile) const {
  Box box = whole_;
  for (Layout::Node node(*layout_); node.tiles() > 1 && !box.empty();) {
    const bool is_left = tile < node.first() + node.cut().left_tiles;
    box = side_of(node.cut(), is_left ? Side::left : Side::right, box);
    node.descend(is_left);
  }
  return stretched(box);
}

void Partition::search(const std::function<bool(const Box&)>& wanted, const Visit& visit,
                       Extent extent) const {
  const auto descend = [&](auto& self, const Layout::Node& node, const Box& box) -> void {
    if (node.tiles() == 1) return visit(node.first(), stretched(box));
    for (const Side side : {Side::left, Side::right}) {
      const Box part = side_of(node.cut(), side, box);
      if (part.empty() || !wanted(stretched(part))) continue;
      self(self, node.child(side == Side::left), part);
      if (extent == Extent::one_of_each_group && node.is_in_group()) return;
    }
  };
  if (!whole_.empty() && wanted(whole_)) descend(descend, Layout::Node(*layout_), whole_);
}

}  // namespace tessel::dense
