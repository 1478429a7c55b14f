#include "compiler/ir/liveness.h"

#include <ranges>

#include "compiler/ir/affine.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/walk.h"

namespace tessel::ir {

std::optional<ArrayId> overwritten_by(const Program& program, const Task& task,
                                      const Region& region) {
  const auto* store = std::get_if<Store>(&task.work);
  if (!store || task.mask || task.when || !is_aligned(program, store->target, region))
    return std::nullopt;
  return array_of(store->target);
}

Liveness::Liveness(const Program& program) : program_(program), effects_(program) {
  for (ProcedureId id : program.procedures.ids()) {
    const Procedure& procedure = program.procedures[id];
    at_return_.clear();
    if (id != kMain) {
      // Any other procedure may be waiting for this one. A call stacks only the callee's names, so
      // a waiting caller's arrays are still under their own.
      for (ProcedureId caller : program.procedures.ids()) {
        const std::vector<ArrayId>& arrays = program.procedures[caller].arrays;
        if (caller != id) at_return_.insert(arrays.begin(), arrays.end());
      }
      at_return_.insert(procedure.parameters.begin(), procedure.parameters.end());
      std::erase_if(at_return_, [&](ArrayId array) { return program.arrays[array].product; });
    }
    before(procedure.body, {});
  }
}

ArraySet Liveness::before(const Block& block, ArraySet live) {
  for (const Statement& statement : block | std::views::reverse) {
    after_[&statement] = live;
    live = before(statement, std::move(live));
  }
  return live;
}

ArraySet Liveness::before(const Statement& statement, ArraySet live) {
  if (const auto* branch = statement.as<If>()) {
    ArraySet either = before(branch->then, live);
    either.merge(before(branch->otherwise, live));
    return either;
  }
  if (const auto* loop = statement.as<Repeat>()) {
    // The set only grows. Starting afresh would double the walks for each loop around this one.
    for (ArraySet& head = at_head_[&statement];;) {
      ArraySet next = before(loop->body, head);
      if (next == head) return head;
      head = std::move(next);
    }
  }
  if (const auto* scope = statement.as<Scope>())
    return before(scope->body, at_exit_[scope->label] = live);
  if (const auto* bands = statement.as<Bands>()) return before(bands->body, std::move(live));
  if (const auto* exit = statement.as<Exit>()) return at_exit_.at(exit->label);
  if (const auto* sweep = statement.as<Sweep>()) {
    for (const Task& task : sweep->tasks | std::views::reverse) {
      if (const auto array = overwritten_by(program_, task, sweep->region)) live.erase(*array);
      if (const auto* group = std::get_if<Group>(&task.work))
        live.erase(program_.reductions[group->reduction].target);
      if (const auto* lines = std::get_if<Lines>(&task.work))
        live.erase(program_.reductions[lines->reduction].target);
      live.merge(effects_.of(task, sweep->region).arrays.read);
    }
    return live;
  }
  if (const auto* swap = statement.as<Swap>()) {
    const bool first = live.erase(swap->first), second = live.erase(swap->second);
    if (first) live.insert(swap->second);
    if (second) live.insert(swap->first);
    return live;
  }

  if (statement.as<Return>()) live = at_return_;
  Effects effects = effects_.of(statement);
  // Of the statements that are left, only a scatter keeps some of what it writes over.
  if (!statement.as<Scatter>())
    for (ArrayId array : effects.arrays.written) live.erase(array);
  live.merge(effects.arrays.read);
  return live;
}

}  // namespace tessel::ir
