// Constant folding, for the whole numbers that shifts, strides, subscripts and divisors are made
// of.
#pragma once

#include "compiler/ir/program.h"

namespace tessel::ir {

/// Whether it is a literal int or bool, or a tuple of such.
bool is_whole_constant(const Expr& expr);

/// Whether it is a small array of such, or of such arrays.
bool is_constant_table(const Expr& expr);

/// The value in literals alone, if it is small, and is plain arithmetic on those and on
/// Program::constants. The C++ compiler works that out.
std::optional<Expr> in_literals(const Program& program, Expr value);

/// Replaces the outermost operation by its result, if its operands are such constants and it does
/// not fail.
void fold_constants(Expr& expr);

/// Puts a whole constant in place of its name in pure functions and in reductions' steps, and folds
/// them. Then `x % prime` is known not to fail, and needs no guard.
void propagate_constant(tree::Program& source, VariableId name, const Expr& value);

}  // namespace tessel::ir
