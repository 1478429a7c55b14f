// A bisection evens out one kind of work. This lets it respect several, by giving extra weight to
// the places where the nonzeros are so crowded that another kind is the greater.
#pragma once

#include <span>
#include <vector>

#include "data/sparse/placing/bisection.h"

namespace tessel::sparse {

/// A worker's part of a sample of row-major positions, in which points are repeated.
struct Thickened {
  std::vector<std::int64_t> points;
  /// A machine in a crowd sends many sums after its sweep, so all its tiles must finish early.
  /// This is at most a few percent of the work. See `as_ballast`.
  std::vector<std::int64_t> ballast;
};

/// Takes this worker's part of a sample of `box`. In the result each neighbourhood has as much work
/// under `weights` as it had under the dearest of all the prices. If the job needs a network, lines
/// that are nearly as long as a `heavy_line` weigh more too, for their slots. The whole does not
/// depend on who had which point. Collective.
Thickened thicken(collectives::Team& team, const dense::Box& box, std::vector<std::int64_t> sample,
                  Weights weights, std::span<const Weights> other_prices, double heavy_line);

}  // namespace tessel::sparse
