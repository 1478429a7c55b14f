#pragma once

#include "front/check/binding.h"

namespace tessel::check {

/// A function that reads arrays for each element needs them as tables, which must be small. If the
/// compiler sees the reads instead, it fetches only what they need. So one whose body is only
/// `let`s and a `return` of a value, and that changes nothing, can be inlined. Gives nothing for
/// any other function.
std::optional<Expr> inline_call(Context& context, const syntax::Function& function,
                                const CallBinding& binding, const Result& result);

/// A call names the elements that its arguments do (tree/sparseness.h), whether what gives its
/// `result` is a call, a formula or a variable.
Expr as_result_of(const Context& context, const CallBinding& binding, Expr result);

}  // namespace tessel::check
