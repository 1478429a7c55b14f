#pragma once

#include <functional>
#include <span>

#include "comm/collectives/team.h"
#include "data/dense/array.h"

namespace tessel::dense {

/// Fills `boxes` of the `targets`, one for each of this worker's tiles, with what the array has at
/// the index of each cell, border and all. Collective.
///
/// It goes element by element, so it is for strides so long that a box around the indices would be
/// nearly all waste. An index that has no value gives zeros.
void pick(collectives::Team& team, const Array& array,
          const std::function<Point(const Point&)>& index_of, std::span<const Box> boxes,
          std::span<const Patch> targets);

}  // namespace tessel::dense
