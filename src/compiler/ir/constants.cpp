#include "compiler/ir/constants.h"

#include <algorithm>

#include "base/kernel/arithmetic.h"
#include "compiler/ir/expressions.h"

namespace tessel::ir {
namespace {

std::optional<Expr> of_integers(const Expr& expr, std::int64_t x, std::int64_t y) {
  switch (expr.op) {
    // clang-format off
    case Op::negate: return integer(kernel::negate(x));
    case Op::add: return integer(kernel::add(x, y));
    case Op::subtract: return integer(kernel::subtract(x, y));
    case Op::multiply: return integer(kernel::multiply(x, y));
    case Op::divide: return integer(kernel::divide(x, y));
    case Op::equal: return boolean(x == y);
    case Op::not_equal: return boolean(x != y);
    case Op::less: return boolean(x < y);
    case Op::less_equal: return boolean(x <= y);
    case Op::logical_not: return boolean(!x);
    case Op::nonzero: return x != 0 ? std::optional(integer(x)) : std::nullopt;
    default: break;
      // clang-format on
  }
  if (expr.builtin == Builtin::remainder) return integer(kernel::remainder(x, y));
  if (expr.builtin == Builtin::min) return integer(std::min(x, y));
  if (expr.builtin == Builtin::max) return integer(std::max(x, y));
  if (expr.builtin == Builtin::abs) return integer(kernel::abs(x));
  return std::nullopt;
}

std::optional<Expr> folded(const Expr& expr) {
  if (expr.operands.empty() || !is_whole_constant(expr.operands[0])) return std::nullopt;
  const Expr& first = expr.operands[0];
  if (expr.op == Op::field && first.op == Op::make_tuple) return first.operands[expr.id];
  const auto x = constant_of(first), y = constant_of(expr.operands.back());
  return x && y && expr.operands.size() <= 2 ? of_integers(expr, *x, *y) : std::nullopt;
}

}  // namespace

bool is_whole_constant(const Expr& expr) {
  return expr.op == Op::make_tuple ? std::ranges::all_of(expr.operands, is_whole_constant)
                                   : constant_of(expr).has_value();
}

void fold_constants(Expr& expr) {
  if (std::optional<Expr> result = folded(expr)) {
    result->span = expr.span;
    expr = std::move(*result);
  }
}

void propagate_constant(tree::Program& source, VariableId name, const Expr& value) {
  const auto put_in = [&](tree::Block& code) {
    if (!uses(code, {&name, 1})) return;
    rewrite(code, [&](Expr& part) {
      const Span span = part.span;
      if (is_variable(part, name)) part = value;
      part.span = span;
      fold_constants(part);
    });
  };
  for (tree::Function& function : source.functions)
    if (function.pure) put_in(function.body);
  for (tree::Reduction& steps : source.reductions) {
    for (tree::Block* step : {&steps.identity, &steps.accumulate, &steps.combine, &steps.finalize})
      put_in(*step);
    if (steps.accumulate_run) put_in(steps.accumulate_run->body);
  }
}

}  // namespace tessel::ir
