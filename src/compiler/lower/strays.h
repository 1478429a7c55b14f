// A key or a store outside its region, or a condition that fails, is an error even at an index that
// a pattern would skip. So a query serves only if there is none. Otherwise the statement visits
// every index, and meets it.
//
// The search costs nothing if the bounds of the numbers rule it out. Otherwise the indices at fault
// are counted, as quickly as counts.h can. A vast space cannot be visited. There, one that is found
// is an error at once. If counting them would be as slow, the boxes that interval arithmetic cannot
// rule out are visited, if they are few, and a sample is. No quick way can serve every formula
// (journal/bugs/stray_key_at_a_zero_of_a_vast_array.md).
#pragma once

#include "compiler/lower/values.h"

namespace tessel::lower {

/// Emits what finds whether the subscripts are an index of `target` all over the space, wherever
/// `mask` (none, or one bool) holds, and returns that bool.
Expr lower_stays_inside(Builder& builder, const Space& space, const std::vector<Expr>& mask,
                        const std::vector<Expr>& subscripts, const Region& target);

/// Likewise, whether the mask fails nowhere, nor under it the values' conditions and whole factors.
Expr lower_conditions_succeed(Builder& builder, const Space& space, const std::vector<Expr>& mask,
                              const std::vector<Expr>& values);

}  // namespace tessel::lower
