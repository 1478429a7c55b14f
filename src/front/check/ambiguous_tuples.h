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

// A group whose fields hold tuples has two levels, and `.0` or a pattern could be meant for either.

/// Throws if the group is taken apart by position, though its elements' parts may be meant.
void refuse_transposition(const Context& context, const Group& group, Span use);
/// The same for a value that is to be named, as in `let (nx, ny) = shape(R)`.
void refuse_transposition(const ArrayExpr& whole);
/// Throws if `whole` goes field by field, and its `part` also names one of those fields.
void refuse_part_of_formula(const Context& context, const Syntax& whole, const std::string& part,
                            Span use);
/// Throws if `written`, which has given a value for each field, could also take their tuple.
void refuse_use_of_whole_tuple(const Context& context, const Syntax& written, const Shape& shape);

/// What `check` makes of the expression, which must not have another meaning for arrays of tuples.
Entity check_unambiguous(Context& context, const Syntax& written,
                         Entity (*check)(Context&, const Syntax&));

}  // namespace tessel::check
