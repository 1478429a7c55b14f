// A key or a store outside its region is an error even at an index that a pattern would skip. So a
// query serves only if there is none. Otherwise the statement visits every index, and meets it.
#pragma once

#include "compiler/lower/values.h"

namespace tessel::lower {

/// Emits what finds whether the subscripts are an index of `target` all over the space, wherever
/// `mask` (none, or one bool) holds, and returns that bool. It costs nothing if their bounds show
/// it. Otherwise those outside are counted, as quickly as counts.h can.
///
/// A vast space cannot be visited. There, one that is found is an error at once; and if counting
/// them would be as slow, the bool is true, so that only the nonzeros' subscripts are checked.
Expr lower_stays_inside(Builder& builder, const Space& space, const std::vector<Expr>& mask,
                        const std::vector<Expr>& subscripts, const Region& target);

}  // namespace tessel::lower
