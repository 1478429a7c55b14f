// A zero stays zero when it is divided, unless the divisor is zero or NaN. So a quotient of a
// sparse array can be listed once its divisors have been looked at, which is cheap if they follow
// fewer indices than the statement, as when rows are scaled.
#pragma once

#include "compiler/lower/builder.h"

namespace tessel::lower {

/// Whether the divisor can be looked at for every index of the space, with no risk of an error.
bool can_test(const Builder& builder, const Expr& divisor, const Space& space);

/// Emits what finds whether no divisor is zero or NaN anywhere in the space, and returns that bool.
/// Divisors that follow an index cost a pass over those dimensions, and share one round.
Expr lower_divisor_test(Builder& builder, const std::vector<Expr>& divisors, const Space& space);

}  // namespace tessel::lower
