#include <algorithm>

#include "compiler/ir/effects.h"
#include "compiler/ir/expressions.h"
#include "compiler/loops/loops.h"

namespace tessel::loops {
namespace {

/// One that may fail, takes a shortcut or searches a table may run a second time.
bool runs_once_at_each_index(const ir::Program& program, const Nest& nest) {
  ir::EffectAnalysis analysis(program);
  bool runs_once = nest.limits.empty() && !nest.interior && !nest.short_row && !nest.keyed;
  for_each_instruction(nest, [&](const Instruction& instruction) {
    for (const Expr* value : values_of(instruction))
      runs_once &= !analysis.of(*value).needs_guard() && !analysis.of(*value).has_shortcut;
    if (const auto* load = instruction.as<Load>()) runs_once &= !ir::is_table(load->element);
    if (const auto* accumulate = instruction.as<Accumulate>())
      runs_once &=
          !analysis.of(program.reductions[accumulate->reduction].declaration).needs_guard();
  });
  return runs_once;
}

}  // namespace

void clear_results(const ir::Program& program, const Pipeline& pipeline, Stage& stage) {
  if (stage.nests.size() != 1 || !runs_once_at_each_index(program, stage.nests[0])) return;
  for (plan::Action& action : stage.before) {
    auto& emit = std::get<plan::Emit>(action);
    const Type& type = pipeline.columns[emit.column];
    if (type != Type::real()) continue;
    stage.nests[0].per_index.push_back({WriteColumn{emit.column, ir::zero(type)}});
    emit.is_cleared = true;
  }
}

}  // namespace tessel::loops
