// Without a written type, `(a, b)` over regions that were declared apart is checked as two arrays.
// But if the regions turn out equal, it could as well be one array of pairs. Most uses mean the
// same either way. Those that do not, such as `sum`, are refused here.
#pragma once

#include "front/check/groups.h"

namespace tessel::check {

/// Stops the program at `use` if the group could be one array of tuples.
void require_separate_arrays(Context& context, const Group& group, Span use);

/// The same if `field` would be stretched in that array, as a number or a narrower array would.
void require_unstretched(Context& context, const Group& group, const ArrayExpr& field, Span use);

/// The same if `check` finds no mistake in the use when each such group is one array.
void require_one_meaning(Context& context, const Group& group, Span use,
                         const std::function<void()>& check);

/// What `check` makes of the expression, which must not have another meaning for arrays of tuples.
Entity check_unambiguous(Context& context, const Syntax& written,
                         Entity (*check)(Context&, const Syntax&));

}  // namespace tessel::check
