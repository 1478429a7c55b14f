// Cuts an operator's vectors so that tiles have equal work, not equal lengths.
#pragma once

#include <functional>
#include <vector>

#include "data/dense/layout.h"
#include "data/sparse/by_tile.h"
#include "data/sparse/sorted.h"

namespace tessel::sparse {

enum class Side { rows, columns };

inline dense::Region region_of(const Shape& shape, Side side) {
  return side == Side::rows ? shape.row_region() : shape.column_region();
}

/// A job with more tiles than a machine is likely to have cores must use a network.
constexpr int kTilesOfAMachine = 32;

/// What a solver's sweeps spend on one element of a vector, in units of what its products spend on
/// one nonzero. It is more once a tile's vectors outgrow the caches.
double element_cost(std::int64_t elements, int tiles);

/// The most nonzeros that a tile may keep, however few elements it has. The price of an element is
/// only a guess, and the time and memory of set-up go by the nonzeros alone.
double most_nonzeros(double nonzeros, double elements, int tiles);

/// Adds up all workers' counts for each of this one's tiles. Collective.
std::vector<std::int64_t> totals_of(collectives::Team& team, ByTile<std::int64_t>& counts);

/// In units of a nonzero, if each tile takes the nonzeros at its own positions.
struct TileWork {
  double mean = 0, most = 0;
  double most_at_any_price = 0;  // Of those that a layout allows for, scaled to the same mean.
};
/// From exact counts. Collective.
TileWork work_under(collectives::Team& team, const Sorted& matrix, Side side,
                    const dense::Layout& layout);

/// A layout of one side that gives the tiles equal work, if each takes the nonzeros at its own
/// positions. That is the balanced layout, unless it would be clearly worse. Collective.
dense::Layout weighted_layout(collectives::Team& team, const Sorted& matrix, Side side);

/// Gives this worker's part of a sample of about so many nonzeros, as their row-major positions.
using Sampler = std::function<std::vector<std::int64_t>(std::int64_t wanted)>;
Sampler sampler_of(const Sorted& matrix, Side side);
/// The same layout, for a matrix that is known only by its samples.
dense::Layout weighted_layout(collectives::Team& team, const dense::Region& region,
                              std::int64_t nonzeros, const Sampler& sampler);

}  // namespace tessel::sparse
