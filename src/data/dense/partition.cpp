#include "data/dense/partition.h"

namespace tessel::dense {

Box Partition::side_of(const Layout::Cut& cut, Side side, Box box) const {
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

Box Partition::share(TileId tile) const {
  Box box = whole_;
  const Layout::Cut* cut = layout_->cuts().data();
  for (int count = layout_->tiles(); count > 1 && !box.empty();) {
    const int left = cut->left_tiles;
    if (tile < left) {
      box = side_of(*cut, Side::left, box);
      cut += 1;
      count = left;
    } else {
      box = side_of(*cut, Side::right, box);
      cut += left;
      tile -= left;
      count -= left;
    }
  }
  return box;
}

void Partition::search(const std::function<bool(const Box&)>& wanted,
                       const std::function<void(int, const Box&)>& visit) const {
  const auto descend = [&](auto& self, const Layout::Cut* cut, int first, int count,
                           const Box& box) -> void {
    if (box.empty() || !wanted(box)) return;
    if (count == 1) return visit(first, box);
    const int left = cut->left_tiles;
    self(self, cut + 1, first, left, side_of(*cut, Side::left, box));
    self(self, cut + left, first + left, count - left, side_of(*cut, Side::right, box));
  };
  descend(descend, layout_->cuts().data(), 0, layout_->tiles(), whole_);
}

}  // namespace tessel::dense
