#include "compiler/loops/wanted_rows.h"

#include <algorithm>

#include "compiler/ir/effects.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/walk.h"

namespace tessel::loops {
namespace {

using namespace ir;

/// Adds the condition of each place where the array is read.
void find_guards(const Expr& expr, ArrayId array, const Expr& guard, std::vector<Expr>& guards) {
  const auto is_read = [&](const Expr& part) {
    return part.op == Op::element && array_of(part) == array;
  };
  if (is_read(expr)) guards.push_back(guard);
  for (std::size_t i = 0; i < expr.operands.size(); ++i)
    if (contains(expr.operands[i], is_read))
      find_guards(expr.operands[i], array, guard_of_operand(expr, i, guard), guards);
}

}  // namespace

std::optional<Expr> wanted_rows(const Program& program, std::span<const Task> tasks,
                                ProductId product) {
  std::vector<Expr> guards;
  std::set<ArrayId> stored;
  const auto is_not_ready = [&](const Expr& part) {
    return part.op == Op::element &&
           (stored.contains(array_of(part)) || program.arrays[array_of(part)].product);
  };
  for (const Task& task : tasks) {
    const std::size_t earlier = guards.size();
    for (const Expr* value : values_of(task))
      find_guards(*value, program.products[product].result, task.mask.value_or(boolean(true)),
                  guards);
    for (const Expr& guard : std::span(guards).subspan(earlier))
      if (!same(guard, guards.front()) || contains(guard, is_not_ready)) return std::nullopt;
    if (target_of(task)) stored.insert(array_of(*target_of(task)));
  }
  if (guards.empty() || constant_of(guards.front())) return std::nullopt;
  // The first task's mask is the first thing that the stage evaluates anyway.
  const bool comes_first = tasks.front().mask && same(*tasks.front().mask, guards.front());
  const Effects effects = EffectAnalysis(program).of(guards.front());
  if (comes_first ? effects.may_do_harm() : effects.needs_guard()) return std::nullopt;
  return guards.front();
}

}  // namespace tessel::loops
