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

/// The variable or element under any number of fields and subscripts.
const Expr& root_of(const Expr& target);

/// Whether every path through `block` ends in a `return` or a failure.
bool always_returns(const tree::Block& block);

/// Reports each call that writes an array which the callee also knows by another name.
void check_aliasing(Context& context);

}  // namespace tessel::check
