#include "compiler/passes/join_lines.h"

#include <algorithm>

#include "compiler/ir/expressions.h"
#include "compiler/ir/reduction_traits.h"
#include "compiler/ir/walk.h"

namespace tessel::passes {
namespace {

using namespace ir;

/// So that their lanes stay in registers, or nearly.
constexpr std::size_t kMostStateBytes = 96;

const tree::Reduction& steps_of(const Program& program, const Lines& lines) {
  return program.source.reductions[program.reductions[lines.reduction].declaration];
}

const Lines& lines_of(const Task& task) { return std::get<Lines>(task.work); }

std::size_t state_bytes(const Program& program, const Task& task) {
  return size_of(program.source.variables[steps_of(program, lines_of(task)).state].type);
}

bool runs_across_rows(const Sweep& sweep, const Lines& lines) {
  return std::ranges::count(lines.kept, sweep.region.rank() - 1) > 0;
}

/// Whether its states go into lanes, where its steps may also run in vain.
bool can_be_member(const Program& program, EffectAnalysis& effects, const Sweep& sweep,
                   const Task& task) {
  const auto* lines = std::get_if<Lines>(&task.work);
  if (lines == nullptr || !lines->inners.empty()) return false;
  const Reduction& use = program.reductions[lines->reduction];
  const tree::Reduction& steps = steps_of(program, *lines);
  return !use.is_scan() && has_flat_state(program.source, steps) &&
         (steps.commutative || runs_across_rows(sweep, *lines)) &&
         !effects.of(use.declaration).needs_guard();
}

bool reads(const Task& task, const Expr& element) {
  return std::ranges::any_of(elements_read(task),
                             [&](const Expr* read) { return same(*read, element); });
}

bool reads_tables_of(const Task& task, const Task& other) {
  return std::ranges::all_of(elements_read(other), [&](const Expr* read) {
    return !is_table(*read) || reads(task, *read);
  });
}

/// Whether all else agrees that decides where a line is reduced, and which of its elements are
/// skipped, go into lanes or go one by one.
bool take_elements_alike(const Program& program, const Sweep& sweep, const Task& task) {
  const Task& first = sweep.tasks[0];
  const Lines &one = lines_of(first), &other = lines_of(task);
  const auto shortest = [&](const Lines& lines) {
    return shortest_line_for_lanes(program.source, steps_of(program, lines));
  };
  return one.kept == other.kept && one.reduced == other.reduced &&
         one.element_bytes == other.element_bytes && reads_tables_of(first, task) &&
         reads_tables_of(task, first) && one.mask.has_value() == other.mask.has_value() &&
         (!one.mask || same(one.inputs[*one.mask], other.inputs[*other.mask])) &&
         (runs_across_rows(sweep, one) || shortest(one) == shortest(other));
}

}  // namespace

bool can_join_lines(const Program& program, EffectAnalysis& effects, const Sweep& sweep,
                    const Task& task) {
  if (sweep.tasks.size() == plan::Lines::kMostMembers ||
      !can_be_member(program, effects, sweep, sweep.tasks[0]) ||
      !can_be_member(program, effects, sweep, task) || !take_elements_alike(program, sweep, task))
    return false;
  const Effects own = effects.of(task, sweep.region);
  std::size_t bytes = state_bytes(program, task);
  bool gains = elements_read(task).empty();
  for (const Task& member : sweep.tasks) {
    if (conflict(effects.of(member, sweep.region), own)) return false;
    bytes += state_bytes(program, member);
    gains |= std::ranges::any_of(elements_read(task),
                                 [&](const Expr* read) { return reads(member, *read); });
  }
  return gains && bytes <= kMostStateBytes;
}

/// A reduction has a sweep in each version of its statement, and may have other company in each.
void weigh_joint_states(Program& program) {
  for (bool has_changed = true; std::exchange(has_changed, false);)
    for_each_statement(program, [&](const Statement& statement) {
      const auto* sweep = statement.as<Sweep>();
      if (sweep == nullptr || sweep->tasks.size() == 1 || !runs_alone(sweep->tasks[0])) return;
      const auto weight_of = [&](const Task& task) -> std::uint64_t& {
        return program.reductions[lines_of(task).reduction].joint_bytes;
      };
      std::uint64_t bytes = 0;
      for (const Task& task : sweep->tasks) bytes += state_bytes(program, task);
      for (const Task& task : sweep->tasks) bytes = std::max(bytes, weight_of(task));
      for (const Task& task : sweep->tasks)
        has_changed |= std::exchange(weight_of(task), bytes) != bytes;
    });
}

}  // namespace tessel::passes
