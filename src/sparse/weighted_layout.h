#pragma once

#include "arrays/layout.h"
#include "sparse/sorted.h"

namespace tessel::sparse {

enum class Side { rows, columns };

inline arrays::Region region_of(const Shape& shape, Side side) {
  return side == Side::rows ? shape.row_region() : shape.column_region();
}

/// What a solver's sweeps spend on one element of a vector, in units of what its products spend on
/// one nonzero. It is more once a tile's vectors outgrow the caches.
double element_cost(std::int64_t elements, int tiles);

/// What is to be done over a region: so much for each element, and so much in all at some points.
struct Work {
  arrays::Region region;
  double per_element = 0, at_points = 0;

  double total() const { return per_element * double(region.size()) + at_points; }
  double share_at_points() const { return at_points / total(); }
  /// How large a sample of the points should be.
  std::int64_t points_wanted(int tiles) const;
};

/// A layout that gives the tiles equal work. That is the balanced layout, unless it would be
/// clearly worse. Each worker has some of a `sample` of the points. Collective.
arrays::Layout weighted_layout(collectives::Team& team, const Work& work,
                               std::vector<std::int64_t> sample);

/// That of a side whose tiles each take the nonzeros at their own positions. Collective.
arrays::Layout home_layout(collectives::Team& team, const Sorted& matrix, Side side);

}  // namespace tessel::sparse
