// A declaration that leaves some of its parameters open is rewritten, for each kind of arguments,
// into one that a user could have written. All else then treats it like any other function.
//
//   fn(x, k)  given an array and a number, is  fn<R, T, U>(x: [R] T, k: U)
#pragma once

#include "front/check/binding.h"

namespace tessel::check {

/// Gives `function` itself if it needs no rewriting. Makes `arguments` those of the result.
FunctionName specialise(Context& context, FunctionName function, Arguments& arguments);

}  // namespace tessel::check
