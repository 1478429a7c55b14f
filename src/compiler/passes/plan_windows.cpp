// Says which arrays a sweep need not store whole, or not at once: see `replayed`, `fleeting` and
// `may_be_put_off` in plan/sweep.h.
#include <algorithm>

#include "compiler/ir/affine.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/large_tables.h"
#include "compiler/ir/liveness.h"
#include "compiler/ir/walk.h"
#include "compiler/passes/passes.h"

namespace tessel::passes {
namespace {

using namespace ir;

/// The array that the task stores in memory, if any.
std::optional<ArrayId> kept_by(const Task& task) {
  const auto* store = std::get_if<Store>(&task.work);
  return store != nullptr && store->kept ? std::optional(array_of(store->target)) : std::nullopt;
}

class Planner {
 public:
  Planner(const Program& program, Sweep& sweep)
      : program_(program), sweep_(sweep), analysis_(program) {}

  bool has_layers() const {
    const int rank = sweep_.region.rank();
    return (rank == 2 || rank == 3) && is_plain();
  }

  /// `rest` has the effects of what surely runs beside it in its loop.
  bool may_be_put_off(const Effects& rest) {
    const auto stays_here = [&](const Expr* element) {
      const Array& array = program_.arrays[array_of(*element)];
      return is_unshifted(*element) && array.is_swappable() && !array.may_be_sparse &&
             !array.info.has_near_shifts() && array.far_shifts.empty() &&
             !rest.arrays.written.contains(array_of(*element));
    };
    const auto only_stores = [&](const Task& task) {
      const auto* store = std::get_if<Store>(&task.work);
      const Effects effects = of_kernel(task);
      return store != nullptr && stays_here(&store->target) &&
             !rest.arrays.has(array_of(store->target)) &&
             std::ranges::all_of(elements_read(task), stays_here) && !effects.can_fail &&
             !effects.may_do_harm();
    };
    return is_plain() && sweep_.fleeting.empty() &&
           std::ranges::count(sweep_.skews, plan::Skew{}) == std::ssize(sweep_.skews) &&
           std::ranges::all_of(sweep_.tasks, only_stores);
  }

  void find_fleeting(const ArraySet& live) {
    ArraySet named;
    for (const Task& task : sweep_.tasks) {
      for (const Expr* read : elements_read(task)) named.insert(array_of(*read));
      const std::optional<ArrayId> array = kept_by(task);
      if (array && named.insert(*array).second && !live.contains(*array) && !task.mask &&
          suits_window(*array))
        sweep_.fleeting.insert(*array);
    }
  }

  /// `rest` has the effects of what surely runs beside it in its loop, and `loop` those of all.
  void find_replayed(const Effects& rest, const Effects& loop) {
    ArraySet stored, deferred;
    Effects stores;
    for (const Task& task : sweep_.tasks) {
      if (const auto array = kept_by(task)) (task.when ? deferred : stored).insert(*array);
      // Whether a table is searched, which rules out a slide, may change from trip to trip.
      const auto is_searched = [&](const Expr* read) { return may_be_searched(program_, *read); };
      if (of_kernel(task).can_fail || std::ranges::any_of(elements_read(task), is_searched)) return;
      if (task.when || !target_of(task)) continue;
      if (!can_repeat(task, loop)) return;
      stores.merge(analysis_.of(task, sweep_.region));
    }
    const auto can_lag = [&](ArrayId array) {
      return suits_window(array) && !rest.arrays.has(array);
    };
    const auto changes = [&](ArrayId input) {
      return deferred.contains(input) ||
             (rest.arrays.written.contains(input) && !program_.arrays[input].product);
    };
    const auto carries = [&](ArrayId array) {
      return stores.arrays.read.contains(array) && !sweep_.fleeting.contains(array);
    };
    if (std::ranges::any_of(stored, carries) && std::ranges::all_of(stored, can_lag) &&
        std::ranges::none_of(stores.arrays.read, changes))
      sweep_.replayed = stored;
  }

 private:
  bool is_plain() const {
    return sweep_.sharing == Sharing::by_layout &&
           std::ranges::all_of(sweep_.region.axes, &Axis::unit_stride) &&
           std::ranges::none_of(sweep_.tasks, runs_alone);
  }

