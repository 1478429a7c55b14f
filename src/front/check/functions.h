// A function's body is checked once for each combination of types that it is called with.
#pragma once

#include "front/check/binding.h"

namespace tessel::check {

/// A function that reads arrays is called `once` with all processes taking part, or `per_element`.
enum class Called { once, per_element };

/// The instance for these arguments. It is unfinished if the call is recursive.
Instantiation& instantiate(Context& context, FunctionName function, const CallBinding& binding,
                           Span use, Called called = Called::once);

void check_return(Context& context, const syntax::Return& statement, Span span);

/// Checks the statements of the current routine, which must return a result if it has one.
tree::Block check_body(Context& context, const syntax::Block& body, Span name);

}  // namespace tessel::check
