// Removes stores until none is dead, and then the arrays that nothing names.
#include <algorithm>

#include "compiler/ir/affine.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/liveness.h"
#include "compiler/ir/walk.h"
#include "compiler/passes/passes.h"

namespace tessel::passes {
namespace {

using namespace ir;

bool reads(const Task& task, ArrayId array) {
  return std::ranges::any_of(elements_read(task),
                             [&](const Expr* read) { return array_of(*read) == array; });
}

/// Whether each of the sweep's stores to the array covers it. A masked store leaves some old
/// values, which must then be in memory.
bool only_overwrites(const Program& program, const Sweep& sweep, ArrayId array) {
  return std::ranges::all_of(sweep.tasks, [&](const Task& task) {
    const auto* store = std::get_if<Store>(&task.work);
    return !store || array_of(store->target) != array ||
           overwritten_by(program, task, sweep.region);
  });
}

/// Returns whether a task was removed.
bool trim(const Program& program, EffectAnalysis& effects, Sweep& sweep, const ArraySet& live) {
  bool removed = false;
  for (std::size_t i = sweep.tasks.size(); i-- > 0;) {
    auto* store = std::get_if<Store>(&sweep.tasks[i].work);
    if (!store || live.contains(array_of(store->target))) continue;
    const ArrayId array = array_of(store->target);
    const auto later = std::span(sweep.tasks).subspan(i + 1);
    const bool read_later =
        std::ranges::any_of(later, [&](const Task& task) { return reads(task, array); });
    const bool leaves_stage = std::ranges::any_of(later, [&](const Task& task) {
      return task.stage != sweep.tasks[i].stage && reads(task, array);
    });
    if (!read_later && !effects.of(sweep.tasks[i], sweep.region).can_fail) {
      sweep.tasks.erase(sweep.tasks.begin() + i);
      removed = true;
    } else if (read_later && !leaves_stage && only_overwrites(program, sweep, array)) {
      store->kept = false;
    }
  }
  return removed;
}

/// The arrays that a sweep needs in memory.
void add_stored(const Sweep& sweep, ArraySet& needed, const Effects& effects) {
  ArraySet in_registers, loaded;
  for (const Task& task : sweep.tasks) {
    for (const Expr* read : elements_read(task))
      if (!in_registers.contains(array_of(*read))) loaded.insert(array_of(*read));
    if (const auto* store = std::get_if<Store>(&task.work); store && !store->kept)
      in_registers.insert(array_of(store->target));
  }
  for (ArrayId array : effects.arrays.read)
    if (loaded.contains(array) || !in_registers.contains(array)) needed.insert(array);
  if (sweep.anchor) needed.insert(array_of(*sweep.anchor));
}

void drop_unused_arrays(Program& program) {
  EffectAnalysis analysis(program);
  ArraySet needed;
  for_each_statement(program, [&](const Statement& statement) {
    if (statement.as<Declare>() || !blocks_of(statement).empty()) return;
    const Effects effects = analysis.of(statement);
    needed.insert(effects.arrays.written.begin(), effects.arrays.written.end());
    if (const auto* sweep = statement.as<Sweep>()) return add_stored(*sweep, needed, effects);
    needed.insert(effects.arrays.read.begin(), effects.arrays.read.end());
  });
  for_each_block(program, [&](Block& block) {
    std::erase_if(block, [&](const Statement& statement) {
      const auto* declare = statement.as<Declare>();
      return declare && !needed.contains(declare->array);
    });
  });
}

}  // namespace

void drop_dead_stores(Program& program) {
  for (bool changed = true; changed;) {
    changed = false;
    EffectAnalysis effects(program);
    const Liveness liveness(program);
    for_each_block(program, [&](Block& block) {
      for (Statement& statement : block)
        if (auto* sweep = statement.as<Sweep>())
          changed |= trim(program, effects, *sweep, liveness.after(statement));
    });
    for_each_block(program, [](Block& block) {
      std::erase_if(block, [](const Statement& statement) {
        const auto* sweep = statement.as<Sweep>();
        return sweep && sweep->tasks.empty();
      });
    });
  }
  drop_unused_arrays(program);
}

}  // namespace tessel::passes
