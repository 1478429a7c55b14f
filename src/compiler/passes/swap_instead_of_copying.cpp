// Replaces a sweep that only copies a dying array by a Swap, or by nothing.
#include <algorithm>

#include "compiler/ir/affine.h"
#include "compiler/ir/effects.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/liveness.h"
#include "compiler/ir/walk.h"
#include "compiler/passes/passes.h"

namespace tessel::passes {

using namespace ir;

namespace {

const Lines* lines_of(const Statement& statement) {
  const Sweep* sweep = statement.as<Sweep>();
  return sweep ? std::get_if<Lines>(&sweep->tasks[0].work) : nullptr;
}

/// The versions of a statement share its reduction, and so its target.
bool has_several_versions(const Program& program, ReductionId reduction) {
  int versions = 0;
  for_each_statement(program, [&](const Statement& statement) {
    versions += lines_of(statement) && lines_of(statement)->reduction == reduction;
  });
  return versions > 1;
}

/// If what comes just before the swap reduces along lines into the dying array, and does not touch
/// the other, has it put its results straight there.
bool retarget(Program& program, std::span<const Statement> before, const Swap& swap) {
  if (!before.empty() && before.back().as<Deliver>()) before = before.first(before.size() - 1);
  const Lines* lines = before.empty() ? nullptr : lines_of(before.back());
  if (!lines || program.reductions[lines->reduction].target != swap.second ||
      has_several_versions(program, lines->reduction) ||
      EffectAnalysis(program).of(before.back()).arrays.has(swap.first))
    return false;
  program.reductions[lines->reduction].target = swap.first;
  return true;
}

/// Each version of a keyed reduction fills an array of its own, and ends by handing that over. If
/// it fills the common one instead, its round can leave the branch (branch_rounds.h).
void deliver_to_common_result(Program& program, Block& version) {
  const Swap* const swap = version.empty() ? nullptr : version.back().as<Swap>();
  if (!swap || !program.arrays[swap->first].info.is_temporary) return;
  const auto declaration = std::ranges::find_if(version, [&](const Statement& statement) {
    return statement.as<Declare>() && statement.as<Declare>()->array == swap->second;
  });
  if (declaration == version.end()) return;
  const Statement work{Scope{.body = {declaration + 1, version.end() - 1}}};
  const Effects effects = EffectAnalysis(program).of(work);
  if (effects.arrays.has(swap->first)) return;

  std::vector<Reduction*> filling;
  for (const ReductionId id : effects.states.written)
    if (Reduction& use = program.reductions[id];
        use.form == Reduction::Form::keyed && use.target == swap->second)
      filling.push_back(&use);
  for (Reduction* use : filling) use->target = swap->first;
  if (!filling.empty() && !EffectAnalysis(program).of(work).arrays.has(swap->second))
    return version.pop_back();
  for (Reduction* use : filling) use->target = swap->second;
}

}  // namespace

void swap_instead_of_copying(Program& program) {
  const Liveness liveness(program);
  for_each_block(program, [&](Block& block) {
    for (Statement& statement : block) {
      const auto* sweep = statement.as<Sweep>();
      const auto target =
          sweep ? overwritten_by(program, sweep->tasks[0], sweep->region) : std::nullopt;
      if (!target) continue;
      const Expr& value = std::get<Store>(sweep->tasks[0].work).value;
      if (value.op != Op::element || !is_aligned(program, value, sweep->region)) continue;
      const ArrayId source = array_of(value);
      if (source != *target && program.arrays[source].is_swappable() &&
          program.arrays[*target].is_swappable() && !liveness.after(statement).contains(source))
        statement.node = Swap{*target, source};
    }
  });
  for_each_block(program, [&](Block& block) {
    for (std::size_t i = block.size(); i-- > 0;)
      if (const auto* swap = block[i].as<Swap>();
          swap && retarget(program, std::span(block).first(i), *swap))
        block.erase(block.begin() + i);
    for (Statement& statement : block)
      if (auto* choice = statement.as<If>(); choice && choice->asks == If::Asks::if_listable)
        for (Block* version : blocks_of(statement)) deliver_to_common_result(program, *version);
  });
}

}  // namespace tessel::passes
