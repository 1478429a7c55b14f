#pragma once

#include "data/dense/layout.h"

namespace tessel::testing {

/// A layout all of whose cuts are chosen, by `choose(box, first tile, tiles)`.
dense::Layout layout_by(const dense::Region& region, int tiles, auto choose) {
  dense::Layout::Recipe recipe{region};
  const auto descend = [&](auto& self, const dense::Box& box, int first, int count) -> void {
    if (count == 1) return;
    const dense::Cut cut = choose(box, first, count);
    recipe.chosen.push_back({TileId(first), count, cut});
    dense::Box left = box, right = box;
    left.high[cut.dimension] = right.low[cut.dimension] = cut.position;
    self(self, left, first, cut.left_tiles);
    self(self, right, first + cut.left_tiles, count - cut.left_tiles);
  };
  descend(descend, region.box(), 0, tiles);
  return {region, tiles, recipe};
}

}  // namespace tessel::testing
