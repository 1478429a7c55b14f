#pragma once

#include "front/check/binding.h"

namespace tessel::check {

/// The declared function that `call` calls, if it is a call of one.
const FunctionName* function_called(const Context& context, const Syntax& call);
CallBinding bind_call(Context& context, FunctionName function, const Syntax& call);

/// Anything written as a call: of a function, a builtin, a type or a reduction.
Entity check_call(Context& context, const Syntax& call);

/// A call whose result, if it has one, is dropped.
void check_call_statement(Context& context, const Syntax& call);

/// A call of arguments that have been checked. Gives its result, if it has one.
std::optional<Entity> call_function(Context& context, FunctionName function, Arguments arguments,
                                    Span span);

Expr call_with_values(Context& context, FunctionName function, std::vector<Expr> values, Span span);

// outside_call.cpp
bool is_outside_call(const Context& context, const Syntax& call);
void check_outside_call(Context& context, const Syntax& call);

/// Checks a function that no call has reached, if its parameters say all that is needed.
void check_unused(Context& context, FunctionName function);

}  // namespace tessel::check
