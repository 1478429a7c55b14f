#include "compiler/ir/intact_arrays.h"

#include "compiler/ir/walk.h"

namespace tessel::ir {

void IntactArrays::observe(const Program& program) {
  moved_.observe(program);
  const Liveness liveness(program);
  EffectAnalysis effects(program);
  const auto keep_only = [&](ScopeId scope, const ArraySet& live) {
    std::erase_if(intact_.try_emplace(scope, live).first->second,
                  [&](ArrayId array) { return !live.contains(array); });
  };
  for_each_statement(program, [&](const Statement& statement) {
    if (const auto* iteration = statement.as<Iteration>())
      keep_only(iteration->scope, liveness.after(statement));
    if (const auto* loop = statement.as<Repeat>(); loop && loop->offer && !loop->body.empty())
      keep_only(loop->offer->scope, liveness.after(loop->body.back()));
    if (const auto* call = statement.as<Call>()) {
      ArraySet live = liveness.after(statement);
      live.merge(effects.of(statement).arrays.read);
      keep_only(call->scope, live);
    }
  });
}

}  // namespace tessel::ir
