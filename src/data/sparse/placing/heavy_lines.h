// A line is a row or a column. No layout can divide a heavy one of the home side, and whichever
// tile had it would need a slot for each of its nonzeros. So those **lodge** with the owners of
// their other positions. See journal/lodging-heavy-lines.md.
#pragma once

#include <vector>

#include "data/sparse/placing/weighted_layout.h"

namespace tessel::sparse {

/// The nonzeros from which on a line is heavy.
double heavy_line(double nonzeros, int tiles);

/// Their positions in rising order, as a sample shows them. None if there are thousands.
/// Collective.
std::vector<std::int64_t> heavy_lines(collectives::Team& team, std::int64_t nonzeros,
                                      const Sampler& sampler);

}  // namespace tessel::sparse
