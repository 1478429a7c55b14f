#include "compiler/ir/moved_stores.h"

#include "base/overloaded.h"
#include "compiler/ir/walk.h"

namespace tessel::ir {

void MovedStores::Census::add(const Effects& effects) {
  for (const VariableId id : effects.variables.written) ++all[id];
  for (const ArrayId id : effects.arrays.written) ++all[id];
}

void MovedStores::Census::add(EffectAnalysis& analysis, const Block& block) {
  for (const Statement& statement : block) {
    for (const Block* inner : blocks_of(statement)) add(analysis, *inner);
    if (const auto* loop = statement.as<Repeat>(); loop && loop->offer) {
      before[loop->offer->scope] = all;
    } else if (const auto* sweep = statement.as<Sweep>()) {
      for (const Task& task : sweep->tasks) add(analysis.of(task, sweep->region));
    } else if (blocks_of(statement).empty()) {
      add(analysis.of(statement));
    }
  }
}

void MovedStores::observe(const Program& program) {
  EffectAnalysis analysis(program);
  Census now;
  for (const Procedure& procedure : program.procedures) now.add(analysis, procedure.body);
  for (auto& [scope, before] : now.before) {
    Effects& moved = moved_[scope];
    for (const auto& [stored, count] : now.all) {
      const int more_before = before[stored] - last_.before[scope][stored];
      const int more_after = count - last_.all[stored] - more_before;
      if (more_before * more_after >= 0) continue;
      match(
          stored, [&](VariableId id) { moved.variables.written.insert(id); },
          [&](ArrayId id) { moved.arrays.written.insert(id); });
    }
  }
  last_ = std::move(now);
}

Effects MovedStores::at(ScopeId scope) const {
  return moved_.contains(scope) ? moved_.at(scope) : Effects();
}

bool stores(const Effects& effects, const Named& named) {
  if (named.variable) return effects.variables.written.contains(*named.variable);
  return std::ranges::any_of(named.components, [&](const plan::Component& component) {
    return effects.arrays.written.contains(component.array);
  });
}

}  // namespace tessel::ir
