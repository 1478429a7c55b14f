// Pure functions that the checker makes itself, and the tables through which any pure function
// reads arrays.
#pragma once

#include "front/check/context.h"

namespace tessel::check {

/// The operand that hands `array` to a call.
Expr table_of(const Context& context, ArrayId array, Span span);

/// Adds to the function's tables each array that its body names.
void add_tables(tree::Function& function);

/// A call of a pure function. `arrays` are its first tables; the rest are the arrays themselves.
Expr call_pure(const Context& context, tree::FunctionId function, Type result,
               std::vector<Expr> values, std::span<const ArrayId> arrays, Span span);

/// Moves code into a function: each variable that it reads from outside becomes a parameter.
struct Closure {
  void pass(VariableId parameter, Expr argument);
  /// To a new parameter, of which it gives a read.
  Expr pass(Expr argument);
  Expr adopt(Expr expr);
  /// Leaves alone the variables that `block` declares, and those that were passed.
  void adopt(tree::Block& block);
  Expr call(std::string name, Type result, tree::Block body, Span span);

  Context& context;
  std::map<VariableId, VariableId> renamed;
  std::vector<VariableId> parameters;
  std::vector<Expr> arguments;
};

}  // namespace tessel::check
