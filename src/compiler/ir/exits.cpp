#include "compiler/ir/exits.h"

#include <map>

#include "compiler/ir/expressions.h"

namespace tessel::ir {
namespace {

using Known = std::map<VariableId, std::optional<std::int64_t>>;

/// Follows the statements for as long as their way is known. Nothing if it is known to their end.
std::optional<bool> comes_to_exit(std::span<const Statement> statements, Known& known) {
  const auto value_of = [&](const Expr& expr) {
    return expr.op == Op::variable ? known[VariableId(expr.id)] : constant_of(expr);
  };
  for (const Statement& statement : statements) {
    if (const auto* test = statement.as<If>()) {
      const std::optional<std::int64_t> holds = known[test->condition];
      if (!holds) return false;
      const Block& taken = *holds ? test->then : test->otherwise;
      if (leaves(taken)) return true;
      if (const auto inner = comes_to_exit(taken, known)) return inner;
      continue;
    }
    const auto* scalar = statement.as<Scalar>();
    if (statement.as<Round>() || statement.as<Sweep>()) continue;
    if (!scalar) return false;
    if (const auto* declare = std::get_if<tree::Declare>(&scalar->code.node);
        declare && declare->value)
      known[declare->variable] = value_of(*declare->value);
    if (const auto* assign = std::get_if<tree::Assign>(&scalar->code.node);
        assign && assign->target.op == Op::variable)
      known[VariableId(assign->target.id)] = value_of(assign->value);
  }
  return std::nullopt;
}

}  // namespace

bool leaves(const Block& branch) {
  return !branch.empty() && (branch.back().as<Exit>() || branch.back().as<Return>());
}

bool leads_out(std::span<const Statement> statements, bool holds) {
  Known known{{statements[0].as<If>()->condition, holds}};
  return comes_to_exit(statements, known).value_or(false);
}

}  // namespace tessel::ir
