// The rules by which a box of positions is shared between two runs of tiles.
#pragma once

#include <cstdint>

#include "data/dense/box.h"

namespace tessel::dense {

/// The first `left_tiles` tiles get the positions below `position` in `dimension`.
struct Cut {
  std::int64_t position = 0;
  std::int32_t dimension = 0, left_tiles = 0;
  bool operator==(const Cut&) const = default;
};

/// Cuts any box. Boxes of the same shape are cut alike, wherever they lie.
struct CutRule {
  enum class Kind : std::int32_t {
    /// Nearly equal tiles with small surfaces, which keep rows whole where they can.
    balanced,
    /// Nearly equal tiles whose order is row-major order.
    in_order,
    /// The dimensions before `dimension` for as long as that is nearly even, and then as balanced.
    leading_first,
    /// Any dimension but `dimension`, so that the lines along it stay whole.
    pencils,
    /// The first tile gets everything.
    undivided,
    /// As balanced, but long rows are cut as readily as any other dimension. Their ends are slow to
    /// pack, which is worth the smaller surfaces if those cross a network.
    compact,
    /// As balanced, but a box of at most `dimension` positions goes to its first tile.
    coarse,
  } kind = Kind::balanced;
  std::int32_t dimension = 0;

  /// `tiles` is at least 2, and each side gets one at least.
  Cut operator()(const Box& box, int tiles) const;
  /// How good a cut is. A long dimension is better, since it leaves a smaller surface, but the last
  /// counts as shorter than it is. `imbalance`, the work of the fuller side's tiles over the mean,
  /// outweighs that.
  double merit(const Box& box, int along, double imbalance) const;
  bool operator==(const CutRule&) const = default;
};

/// The first dimension with several positions, or else the last.
int first_long_dimension(const Box& box);

/// part / whole of `extent`, rounded to nearest.
std::int64_t fraction(std::int64_t extent, int part, int whole);

}  // namespace tessel::dense
