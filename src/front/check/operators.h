// Operators on values.
#pragma once

#include "front/check/context.h"

namespace tessel::check {

Expr apply_unary(Context& context, Operator op, Expr operand, Span span);

/// Arithmetic, comparisons and operations on bits: those that evaluate both operands.
Expr apply_binary(Context& context, Operator op, Expr left, Expr right, Span span);

/// `and`, `or` and `if ... then ... else`, which evaluate only what they need.
Expr check_logical(Context& context, const Syntax& operation);
Expr check_conditional(Context& context, const Syntax& conditional);

}  // namespace tessel::check
