#include "front/check/evaluations.h"

#include <algorithm>
#include <ranges>

#include "front/check/element_prints.h"
#include "front/check/facts.h"

namespace tessel::check {
namespace {

bool is_lazy(const Expr& expr) {
  return expr.op == Op::select || expr.op == Op::logical_and || expr.op == Op::logical_or;
}

/// Whether one is a copy of the other. Each reduction that is written has indices of its own.
bool is_copy(const Expr& one, const Expr& other) {
  if (one.op != other.op || one.type != other.type) return false;
  if (one.op == Op::reduce)
    return one.reduce[0].reduction == other.reduce[0].reduction &&
           one.reduce[0].domain.indices == other.reduce[0].domain.indices;
  return one.id == other.id && one.builtin == other.builtin && one.value == other.value &&
         std::ranges::equal(one.operands, other.operands, is_copy);
}

bool always_evaluates(const Expr& formula, const Expr& part) {
  if (is_copy(formula, part)) return true;
  const auto does = [&](const Expr& operand) { return always_evaluates(operand, part); };
  const std::vector<Expr>& operands = formula.operands;
  if (!is_lazy(formula)) return std::ranges::any_of(operands, does);
  return does(operands[0]) || (formula.op == Op::select && does(operands[1]) && does(operands[2]));
}

}  // namespace

Evaluations::Evaluations(Context& context) : context_(context) {
  for (const Domain& domain : context.domains) {
    if (!domain.region) continue;
    const ValueNumbers numbers = value_numbers(context, domain.region->box);
    for (std::size_t d = 0; d < numbers.size(); ++d) ranges_[domain.indices[d]] = numbers[d];
  }
}

bool Evaluations::is_inside(const Expr& element) const {
  const ArrayFacts& array = context_.arrays[ArrayId(element.id)];
  const auto runs_over = [&](const Expr& subscript, int range) {
    const auto index = ranges_.find(VariableId(subscript.id));
    return subscript.op == Op::variable && index != ranges_.end() && index->second == range;
  };
  return array.border.kind != Border::none ||
         std::ranges::equal(element.operands, array.numbers, runs_over);
}

bool Evaluations::can_fail_itself(const Expr& operation) const {
  if (operation.op == Op::element) return !is_table(operation) && !is_inside(operation);
  return operation.op == Op::nonzero || operation.op == Op::within || operation.op == Op::call ||
         operation.op == Op::extern_call || operation.op == Op::reduce || operation.op == Op::range;
}

void Evaluations::ensure(const Expr& value, Expr& formula) const {
  if (!find_expr(value, [&](const Expr& part) { return can_fail_itself(part); })) return;
  spend(context_, node_count(formula), value.span);
  if (always_evaluates(formula, value) && !may_print(context_, value)) return;
  if (can_fail_itself(value) || is_lazy(value)) {
    const Type type = formula.type;
    formula = builtin(Builtin::after, type, list(value, std::move(formula)));
    return;
  }
  for (const Expr& operand : value.operands | std::views::reverse) ensure(operand, formula);
}

Expr Evaluations::ensure_in(Expr formula) const {
  // Last first, since a `let` may hold earlier ones.
  for (const Expr& value : required_ | std::views::reverse) ensure(value, formula);
  return formula;
}

}  // namespace tessel::check
