// The bounds in a mask, as in  [i, j where j == low[p[i]]] A = 1.  A sweep's support
// (plan/support.h) knows the extremes only of dense operands at affine subscripts. So a bound that
// is gathered, or read from a sparse array, is first stored for each row.
//
// That is done outside the read's guard, so under one it never fails: a row where the read would
// fail is only marked. The sweep makes the read's checks for such rows, in the read's own place.
#pragma once

#include "compiler/lower/builder.h"

namespace tessel::lower {

/// Gives such sweeps a second version, for when rows are long. It precedes `lower_computed_reads`.
void store_row_bounds(Builder& builder, Block& block);

}  // namespace tessel::lower