  /// One stage stores it, at its own index, and all reads are at short constant shifts.
  bool suits_window(ArrayId id) const {
    const Array& array = program_.arrays[id];
    if (!array.is_swappable() || array.may_be_sparse || !array.far_shifts.empty()) return false;
    std::set<std::uint32_t> stages;
    for (const Task& task : sweep_.tasks) {
      if (const Expr* target = target_of(task); target && array_of(*target) == id) {
        if (task.when ||
            !(task.mask ? is_aligned(program_, *target, sweep_.region) : is_unshifted(*target)))
          return false;
        stages.insert(task.stage);
      }
    }
    return stages.size() == 1 && std::ranges::all_of(sweep_.tasks, [&](const Task& task) {
             return std::ranges::all_of(elements_read(task), [&](const Expr* read) {
               return array_of(*read) != id ||
                      (stages.contains(task.stage) ? is_unshifted(*read) : is_near(*read));
             });
           });
  }

  /// The array may be larger than the sweep's region.
  bool is_unshifted(const Expr& element) const {
    const int rank = sweep_.region.rank();
    return !is_table(element) &&
           shift_of(program_, element, rank) == std::vector<std::int64_t>(rank) &&
           std::ranges::all_of(program_.arrays[array_of(element)].region.axes, &Axis::unit_stride);
  }

  /// What its kernel does. An element outside its array is refused before any kernel runs.
  Effects of_kernel(const Task& task) {
    Effects effects;
    for (const Expr* value : values_of(task)) effects.merge(analysis_.of(*value));
    if (const auto* fold = std::get_if<Fold>(&task.work))
      effects.merge(analysis_.of(program_.reductions[fold->reduction].declaration));
    if (const auto* group = std::get_if<Group>(&task.work))
      effects.merge(analysis_.of(program_.reductions[group->reduction].declaration));
    return effects;
  }

  bool is_near(const Expr& read) const {
    const auto shift =
        is_table(read) ? std::nullopt : shift_of(program_, read, sweep_.region.rank());
    return shift && std::ranges::all_of(*shift, plan::is_near);
  }

  /// A replay has a copy of the frame. But it keeps the views and the products' kernels of now.
  bool can_repeat(const Task& task, const Effects& loop) {
    const auto is_steady = [&](const Effects& effects) {
      return std::ranges::none_of(effects.variables.read, [&](VariableId variable) {
        return loop.variables.written.contains(variable) || is_tunable(variable);
      });
    };
    const Effects effects = of_kernel(task);
    return !effects.needs_guard() && !effects.calls_extern &&
           std::ranges::all_of(elements_read(task), [&](const Expr* read) {
             const auto product = program_.arrays[array_of(*read)].product;
             if (!product) return is_near(*read);
             // Scales are made afresh for each product.
             return !program_.products[*product].info.scales &&
                    is_steady(analysis_.of(program_.products[*product], false));
           });
  }

  bool is_tunable(VariableId variable) const {
    return program_.followers.contains(variable) ||
           std::ranges::any_of(program_.parameters, [&](const Parameter& parameter) {
             return parameter.declared.is_tunable && parameter.declared.variable == variable;
           });
  }

  const Program& program_;
  Sweep& sweep_;
  EffectAnalysis analysis_;
};

/// Adds the statements that run on most trips. A branch with one side is taken to be rare. If it is
/// not, the runtime's trials show that replays lose.
void add_usual(Block& block, std::vector<Statement*>& usual) {
  for (Statement& statement : block) {
    const auto* branch = statement.as<If>();
    if (auto* scope = statement.as<Scope>())
      add_usual(scope->body, usual);
    else if (branch == nullptr || (!branch->then.empty() && !branch->otherwise.empty()))
      usual.push_back(&statement);
  }
}

void plan_replays(const Program& program, Statement& loop) {
  EffectAnalysis analysis(program);
  std::vector<Statement*> usual;
  add_usual(loop.as<Repeat>()->body, usual);
  for (Statement* statement : usual) {
    auto* sweep = statement->as<Sweep>();
    if (sweep == nullptr) continue;
    Effects rest;
    for (const Statement* other : usual)
      if (other != statement && !other->as<StartHalo>() && !other->as<Iteration>())
        rest.merge(analysis.of(*other));
    Planner planner(program, *sweep);
    sweep->may_be_put_off = planner.may_be_put_off(rest);
    if (!sweep->may_be_put_off && planner.has_layers())
      planner.find_replayed(rest, analysis.of(loop));
  }
}

}  // namespace

void plan_windows(Program& program) {
  const Liveness liveness(program);
  for_each_block(program, [&](Block& block) {
    for (Statement& statement : block) {
      if (auto* sweep = statement.as<Sweep>(); sweep && Planner(program, *sweep).has_layers())
        Planner(program, *sweep).find_fleeting(liveness.after(statement));
      if (statement.as<Repeat>()) plan_replays(program, statement);
    }
  });
}

}  // namespace tessel::passes
