#pragma once

#include <span>

#include "arrays/affine.h"
#include "arrays/array.h"
#include "collectives/team.h"

namespace tessel::arrays {

/// Reads the array, border and all, at the index that `indices` gives each position of this
/// worker's `shares` of a sweep, one for each of its tiles, into `targets`. Collective.
///
/// It goes element by element, so it is for strides so long that a box around the indices would be
/// nearly all waste. An index that has no value gives zeros.
void pick(collectives::Team& team, const Array& array, const Affine& indices,
          std::span<const Box> shares, std::span<const Patch> targets);

}  // namespace tessel::arrays
