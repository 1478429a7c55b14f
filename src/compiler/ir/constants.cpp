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
  if (expr.op == Op::small_element && is_constant_table(expr.operands[0])) {
    const std::vector<Expr>& elements = expr.operands[0].operands;
    const auto at = constant_of(expr.operands[1]);
    if (at && std::uint64_t(*at) < elements.size()) return elements[*at];
  }
  if (expr.op == Op::within) {
    const auto at = constant_of(expr.operands[0]), low = constant_of(expr.operands[1]),
               high = constant_of(expr.operands[2]);
    if (at && low && high && *low <= *at && *at < *high) return integer(*at);
  }
  if (expr.operands.empty() || !is_whole_constant(expr.operands[0])) return std::nullopt;
  const Expr& first = expr.operands[0];
  if (expr.op == Op::field && first.op == Op::make_tuple) return first.operands[expr.id];
  const auto x = constant_of(first), y = constant_of(expr.operands.back());
  if (x && y && expr.builtin == Builtin::clamp)
    if (const auto low = constant_of(expr.operands[1])) return integer(kernel::clamp(*x, *low, *y));
  return x && y && expr.operands.size() <= 2 ? of_integers(expr, *x, *y) : std::nullopt;
}

}  // namespace

bool is_whole_constant(const Expr& expr) {
  return expr.op == Op::make_tuple ? std::ranges::all_of(expr.operands, is_whole_constant)
                                   : constant_of(expr).has_value();
}

bool is_constant_table(const Expr& expr) {
  return expr.op == Op::make_small && std::ranges::all_of(expr.operands, [](const Expr& element) {
           return is_whole_constant(element) || is_constant_table(element);
         });
}

std::optional<Expr> in_literals(const Program& program, Expr value) {
  constexpr std::size_t kMostBytes = 256, kMostNodes = 2000;
  constexpr Op kPlain[] = {Op::literal, Op::negate,     Op::add,   Op::subtract,   Op::multiply,
                           Op::convert, Op::make_tuple, Op::field, Op::make_small, Op::fill_small};
  if (is_whole_constant(value)) return value;
  if (size_of(value.type) > kMostBytes) return std::nullopt;
  rewrite(value, [&](Expr& part) {
    if (part.op == Op::variable && program.constants.contains(VariableId(part.id)))
      part = program.constants.at(VariableId(part.id));
    fold_constants(part);
  });
  const bool needs_more = contains(value, [&](const Expr& part) {
    if (part.op == Op::divide) return part.type.is_integer();
    return !std::ranges::count(kPlain, part.op) || is_truncation(part);
  });
  if (needs_more || node_count(value) > kMostNodes) return std::nullopt;
  return value;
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
