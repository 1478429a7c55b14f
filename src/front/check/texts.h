// Strings that are made while the program runs, and lists of strings.
#pragma once

#include "front/check/context.h"

namespace tessel::check {

/// Emits the statement that makes a value of a text, and gives that value.
Expr ask(Context& context, TextVerb verb, tree::Text text, const Type& result, Span span);

/// A list, or a small array of strings.
bool holds_strings(const Type& type);
Expr count_of_strings(Context& context, Expr strings);
Expr item_of_strings(Context& context, Expr strings, Expr position);

/// Throws a Mistake for a list. `use` is such as "be compared".
void refuse_list(const Expr& value, std::string_view use);

}  // namespace tessel::check
