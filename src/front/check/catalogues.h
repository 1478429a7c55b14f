// Names and times (base/types/catalogue_types.h), and sorting a distributed array. What the former
// mean is written in stdlib/catalogues.tsl; this chooses the function there by the operands' types.
#pragma once

#include "base/types/catalogue_types.h"
#include "front/check/context.h"

namespace tessel::check {

/// The builtin name of the type that `string` stands for inside an array or a tuple.
constexpr std::string_view kShortString = "short string";

/// `value` as a name, a time or a string, if it is text of another of those types.
std::optional<Expr> convert_text(Context& context, const Expr& value, const Type& to);
/// The same for `utc(x)`, `f64(t)` and the like, which also take times to numbers and back.
std::optional<Expr> convert_cell(Context& context, const Expr& value, const Type& to);

/// One of the operands is a name or a time.
Expr apply_to_cells(Context& context, Operator op, Expr left, Expr right, Span span);
/// `min`, `max` or `is_nan` of times.
Expr apply_to_times(Context& context, Builtin function, std::vector<Expr> times, Span span);

/// The result, if this call of the library's `sort` or `argsort` is given a distributed array.
std::optional<Entity> check_whole_sort(Context& context, const FunctionName& callee,
                                       const Syntax& call);

}  // namespace tessel::check
