// Places: what can be stored to, by an assignment, an `inout` argument or a `read`. A place is a
// `var` or an element of one, under any number of fields and subscripts.
#pragma once

#include <functional>

#include "front/check/context.h"

namespace tessel::check {

/// The name under a place as it is written, or null if `written` is a computed value. Only the text
/// can tell, since `k + 0` and `int(k)` are checked as `k`.
const Syntax* name_of_place(const Context& context, const Syntax& written);

/// Arrays that the checker makes to hold a computed value are constant, so no store to one is lost.
bool is_writable(const Context& context, ArrayId array);
/// Whether a value is a `var`, an element of one, or a part of either.
bool is_changeable(const Context& context, const Expr& value);
void require_writable(const Context& context, ArrayId array, Span span);

/// The whole array that `written` names, which is about to be stored to.
ArrayView check_array_place(Context& context, const Syntax& written);
/// The target of an assignment.
Expr check_place(Context& context, const Syntax& written);

/// Evaluates now those of a place's subscripts that pass `test`.
void hold_subscripts(Context& context, Expr& place, const std::function<bool(const Expr&)>& test);

/// Whether one is evidently the other, or a part of it.
bool overlap(Context& context, const Expr& one, const Expr& other);
/// Whether it might turn out so, as in `swap(v[i], v[j])`.
bool may_overlap(const Expr& one, const Expr& other);

}  // namespace tessel::check
