// `table[i, 0..32]` and `v[1..3]`: subscripts that are ranges give a small array.
#pragma once

#include "front/check/context.h"

namespace tessel::check {

/// `whole` is a distributed array or a small one. Each subscript is an int or a range, and some
/// are ranges. The result has a dimension for each of those, and counts from 0.
Expr slice_of(Context& context, const Entity& whole, std::vector<Expr> subscripts, Span span);

}  // namespace tessel::check
