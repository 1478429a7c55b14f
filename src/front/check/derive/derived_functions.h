// `adjoint(f)` and `with_gradient(f)`. Each gives a function that has captured f, as if written:
//
//   fn(y) { var x: X; derive f; return x }                  X is the type of f's parameter
//   fn(x: X, inout gradient) -> f64 { var value: f64; derive f; return value }
//
// So it is passed, specialised and called like any other, and f is derived for each instance.
#pragma once

#include "front/check/context.h"

namespace tessel::check {

/// Whether it is a call of one of the two builtins.
bool is_derived_function(const Context& context, const Syntax& written);
FunctionName check_derived_function(Context& context, const Syntax& written);

/// Whether it is the statement `derive f` of such a function, which no program can spell.
bool is_derivation(const Syntax& call);
void check_derivation(Context& context, const Syntax& call);

}  // namespace tessel::check
