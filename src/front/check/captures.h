// Functions that see their surroundings, by lambda lifting.
//
// No function outlives the braces that declare it, and an argument that is a function is known when
// the program is checked. So the variables and arrays that it captures become hidden parameters,
// of it and of each instance that it is passed through. They come before the written ones. An array
// goes by reference, and a variable that the function may store to is `inout`.
#pragma once

#include "front/check/binding.h"

namespace tessel::check {

/// `function`, as declared where `context` has got to.
FunctionName enclose(const Context& context, const syntax::Function& function);

/// The names around the function's parameters.
Names names_around(const FunctionName& function);

/// Whether it may store to a value that it has captured.
bool stores_to_captured_value(const FunctionName& function);

/// Adds to `binding` what `callee` and the functions among its arguments have captured.
void bind_captures(Context& context, const Captures& callee, CallBinding& binding, Span use);

/// Inside an instance, which has a parameter in `received` for each of `binding.captured`: makes
/// `callee` and the functions among the arguments see those.
void receive_captures(Context& context, Captures& callee, CallBinding& binding,
                      const std::vector<Entity>& received);

/// Lets an array that has been received stand for the captured one: it has the same region, in
/// terms that the instance can evaluate.
void keep_region(Context& context, ArrayId received, ArrayId captured);

}  // namespace tessel::check
