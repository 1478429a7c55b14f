// Two passes that spare a loop its temporaries: `overwrite_dying_arrays` and `keep_spare_arrays`.
#include <algorithm>

#include "compiler/ir/affine.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/liveness.h"
#include "compiler/ir/walk.h"
#include "compiler/passes/loop_over_bands.h"
#include "compiler/passes/passes.h"

namespace tessel::passes {
namespace {

using namespace ir;

/// Whether the sweep names the array only at its own index, and in tasks `first` to `last`.
bool is_named_only_in_place(const Program& program, const Sweep& sweep, ArrayId array,
                            std::size_t first, std::size_t last) {
  for (std::size_t i = 0; i < sweep.tasks.size(); ++i) {
    auto named = elements_read(sweep.tasks[i]);
    if (target_of(sweep.tasks[i])) named.push_back(target_of(sweep.tasks[i]));
    for (const Expr* element : named)
      if (array_of(*element) == array && (i < first || i > last || is_table(*element) ||
                                          !is_aligned(program, *element, sweep.region)))
        return false;
  }
  return program.arrays[array].is_swappable();
}

/// An array that task `i` is the last to read, and whose storage could take that task's result.
std::optional<ArrayId> dying_input(const Program& program, const Sweep& sweep, std::size_t i,
                                   const ArraySet& spoken_for) {
  const Task& task = sweep.tasks[i];
  const auto target = overwritten_by(program, task, sweep.region);
  const auto stage = std::ranges::equal_range(sweep.tasks, task.stage, {}, &Task::stage);
  const std::size_t first = stage.begin() - sweep.tasks.begin();
  const auto reads = elements_read(task);
  if (!target || !std::get<Store>(task.work).kept || skew_of(sweep, task).on_ghosts ||
      !is_named_only_in_place(program, sweep, *target, i, first + stage.size() - 1) ||
      std::ranges::count(reads, target->value, &Expr::id))
    return std::nullopt;
  for (const Expr* read : reads)
    if (!spoken_for.contains(array_of(*read)) && read->type == target_of(task)->type &&
        is_named_only_in_place(program, sweep, array_of(*read), first, i))
      return array_of(*read);
  return std::nullopt;
}

/// Returns the swaps that must follow the sweep.
Block overwrite_inputs(const Program& program, Statement& statement, ArraySet spoken_for) {
  Sweep& sweep = *statement.as<Sweep>();
  for (const Task& task : sweep.tasks) {
    if (target_of(task)) spoken_for.insert(array_of(*target_of(task)));
    // A product reads some arrays by their names, which no task shows.
    for (ArrayId array : EffectAnalysis(program).of(task, sweep.region).arrays.read)
      if (!std::ranges::count(elements_read(task), array.value, &Expr::id)) return {};
  }
  Block swaps;
  for (std::size_t i = 0; i < sweep.tasks.size(); ++i) {
    const auto input = dying_input(program, sweep, i, spoken_for);
    if (!input) continue;
    spoken_for.insert(*input);
    const ArrayId target = array_of(*target_of(sweep.tasks[i]));
    const auto rename = [&](Expr& part) {
      if (part.op == Op::element && array_of(part) == target) part.id = input->value;
    };
    for (Task& task : std::span(sweep.tasks).subspan(i)) {
      if (auto* store = std::get_if<Store>(&task.work)) rename(store->target);
      for (Expr* value : values_of(task)) rewrite(*value, rename);
    }
    swaps.push_back({Swap{target, *input}, statement.span});
  }
  return swaps;
}

bool can_outlive_trip(const Program& program, const Liveness& liveness, const Statement& loop,
                      const Statement& declaration) {
  EffectAnalysis analysis(program);
  const ArrayId array = declaration.as<Declare>()->array;
  bool is_swapped = false, renames = false;
  walk(loop.as<Repeat>()->body, [&](const Statement& inner) {
    const auto* swap = inner.as<Swap>();
    is_swapped |= swap && (swap->first == array || swap->second == array);
    renames |= inner.as<Call>() || inner.as<Alias>() || inner.as<Return>();
  });
  return is_swapped && !renames && program.arrays[array].is_swappable() &&
         !liveness.after(declaration).contains(array) &&
         !conflict({.variables = analysis.of(declaration).variables},
                   {.variables = analysis.of(loop).variables});
}

void move_before_loops(Program& program, const std::function<bool(const Statement&)>& moves) {
  for_each_block(program, [&](Block& block) {
    for (Statement& statement : std::exchange(block, {})) {
      if (auto* loop = statement.as<Repeat>())
        for (Statement& inner : std::exchange(loop->body, {}))
          (moves(inner) ? block : loop->body).push_back(std::move(inner));
      block.push_back(std::move(statement));
    }
  });
}

}  // namespace

void overwrite_dying_arrays(Program& program) {
  const Liveness liveness(program);
  EffectAnalysis effects(program);
  std::map<const Statement*, Block> swaps;
  // There a dying array shrinks to a band, which is better still.
  const std::set<const Statement*> in_bands = sweeps_in_bands(program);
  for_each_block(program, [&](Block& block) {
    for (Statement& statement : block)
      if (statement.as<Sweep>() && !in_bands.contains(&statement) &&
          !effects.of(statement).can_fail)
        swaps[&statement] = overwrite_inputs(program, statement, liveness.after(statement));
  });
  for_each_block(program, [&](Block& block) {
    Block longer;
    for (Statement& statement : block) {
      longer.push_back(std::move(statement));
      if (auto found = swaps.extract(&statement))
        std::ranges::move(found.mapped(), std::back_inserter(longer));
    }
    block = std::move(longer);
  });
}

void keep_spare_arrays(Program& program) {
  std::set<VariableId> constants;
  for (const auto& [id, value] : definitions(program))
    if (real_constant(value)) constants.insert(id);
  move_before_loops(program, [&](const Statement& statement) {  // Such as a border's value.
    const auto* scalar = statement.as<Scalar>();
    const auto* declare = scalar ? std::get_if<tree::Declare>(&scalar->code.node) : nullptr;
    return declare && constants.contains(declare->variable);
  });

  const Liveness liveness(program);
  ArraySet spares;
  for_each_statement(program, [&](const Statement& loop) {
    if (!loop.as<Repeat>()) return;
    for (const Statement& inner : loop.as<Repeat>()->body)
      if (inner.as<Declare>() && can_outlive_trip(program, liveness, loop, inner))
        spares.insert(inner.as<Declare>()->array);
  });
  move_before_loops(program, [&](const Statement& statement) {
    return statement.as<Declare>() && spares.erase(statement.as<Declare>()->array);
  });
}

}  // namespace tessel::passes
