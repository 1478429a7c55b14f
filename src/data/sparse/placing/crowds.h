// A bisection evens out one kind of work. This lets it respect several, by giving extra weight to
// the places where the nonzeros are so crowded that another kind is the greater.
#pragma once

#include <span>
#include <vector>

#include "data/sparse/placing/bisection.h"

namespace tessel::sparse {

/// Takes this worker's part of a sample of row-major positions in `box`. Returns a part of another,
/// in which points are repeated, so that each neighbourhood has as much work under `weights` as it
/// had under the dearest of all the prices. The whole does not depend on who had which. Collective.
std::vector<std::int64_t> thicken(collectives::Team& team, const dense::Box& box,
                                  std::vector<std::int64_t> sample, Weights weights,
                                  std::span<const Weights> other_prices);

}  // namespace tessel::sparse
