#include "compiler/ir/evaluation_order.h"

#include "compiler/ir/expressions.h"

namespace tessel::ir {

std::vector<std::size_t> protecting_operands(EffectAnalysis& effects, const Expr& expr) {
  if (expr.op == Op::select || expr.op == Op::logical_and || expr.op == Op::logical_or ||
      expr.op == Op::element)
    return {};
  const auto is_call = [](const Expr& part) {
    return part.op == Op::call || part.op == Op::extern_call;
  };
  std::vector<std::size_t> found;
  bool is_harm_ahead = false;
  for (std::size_t i = expr.operands.size(); i-- > 0;) {
    const Expr& operand = expr.operands[i];
    if (is_harm_ahead && effects.of(operand).can_fail) found.insert(found.begin(), i);
    is_harm_ahead |= i > 0 && contains(operand, is_call) && effects.of(operand).may_do_harm();
  }
  return found;
}

}  // namespace tessel::ir
