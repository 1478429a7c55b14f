// The runtime changes a `tunable` at an Iteration, or at the end of an `each`. The code after that
// brings its followers up to date.
#include <algorithm>

#include "compiler/ir/effects.h"
#include "compiler/lower/statements.h"

namespace tessel::lower {

bool StatementLowering::is_tuned(VariableId variable) const {
  const auto is_it = [&](const Parameter& parameter) {
    return parameter.declared.is_tunable && parameter.declared.variable == variable;
  };
  return std::ranges::any_of(builder_.program.parameters, is_it) ||
         std::ranges::count(followers_, variable, &Follower::variable) > 0;
}

bool StatementLowering::reads_tunables(const Expr& formula) const {
  return std::ranges::any_of(source_.parameters, &tree::Parameter::is_tunable) &&
         std::ranges::any_of(EffectAnalysis(builder_.program).of(formula).variables.read,
                             [&](VariableId read) { return is_tuned(read); });
}

std::optional<Expr> StatementLowering::follow(Expr formula) {
  if (!reads_tunables(formula)) return std::nullopt;
  const auto changes_otherwise = [&](VariableId id) {
    return !is_tuned(id) && !builder_.is_constant(builder_.read(id));
  };
  rewrite(formula, [&](Expr& part) {
    if (part.op == Op::variable && changes_otherwise(VariableId(part.id)))
      part = builder_.read(builder_.hold(part));
  });
  const Effects effects = EffectAnalysis(builder_.program).of(formula);
  if (effects.calls_extern || names_array(formula) ||
      std::ranges::any_of(effects.variables.read, changes_otherwise))
    return std::nullopt;
  const VariableId variable = builder_.new_local("", formula.type);
  builder_.declare(variable, formula, /*constant=*/false);
  builder_.program.followers.insert(variable);
  followers_.push_back({variable, std::move(formula)});
  return builder_.read(variable);
}

Expr StatementLowering::range_of(const tree::Stmt& stmt, const tree::Loop& loop) {
  const tree::Loop::Counter& counter = loop.counter.value();
  const bool may_change = marks_of(stmt, loop) || facts_.holds_iterate(stmt);
  Expr range = value(counter.range);
  Expr& ends = range.builtin == Builtin::range_by ? range.operands[0] : range;
  if (may_change && !counter.downward && ends.op == Op::range && reads_tunables(ends.operands[1])) {
    ends.operands[0] = builder_.read(builder_.hold(ends.operands[0]));
    if (&ends != &range) range.operands[1] = builder_.read(builder_.hold(range.operands[1]));
    if (auto follower = follow(range)) return std::move(*follower);
  }
  return builder_.read(builder_.hold(std::move(range)));
}

void StatementLowering::refresh_followers() {
  for (const auto& [variable, formula] : followers_) builder_.assign(variable, formula);
}

}  // namespace tessel::lower
