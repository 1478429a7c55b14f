// The one rule for what could be meant for one field of a group, or for all: it is refused.
//
// In `[i in R] y = ...`, where R has a region for each field, the work is at one field, and `i` is
// *tied* to it. So is a function that is called with `i`, or with an element of a generic group. A
// *total* is a reduction or a `size` that covers all the fields.
//
//   sum[j in R](w(i, j) * x[j])   runs along the field's own region from its own index, so it stays
//                                 within that field. No other reduction over fields may use `i`.
//   x - mean(x)                   has a total in the work at one field. `let` must name it first.
//   mean[k in R](x[k, s])         is a total that leaves out a dimension, as `mean[R, s](x)` is.
//   f(x, i)                       is tied, and may use a group only by naming a field: `x.vp[k]`.
//
// A helper whose parameter has no type has the same totals as the generic function that calls it.
// The library is written for groups as long vectors, so its totals are taken as they stand.
#pragma once

#include "front/check/context.h"

namespace tessel::check {

/// Whether the bracket has a region of each field, as with a generic whose array is a group.
bool names_several_regions(Context& context, const Syntax& written);

/// The tie of an index along the dimension `name`, in a bracket that is of this `field`.
TiePointer tie_along(const Field& field, DimensionName name);
/// Unless `tie` is null, the index is in force until the end of the innermost scope.
void tie_index(Context& context, VariableId index, TiePointer tie);
bool has_tied_index(const Context& context);
/// Whether `written` names a tied index, or a function that has captured one.
bool names_tied_index(const Context& context, const Syntax& written);
/// Throws if a field that is a number would be read at several indices, as in `grow(R, 1)`.
void require_one_element(Context& context, const Group& group, Span use);

/// Null unless the call is made at one field.
TiePointer tie_of_call(const Context& context, const Syntax& call);
/// Throws if the present function is tied, since its formula is about to go by the group's fields.
void refuse_group_in_tied_function(const Context& context, const Group& group);

/// Of a `reduction` that names a tied index, and has been checked for one field as this `fold`.
void require_within_field(const Context& context, const Syntax& reduction, const Syntax* bracket,
                          const Expr& fold, const Domain& domain);
/// Of a total of this `type`, which runs over `domain` for one `field`.
void require_every_dimension(const Context& context, const Syntax& total, const FormulaType& type,
                             std::size_t field, const Domain& domain);
/// Notes that the present formula, and its function, have a total of groups with this shape.
void note_total(Context& context, const Syntax& total, const Shape& shape);
/// Of a formula that has been typed.
void refuse_total_at_one_field(const Context& context, const FormulaType& type);

/// `written` once for each field, as a message shows it: "`f(m.vp)` and `f(m.vs)`".
std::string spell_for_each_field(const Context& context, const Syntax& written, const Shape& shape);

}  // namespace tessel::check
