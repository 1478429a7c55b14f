// Pieces of a reduction whose states combine to the same bits in any order and grouping, such as
// counts. They need not follow the fixed tree, so each element is combined once, where it ends.
#pragma once

#include <span>

#include "data/reductions/bins.h"
#include "data/reductions/operation.h"

namespace tessel::reductions {

/// Combines pieces of one bin into `states`, which has one for each of its keys.
void combine_exact(const Operation& operation, std::span<const Piece> pieces, char* states);

/// Makes one piece of several for one bin, with a state for each key that any of them has.
Piece merge_exact(const Operation& operation, std::span<const Piece> pieces, Arena& arena);

}  // namespace tessel::reductions
