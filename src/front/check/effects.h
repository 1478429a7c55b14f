// What checked code does besides compute a value.
#pragma once

#include "front/check/context.h"

namespace tessel::check {

struct Effect {
  Span span;
  std::string doing;  // "prints", "uses a distributed array", ...
};

/// The first thing that keeps `block` from running once for each element.
/// It may assign to variables from `first_own` on, and read arrays if it is the body of a routine
/// that runs `per_element`.
std::optional<Effect> find_effect(const Context& context, const tree::Block& block,
                                  VariableId first_own, bool per_element = false);

inline bool is_distributed(const Expr& expr) {
  return expr.op == Op::element || expr.op == Op::reduce || expr.op == Op::region_of;
}

void add_arrays_read(const Expr& expr, std::set<ArrayId>& arrays);

/// The arrays and variables that some code may change, itself or through its calls.
struct Changes {
  /// Whether `expr` may have another value after that code than before it.
  bool affect(const Expr& expr) const;
  /// Notes a store to a variable, an element, or a part of either.
  void add(const Expr& target);

  std::set<ArrayId> arrays;
  std::set<VariableId> variables;
  bool may_be_more = false;  // It calls a function that is still being checked.
};
/// Leaves out what the statements declare themselves.
Changes changes_of(const Context& context, std::span<const tree::Stmt> statements);

/// The variable or element under any number of fields and subscripts.
const Expr& root_of(const Expr& target);

/// Whether a loop with this body has a `break`.
bool breaks(const tree::Block& body);

/// Whether every path through `block` ends in a `return` or a failure.
bool always_returns(const tree::Block& block);

/// Reports each call that writes an array which the callee also knows by another name.
void check_aliasing(Context& context);

}  // namespace tessel::check
