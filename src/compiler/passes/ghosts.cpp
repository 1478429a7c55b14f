// Two passes: how wide ghosts are (`size_ghosts`), and when they are sent (`start_halos_early`).
#include <algorithm>

#include "compiler/ir/affine.h"
#include "compiler/ir/effects.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/walk.h"
#include "compiler/passes/passes.h"

namespace tessel::passes {
namespace {

using namespace ir;
using Shift = std::vector<std::int64_t>;

/// The task's reads that ghosts can serve, each with its distance from the anchor.
std::vector<std::pair<ArrayId, Shift>> shifted_reads(const Program& program, const Sweep& sweep,
                                                     const Task& task) {
  const int rank = sweep.region.rank();
  const auto origin = sweep.anchor ? shift_of(program, *sweep.anchor, rank) : Shift(rank);
  if (!origin || sweep.sharing != Sharing::by_layout) return {};
  std::vector<std::pair<ArrayId, Shift>> reads;
  for (const Expr* read : elements_read(task)) {
    auto shift = shift_of(program, *read, rank);
    if (!shift || shift == origin || program.arrays[array_of(*read)].info.is_operator) continue;
    bool near = true;
    for (int d = 0; d < rank; ++d) {
      near = near && !__builtin_sub_overflow((*shift)[d], (*origin)[d], &(*shift)[d]) &&
             plan::is_near((*shift)[d]);
    }
    if (near) reads.emplace_back(array_of(*read), std::move(*shift));
  }
  return reads;
}

/// Gives `array` at least the ghosts of `other`, and returns whether that changed it.
bool widen(plan::Array& array, const plan::Array& other) {
  const auto before = std::tuple(array.below, array.above, array.corners);
  for (int d = 0; d < array.rank; ++d) {
    array.below[d] = std::max(array.below[d], other.below[d]);
    array.above[d] = std::max(array.above[d], other.above[d]);
  }
  array.corners |= other.corners;
  return before != std::tie(array.below, array.above, array.corners);
}

/// Pairs of arrays of which the first needs at least the ghosts of the second.
std::vector<std::pair<ArrayId, ArrayId>> ghost_constraints(const Program& program) {
  std::vector<std::pair<ArrayId, ArrayId>> pairs;
  auto alike = [&](ArrayId a, ArrayId b) {
    pairs.emplace_back(a, b);
    pairs.emplace_back(b, a);
  };
  for_each_statement(program, [&](const Statement& statement) {
    if (const auto* swap = statement.as<Swap>()) alike(swap->first, swap->second);
    if (const auto* alias = statement.as<Alias>()) alike(alias->from, alias->to);
    if (const auto* call = statement.as<Call>()) {
      const Procedure& callee = program.procedures[call->procedure];
      for (std::size_t i = 0; i < call->arguments.size(); ++i)
        alike(call->arguments[i], callee.parameters[i]);
      walk(callee.body, [&](const Statement& inner) {
        if (const auto* result = inner.as<Return>(); result && result->array && call->result)
          alike(*result->array, *call->result);
      });
    }
    if (const auto* sweep = statement.as<Sweep>())
      for (std::optional<ArrayId> last; const Task& task : sweep->tasks) {
        if (!skew_of(*sweep, task).on_ghosts) continue;
        const ArrayId target = array_of(*target_of(task));
        alike(target, last.value_or(target));
        last = target;
        for (const Expr* read : elements_read(task)) pairs.emplace_back(array_of(*read), target);
      }
  });
  return pairs;
}

/// Whether the sweep needs the ghosts that the array has when it starts.
bool needs_ghosts(const Program& program, const Sweep& sweep, ArrayId array) {
  for (const Task& task : sweep.tasks) {
    for (const Expr* read : elements_read(task))
      if (array_of(*read) == array && skew_of(sweep, task).on_ghosts) return true;
    for (const auto& [read, shift] : shifted_reads(program, sweep, task))
      if (read == array) return true;
    if (target_of(task) && array_of(*target_of(task)) == array) return false;
  }
  return false;
}

/// Whether the first thing to happen to the array after statement `i` is a read of its ghosts. The
/// search goes round a loop, and ignores its exits: they are taken once.
bool ghosts_read_next(const Program& program, const Block& block, std::size_t i, bool loops,
                      ArrayId array) {
  EffectAnalysis effects(program);
  const std::size_t last = loops ? i + block.size() : block.size() - 1;
  for (std::size_t j = i + 1; j <= last; ++j) {
    const Statement& statement = block[j % block.size()];
    const auto* sweep = statement.as<Sweep>();
    if (sweep && needs_ghosts(program, *sweep, array)) return j > i + 1;
    if (statement.as<Call>() || effects.of(statement).arrays.written.contains(array)) return false;
  }
  return false;
}

/// Whether a round follows statement `i` before anything touches the array or control may leave.
bool round_comes_first(const Program& program, const Block& block, std::size_t i, ArrayId array) {
  EffectAnalysis analysis(program);
  for (const Statement& statement : std::span(block).subspan(i + 1)) {
    if (statement.as<Round>()) return true;
    const Effects effects = analysis.of(statement);
    if (effects.barrier || effects.arrays.has(array)) break;
  }
  return false;
}

void start_halos_in(const Program& program, Block& block, bool loops) {
  for (std::size_t i = 0; i < block.size(); ++i) {
    for (Block* inner : blocks_of(block[i])) start_halos_in(program, *inner, block[i].as<Repeat>());
    std::set<ArrayId> written;
    if (const auto* swap = block[i].as<Swap>()) written = {swap->first, swap->second};
    if (const auto* sweep = block[i].as<Sweep>())
      for (const Task& task : sweep->tasks)
        if (const auto* store = std::get_if<Store>(&task.work);
            store && store->kept && !skew_of(*sweep, task).on_ghosts)
          written.insert(array_of(store->target));
    for (ArrayId array : written)
      if (ghosts_read_next(program, block, i, loops, array)) {
        block.insert(
            block.begin() + i + 1,
            {StartHalo{array, round_comes_first(program, block, i, array)}, block[i].span});
        ++i;
      }
  }
}

}  // namespace

void size_ghosts(Program& program) {
  for_each_statement(program, [&](const Statement& statement) {
    const auto* sweep = statement.as<Sweep>();
    if (!sweep) return;
    for (const Task& task : sweep->tasks)
      for (const auto& [array, shift] : shifted_reads(program, *sweep, task)) {
        plan::Array needed{.corners = std::ssize(shift) - std::ranges::count(shift, 0) > 1};
        for (std::int64_t distance : shift) {
          needed.below.push_back(-distance);
          needed.above.push_back(distance);
        }
        widen(program.arrays[array].info, needed);
      }
  });
  const auto constraints = ghost_constraints(program);
  for (bool changed = true; std::exchange(changed, false);)
    for (const auto& [wider, other] : constraints)
      changed |= widen(program.arrays[wider].info, program.arrays[other].info);

  find_far_shifts(program);
  for (bool changed = true; std::exchange(changed, false);)
    for (const auto& [wider, other] : constraints) {
      Array &array = program.arrays[wider], &model = program.arrays[other];
      if (array.info.has_near_shifts()) continue;
      array.info.corners |= model.info.corners;
      for (const auto& shift : model.far_shifts) changed |= array.far_shifts.insert(shift).second;
    }
}

void start_halos_early(Program& program) {
  for (Procedure& procedure : program.procedures) start_halos_in(program, procedure.body, false);
}

}  // namespace tessel::passes
