// An open loop is one whose number of trips is not known when compiling.
#pragma once

#include "compiler/ir/program.h"

namespace tessel::ir {

/// A function's body, around its only open loop. That is left only by its own test and by exits.
struct OpenLoop {
  tree::Block before;
  tree::Loop loop;
  tree::Block after;
  std::vector<VariableId> variables;  // The parameters, and those declared before the loop.
};
std::optional<OpenLoop> single_open_loop(const tree::Function& function);

/// The statement, if it is `if c { ...; break }` or `if c { ...; return x }`.
const tree::If* as_exit(const tree::Stmt& stmt);

/// Whether this is a call of such a function, which works on a few numbers, cannot fail, and whose
/// trips need no guard.
bool can_loop_in_lanes(const Program& program, const Expr& call);

}  // namespace tessel::ir
