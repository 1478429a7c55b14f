// Common subexpressions. A formula that is written out in place repeats its `let`s at every use.
// The C++ compiler finds most repeats, but not those with a branch inside, such as `int(x)`.
#include <algorithm>

#include "compiler/ir/expressions.h"
#include "compiler/loops/loops.h"

namespace tessel::loops {
namespace {

bool truncates(const Expr& expr) {
  return expr.op == ir::Op::convert && expr.type.is_integer() && expr.operands[0].type.is_float();
}

/// The first truncation that is sure to be evaluated, and occurs again in `whole`.
const Expr* find_repeat(const Expr& expr, const Expr& whole) {
  for (const Expr& operand :
       std::span(expr.operands).first(ir::is_lazy(expr) ? 1 : expr.operands.size()))
    if (const Expr* found = find_repeat(operand, whole)) return found;
  const auto is_twin = [&](const Expr& other) { return &other != &expr && ir::same(other, expr); };
  return truncates(expr) && ir::contains(whole, is_twin) ? &expr : nullptr;
}

}  // namespace

void share_repeats(Pipeline& pipeline, Nest& nest) {
  for (Instruction& instruction : std::exchange(nest.per_index, {})) {
    auto* let = std::get_if<Let>(&instruction.work);
    while (const Expr* found = let ? find_repeat(let->value, let->value) : nullptr) {
      const Expr repeat = *found, local = pipeline.new_local(repeat.type);
      ir::rewrite(let->value, [&](Expr& part) {
        if (ir::same(part, repeat)) part = local;
      });
      nest.per_index.push_back({Let{repeat}, local, instruction.mask});
    }
    nest.per_index.push_back(std::move(instruction));
  }
}

}  // namespace tessel::loops
