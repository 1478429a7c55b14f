#pragma once

#include "compiler/ir/program.h"

namespace tessel::ir {

/// Whether a `while` runs only until an integer is 0, which each trip divides by a constant, or
/// replaces by a remainder of a division by it. Loops over digits do the first, and Euclid's
/// algorithm the second. Whatever the values, such a loop makes at most about a hundred trips.
bool shrinks_to_zero(const tree::Loop& loop);

}  // namespace tessel::ir
