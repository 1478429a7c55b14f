#pragma once

#include "front/check/context.h"

namespace tessel::check {

/// Anything written as a call: of a function, a builtin, a type or a reduction.
Entity check_call(Context& context, const Syntax& call);

/// A call whose result, if it has one, is dropped.
void check_call_statement(Context& context, const Syntax& call);

/// Checks a function that no call has reached, if its parameters say all that is needed.
void check_unused(Context& context, FunctionName function);

}  // namespace tessel::check
