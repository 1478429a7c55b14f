#include "compiler/lower/patterns.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <utility>

#include "compiler/ir/affine.h"
#include "compiler/ir/effects.h"
#include "compiler/lower/sparse_zeros.h"
#include "compiler/lower/values.h"

namespace tessel::lower {
namespace {

using Kind = Pattern::Kind;

std::optional<double> real_constant(const Expr& expr) {
  if (expr.op == Op::convert && !expr.type.is_integer()) return real_constant(expr.operands[0]);
  if (expr.op != Op::literal || expr.type.kind != Type::Kind::f64) return constant_of(expr);
  double value;
  std::memcpy(&value, expr.value.data(), sizeof value);
  return value;
}

bool is_leaf(const Builder& builder, const Expr& expr, std::span<const VariableId> indices) {
  return expr.op == Op::element &&
         (builder.may_be_sparse.contains(array_of(expr)) ||
          builder.sparse_temporaries.contains(array_of(expr))) &&
         std::ranges::all_of(expr.operands, [&](const Expr& subscript) {
           const auto affine = affine_in(subscript, indices);
           return affine && affine->dimensions().size() <= 1 &&
                  !EffectAnalysis(builder.program).of(subscript).can_fail;
         });
}

bool keeps_zero(const Expr& builtin) {
  static const std::set<std::string> kOfOneOperand = {
      "abs",  "sign", "sqrt", "floor", "ceil", "round", "trunc", "real",  "imag",
      "conj", "sin",  "tan",  "sinh",  "tanh", "asin",  "atan",  "is_nan"};
  return kOfOneOperand.contains(builtin.name) ||
         (builtin.name == "power" && real_constant(builtin.operands[1]) > 0.0);
}

std::optional<Pattern> combine(Kind kind, Pattern left, Pattern right) {
  std::vector<Expr> divisors = std::exchange(left.divisors, {});
  std::ranges::copy(std::exchange(right.divisors, {}), std::back_inserter(divisors));
  if (left.kind == Kind::nonzero && right.kind == Kind::nonzero && same(left.leaf, right.leaf))
    return Pattern{Kind::nonzero, std::move(left.leaf), {}, std::move(divisors)};
  return Pattern{kind, {}, {std::move(left), std::move(right)}, std::move(divisors)};
}

bool is_empty(const Pattern& pattern) {
  return pattern.kind == Kind::either && pattern.parts.empty();
}

bool follows_fewer(const Expr& expr, std::span<const VariableId> indices) {
  return std::ranges::any_of(indices, [&](const VariableId& index) {
    return !uses(expr, {&index, 1});
  });
}

Expr number(const Type& type, int value) { return apply(Op::convert, type, {integer(value)}); }

/// Divisors that follow fewer indices, and that are all usable only if this one is. There are some
/// for d[i] * d[j], its square root, and d[i] + d[j].
std::vector<Expr> separated(const Expr& divisor, std::span<const VariableId> indices,
                            bool positive) {
  if (follows_fewer(divisor, indices)) return {divisor};
  if (divisor.op == Op::builtin && divisor.name == "sqrt") {
    const Expr& square = divisor.operands[0];
    return is_product(square) || square.op == Op::add ? separated(square, indices, true)
                                                      : std::vector<Expr>();
  }
  if (!is_product(divisor) && divisor.op != Op::add) return {};
  std::vector<Expr> sides;
  for (const Expr& side : std::span(divisor.operands).first(2)) {
    if (!follows_fewer(side, indices)) return {};
    // If neither square underflows then nor does the product.
    const Expr square = apply(Op::multiply, side.type, {side, side}), none = zero(side.type);
    sides.push_back(positive || divisor.op == Op::add
                        ? select(apply(Op::less, Type::boolean(), {none, side}), square, none)
                        : square);
  }
  return sides;
}

std::optional<Pattern> divided(std::optional<Pattern> dividend, const Expr& divisor,
                               std::span<const VariableId> indices) {
  if (real_constant(divisor) > 0.0) return dividend;
  if (!dividend || is_empty(*dividend) || !divisor.type.is_float()) return std::nullopt;
  const std::vector<Expr> divisors = separated(divisor, indices, false);
  dividend->divisors.insert(dividend->divisors.end(), divisors.begin(), divisors.end());
  return divisors.empty() ? std::nullopt : dividend;
}

/// The zeros of a temporary, such as a sum's result, are ordinary ones, which stay zero only
/// against a finite factor.
std::optional<Pattern> times(const Builder& builder, std::optional<Pattern> pattern,
                             const Expr& factor, std::span<const VariableId> indices) {
  auto is_temporary = [&](const Expr* leaf) {
    return builder.sparse_temporaries.contains(array_of(*leaf));
  };
  if (!pattern || factor.type.is_integer() ||
      std::ranges::none_of(leaves_of(*pattern), is_temporary) ||
      std::isfinite(real_constant(factor).value_or(NAN)))
    return pattern;
  return divided(std::move(pattern),
                 apply(Op::divide, factor.type, {number(factor.type, 1), factor}), indices);
}

/// Keeps a side with divisors unless the other could stand in for it.
std::optional<Pattern> of_product(std::optional<Pattern> left, std::optional<Pattern> right,
                                  std::span<const VariableId> indices) {
  if (left && right && !is_empty(*left) && !is_empty(*right) &&
      indices_bound(*left, indices) != indices_bound(*right, indices))
    return combine(Kind::both, std::move(*left), std::move(*right));
  return in_both(std::move(left), std::move(right));
}

void collect_joined(const Pattern& pattern, std::vector<Pattern>& parts) {
  if (pattern.kind != Kind::both) return parts.push_back(pattern);
  for (const Pattern& part : pattern.parts) collect_joined(part, parts);
}

/// Of a branch that is taken only if `condition` holds: elsewhere its divisors do not matter.
std::optional<Pattern> only_if(const Expr& condition, std::optional<Pattern> branch,
                               std::span<const VariableId> indices) {
  if (!branch) return branch;
  for (Expr& divisor : branch->divisors)
    if (Expr used = select(condition, divisor, number(divisor.type, 1));
        follows_fewer(used, indices))
      divisor = std::move(used);
  return branch;
}

}  // namespace

std::optional<Pattern> in_both(std::optional<Pattern> left, std::optional<Pattern> right) {
  // A literal zero is no sparse array: times a NaN, it gives a NaN.
  if (!left || is_empty(*left)) return right && !is_empty(*right) ? right : std::nullopt;
  if (!right || is_empty(*right)) return left;
  if (left->divisors.empty() != right->divisors.empty())
    return left->divisors.empty() ? left : right;
  return combine(Kind::both, std::move(*left), std::move(*right));
}

std::optional<Pattern> in_either(std::optional<Pattern> left, std::optional<Pattern> right) {
  if (!left || !right) return std::nullopt;
  if (is_empty(*left)) return right;
  if (is_empty(*right)) return left;
  return combine(Kind::either, std::move(*left), std::move(*right));
}

std::optional<Pattern> nonzero_pattern(const Builder& builder, const Expr& expr,
                                       std::span<const VariableId> indices) {
  auto of = [&](int i) { return nonzero_pattern(builder, expr.operands[i], indices); };
  if (is_product(expr))
    return of_product(times(builder, of(0), expr.operands[1], indices),
                      times(builder, of(1), expr.operands[0], indices), indices);
  switch (expr.op) {
    case Op::literal:
      return expr.value == Bytes(expr.value.size()) ? std::optional(Pattern{}) : std::nullopt;
    case Op::element:
      return is_leaf(builder, expr, indices) ? std::optional(Pattern{Kind::nonzero, expr})
                                             : std::nullopt;
    case Op::negate:
    case Op::convert:
      return of(0);
    case Op::logical_and:
      return in_both(of(0), of(1));
    case Op::divide:
      return divided(of(0), expr.operands[1], indices);
    case Op::less_equal:
      if (real_constant(expr.operands[0]) > 0.0) return of(1);
      return real_constant(expr.operands[1]).value_or(0) < 0.0 ? of(0) : std::nullopt;
    case Op::less:
      if (real_constant(expr.operands[0]) >= 0.0) return of(1);
      if (real_constant(expr.operands[1]).value_or(1) <= 0.0) return of(0);
      [[fallthrough]];
    case Op::add:
    case Op::subtract:
    case Op::not_equal:
    case Op::logical_or:
      return in_either(of(0), of(1));
    case Op::select: {
      const auto if_true = only_if(expr.operands[0], of(1), indices);
      return in_either(if_true && is_empty(*if_true) ? if_true : in_both(of(0), if_true),
                       only_if(negation(expr.operands[0]), of(2), indices));
    }
    case Op::builtin:
      if (expr.name == "min" || expr.name == "max" || expr.name == "complex")
        return in_either(of(0), of(1));
      return keeps_zero(expr) ? of(0) : std::nullopt;
    default:
      return std::nullopt;
  }
}

std::optional<Background> background_of(const Builder& builder, const Expr& expr,
                                        std::span<const VariableId> indices) {
  if (auto pattern = nonzero_pattern(builder, expr, indices))
    return Background{std::move(*pattern), zero(expr.type)};
  if (expr.op == Op::select) {
    const auto taken = nonzero_pattern(builder, expr.operands[0], indices);
    auto elsewhere = background_of(builder, expr.operands[2], indices);
    if (taken && elsewhere)
      return Background{*in_either(taken, elsewhere->pattern), elsewhere->value};
  }
  Background background{{}, expr};
  rewrite(background.value, [&](Expr& part) {
    if (!is_leaf(builder, part, indices)) return;
    background.pattern = *in_either(background.pattern, Pattern{Kind::nonzero, part});
    part = zero(part.type);
  });
  // It is evaluated once, before anyone knows whether there is a zero.
  if (uses(background.value, indices) || names_array(background.value) ||
      EffectAnalysis(builder.program).of(background.value).can_fail)
    return std::nullopt;
  return background;
}

std::optional<Pattern> pattern_by_trial(const Builder& builder, const Expr& expr,
                                        std::span<const VariableId> indices) {
  Pattern pattern;
  const std::function<void(Expr&)> put_zeros = [&](Expr& part) {
    if (part.op != Op::element) {
      std::ranges::for_each(part.operands, put_zeros);
      return;
    }
    if (!is_leaf(builder, part, indices) || follows_fewer(part, indices)) return;
    pattern = *in_either(pattern, Pattern{Kind::nonzero, part});
    part = zero(part.type);
  };
  Expr at_zeros = expr;
  put_zeros(at_zeros);
  if (is_empty(pattern) || !follows_fewer(at_zeros, indices) ||
      !(expr.type.is_number() || expr.type == Type::boolean()))
    return std::nullopt;
  const Expr stays_zero = apply(Op::equal, Type::boolean(), {at_zeros, zero(expr.type)});
  pattern.divisors = {select(stays_zero, number(Type::real(), 1), zero(Type::real()))};
  return pattern;
}

std::vector<const Expr*> leaves_of(const Pattern& pattern) {
  std::vector<const Expr*> leaves;
  pattern.for_each_leaf([&](const Expr& leaf) { leaves.push_back(&leaf); });
  return leaves;
}

std::vector<VariableId> indices_bound(const Pattern& pattern, std::span<const VariableId> indices) {
  std::vector<VariableId> bound;
  std::ranges::copy_if(indices, std::back_inserter(bound), [&](const VariableId& index) {
    return std::ranges::any_of(leaves_of(pattern), [&](const Expr* leaf) {
      return uses(*leaf, {&index, 1});
    });
  });
  return bound;
}

std::vector<Pattern> choices_of(const Builder& builder, const Pattern& pattern,
                                std::span<const VariableId> indices) {
  if (pattern.kind != Kind::both) return {pattern};
  std::vector<Pattern> choices{{Kind::both, {}, {}, pattern.divisors}};
  collect_joined(pattern, choices[0].parts);
  std::map<std::vector<VariableId>, Pattern> by_indices;
  for (const Pattern& part : choices[0].parts) {
    const auto [group, is_new] = by_indices.try_emplace(indices_bound(part, indices), part);
    if (!is_new) group->second = *combine(Kind::both, group->second, part);
  }
  if (by_indices.contains(indices_bound(pattern, indices))) return choices;
  for (auto& [bound, group] : by_indices) {
    auto may_be_dense_alone = [&](const Expr* leaf) {
      return builder.program.arrays[array_of(*leaf)].info.storage != Storage::sparse &&
             !std::ranges::count(leaves_of(group), leaf->id, &Expr::id);
    };
    group.divisors = pattern.divisors;
    if (std::ranges::any_of(leaves_of(pattern), may_be_dense_alone)) choices.push_back(group);
  }
  return choices;
}

Pattern normal_form(Builder& builder, Pattern pattern, const Space& space) {
  pattern.divisors.clear();
  for (Pattern& part : pattern.parts) part = normal_form(builder, std::move(part), space);
  if (pattern.kind != Kind::nonzero) return pattern;
  normalise_subscripts(builder, pattern.leaf, {space});
  builder.use_sweep_indices(space, pattern.leaf);
  return pattern;
}

}  // namespace tessel::lower
