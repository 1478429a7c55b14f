#include "compiler/passes/join_sweeps.h"

#include <algorithm>

#include "compiler/ir/affine.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/liveness.h"
#include "compiler/ir/walk.h"

namespace tessel::passes {
namespace {

using namespace ir;

/// Beyond this many, a kernel runs out of registers and its columns out of cache.
constexpr std::size_t kMostTasks = 24;
/// A lead needs the ghosts of all that it reads, so it must not trade one exchange for many.
constexpr std::size_t kMostLeadInputs = 3;

/// The elements at which `other` names the array that `writer` stores, if not the stored one.
std::vector<const Expr*> clashes(const Task& writer, const Task& other) {
  const Expr* target = target_of(writer);
  if (!target) return {};
  auto named = elements_read(other);
  if (target_of(other)) named.push_back(target_of(other));
  std::erase_if(named, [&](const Expr* e) { return e->id != target->id || same(*e, *target); });
  return named;
}

bool is_near_shift(const Program& program, const Expr& element, int rank) {
  const auto shift = shift_of(program, element, rank);
  return shift && std::ranges::all_of(*shift, [](std::int64_t distance) {
           return -kWidestGhost <= distance && distance <= kWidestGhost;
         });
}

/// Whether computing the task on a tile's ghosts gives what their owners compute.
bool can_lead(const Program& program, EffectAnalysis& effects, const Task& task,
              const Region& region) {
  const auto array = overwritten_by(program, task, region);
  if (!array || effects.of(task, region).can_fail) return false;
  const auto border = constant_of(program.arrays[*array].border);
  auto is_plain = [&](const Expr* element) {
    const Array& named = program.arrays[array_of(*element)];
    return is_aligned(program, *element, region) && !named.product && !named.info.is_operator;
  };
  return (border == int(Border::none) || border == int(Border::constant)) &&
         std::ranges::all_of(region.axes, &Axis::unit_stride) && is_plain(target_of(task)) &&
         std::ranges::all_of(elements_read(task), is_plain) &&
         !contains(std::get<Store>(task.work).value, [](const Expr& part) {
           return part.op == Op::extern_call || part.op == Op::call;
         });
}

/// Moves the marked tasks, and those that must precede them, to a first stage that runs on ghosts.
bool promote(const Program& program, EffectAnalysis& effects, Sweep& sweep,
             std::vector<bool> marked) {
  for (std::size_t i = marked.size(); i-- > 0;)
    for (std::size_t j = 0; marked[i] && j < i; ++j)
      marked[j] = marked[j] || conflict(effects.of(sweep.tasks[j], sweep.region),
                                        effects.of(sweep.tasks[i], sweep.region));
  for (std::size_t i = 0; i < marked.size(); ++i) {
    if (marked[i] && !can_lead(program, effects, sweep.tasks[i], sweep.region)) return false;
    sweep.tasks[i].stage = marked[i] ? 0 : 1;
  }
  std::ranges::stable_sort(sweep.tasks, {}, &Task::stage);
  return true;
}

/// The tasks may read what the lead stores at any near shift, but must leave it as it is.
bool respects_lead(const Program& program, EffectAnalysis& effects, Sweep& sweep) {
  std::set<ArrayId> inputs;
  sweep.skews = {{.on_ghosts = true}, {}};
  for (const Task& lead : sweep.tasks) {
    if (lead.stage > 0) break;
    inputs.merge(effects.of(lead, sweep.region).arrays.read);
    for (const Task& task : sweep.tasks) {
      if (task.stage == 0) continue;
      if (target_of(task) && target_of(task)->id == target_of(lead)->id) return false;
      for (const Expr* read : clashes(lead, task)) {
        if (!is_near_shift(program, *read, sweep.region.rank())) return false;
        const auto shift = *shift_of(program, *read, sweep.region.rank());
        for (std::size_t d = 0; d < shift.size(); ++d)
          sweep.skews[0].ahead[d] = std::max(sweep.skews[0].ahead[d], shift[d]);
      }
    }
  }
  return inputs.size() <= kMostLeadInputs;
}

/// A masked store may reach outside its array, where there is no element for another task to read.
bool may_store_outside(const Program& program, const Task& task, const Region& region) {
  return task.mask && target_of(task) && !is_aligned(program, *target_of(task), region);
}

}  // namespace

bool join(const Program& program, EffectAnalysis& effects, Sweep& sweep, const Sweep& next) {
  const Task& task = next.tasks[0];
  if (!same_placement(program, sweep, next) || sweep.tasks.size() >= kMostTasks) return false;
  if (runs_alone(task) || runs_alone(sweep.tasks[0])) return false;
  std::vector<bool> must_lead;
  for (const Task& earlier : sweep.tasks) {
    if (!clashes(task, earlier).empty()) return false;
    if ((may_store_outside(program, task, sweep.region) ||
         may_store_outside(program, earlier, sweep.region)) &&
        conflict(effects.of(earlier, sweep.region), effects.of(task, sweep.region)))
      return false;
    must_lead.push_back(skew_of(sweep, earlier).on_ghosts || !clashes(earlier, task).empty());
  }
  Sweep joined = sweep;
  if (!promote(program, effects, joined, must_lead)) return false;
  joined.tasks.emplace_back(task).stage = 1;
  if (!respects_lead(program, effects, joined)) return false;
  sweep = std::move(joined);
  return true;
}

}  // namespace tessel::passes
