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

}  // namespace tessel::ir
