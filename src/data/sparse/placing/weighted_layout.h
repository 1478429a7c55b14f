// Cuts an operator's vectors so that tiles have equal work, not equal lengths.
#pragma once

#include "data/dense/layout.h"
#include "data/sparse/sorted.h"

namespace tessel::sparse {

enum class Side { rows, columns };

inline dense::Region region_of(const Shape& shape, Side side) {
  return side == Side::rows ? shape.row_region() : shape.column_region();
}

/// What a solver's sweeps spend on one element of a vector, in units of what its products spend on
/// one nonzero. It is more once a tile's vectors outgrow the caches.
double element_cost(std::int64_t elements, int tiles);

/// In those units, if each tile takes the nonzeros at its own positions.
struct TileWork {
  double mean = 0, most = 0;
};
/// From exact counts. Collective.
TileWork work_under(collectives::Team& team, const Sorted& matrix, Side side,
                    const dense::Layout& layout);

/// A layout of one side that gives the tiles equal work, if each takes the nonzeros at its own
/// positions. That is the balanced layout, unless it would be clearly worse. Collective.
dense::Layout weighted_layout(collectives::Team& team, const Sorted& matrix, Side side);

}  // namespace tessel::sparse
