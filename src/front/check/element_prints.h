// `print` in code that runs for each element. No kernel prints, since the compiler may run one in
// any order, or twice. Each function that prints gets a **twin**, which gives its lines as a value.
// A reduction joins those in index order, before the statement that makes the calls.
#pragma once

#include "front/check/context.h"

namespace tessel::check {

/// Emits a line for each index of the innermost domain.
void print_at_each_index(Context& context, tree::Text text, Span span);

/// Whether it calls a function that prints. Each copy of such a formula would show the lines again.
bool may_print(const Context& context, const Expr& expr);

/// The same value, from copies of those functions that print nothing.
Expr silenced(Context& context, Expr expr);

/// Leaves no Print in a pure function. Expects the whole program.
void gather_printed_lines(Context& context);

}  // namespace tessel::check
