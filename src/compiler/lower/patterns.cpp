#include "compiler/lower/patterns.h"

#include <algorithm>
#include <utility>

#include "compiler/ir/affine.h"
#include "compiler/ir/effects.h"
#include "compiler/lower/sparse_zeros.h"
#include "compiler/lower/values.h"
#include "front/tree/sparseness.h"
#include "front/tree/walk.h"

namespace tessel::lower {
namespace {

using Kind = Pattern::Kind;

bool is_leaf(const Builder& builder, const Expr& expr, std::span<const VariableId> indices) {
  return expr.op == Op::element && !is_table(expr) &&
         (builder.may_be_sparse.contains(array_of(expr)) ||
          builder.sparse_temporaries.contains(array_of(expr))) &&
         std::ranges::all_of(expr.operands, [&](const Expr& subscript) {
           const auto affine = affine_in(subscript, indices);
           return affine && affine->dimensions().size() <= 1 &&
                  !needs_guard(builder.program, subscript);
         });
}

bool keeps_zero(const Expr& call) {
  return has(call.builtin, tree::kKeepsZero) ||
         (call.builtin == Builtin::power && real_constant(call.operands[1]) > 0.0);
}

std::optional<Pattern> combine(Kind kind, Pattern left, Pattern right) {
  std::vector<Expr> hazards = std::exchange(left.hazards, {});
  std::ranges::copy(std::exchange(right.hazards, {}), std::back_inserter(hazards));
  if (left.kind == Kind::nonzero && right.kind == Kind::nonzero && same(left.leaf, right.leaf))
    return Pattern{Kind::nonzero, std::move(left.leaf), {}, std::move(hazards)};
  return Pattern{kind, {}, {std::move(left), std::move(right)}, std::move(hazards)};
}

bool is_empty(const Pattern& pattern) {
  return pattern.kind == Kind::either && pattern.parts.empty();
}

std::optional<Pattern> unless(const Hazards& hazards, std::optional<Pattern> pattern) {
  // A literal zero is no sparse array, and has no entries to visit instead.
  if (!hazards || !pattern || (is_empty(*pattern) && !hazards->empty())) return std::nullopt;
  pattern->hazards.insert(pattern->hazards.end(), hazards->begin(), hazards->end());
  return pattern;
}

Signs signs_of_side(const Builder& builder, const Expr& product, int side, Signs signs) {
  return constant_of(zero_wins(builder, product, side)) == 1 ? Signs::ignored : signs;
}

/// Where one side's zeros make the product zero, given that side's own `pattern`.
std::optional<Pattern> of_side(const Builder& builder, const Expr& product, int side,
                               std::optional<Pattern> pattern, std::span<const VariableId> indices,
                               Signs signs) {
  const Expr wins = zero_wins(builder, product, side);
  const bool always_wins = constant_of(wins) == 1;
  if (!pattern || is_empty(*pattern)) return std::nullopt;
  if (always_wins) return pattern;
  if (signs == Signs::kept && product.type.is_complex()) return std::nullopt;
  Hazards hazards = of_factor(builder, product.operands[1 - side], indices, signs);
  for (std::size_t i = 0; hazards && i < hazards->size(); ++i)
    (*hazards)[i] = both(negation(wins), (*hazards)[i]);
  return unless(hazards, std::move(pattern));
}

/// The pattern of a product: where both factors are nonzero. If one factor's pattern binds all the
/// indices, the other's is dropped when that spares testing its hazards.
std::optional<Pattern> of_product(const Builder& builder, const Expr& product,
                                  std::span<const VariableId> indices, Signs signs) {
  // Each is found once, or a chain of n factors would take 2^n steps.
  std::array<std::optional<Pattern>, 2> own;
  for (const int side : {0, 1})
    own[side] = nonzero_pattern(builder, product.operands[side], indices,
                                signs_of_side(builder, product, side, signs));
  auto left = of_side(builder, product, 0, own[0], indices, signs),
       right = of_side(builder, product, 1, own[1], indices, signs);
  if (!left || !right) return left ? left : right;
  const auto of_left = indices_bound(*left, indices), of_right = indices_bound(*right, indices);
  const auto is_enough = [&](const Pattern& side) {
    return indices_bound(side, of_left) == of_left && indices_bound(side, of_right) == of_right;
  };
  if (of_left != of_right) {
    if (is_enough(*left) && !right->hazards.empty()) return left;
    if (is_enough(*right) && !left->hazards.empty()) return right;
    return combine(Kind::both, std::move(*left), std::move(*right));
  }
  if (left->hazards.empty() || right->hazards.empty())
    return in_both(std::move(left), std::move(right));
  return in_either(std::move(own[0]), std::move(own[1]));
}

/// +0 plus either zero is +0.
std::optional<Pattern> of_sum(const Builder& builder, const Expr& sum,
                              std::span<const VariableId> indices, Signs signs) {
  const auto led_by = [&](int side) {
    return in_either(
        nonzero_pattern(builder, sum.operands[0], indices, side == 0 ? signs : Signs::ignored),
        nonzero_pattern(builder, sum.operands[1], indices, side == 1 ? signs : Signs::ignored));
  };
  const auto first = led_by(0);
  if (signs == Signs::ignored || sum.op == Op::subtract || (first && first->hazards.empty()))
    return first;
  const auto second = led_by(1);
  return second && (!first || second->hazards.size() < first->hazards.size()) ? second : first;
}

std::optional<Pattern> of_builtin(const Builder& builder, const Expr& call,
                                  std::span<const VariableId> indices, Signs signs) {
  const auto of = [&](int i, Signs its) {
    return nonzero_pattern(builder, call.operands[i], indices, its);
  };
  if (call.builtin == Builtin::abs ||
      (call.builtin == Builtin::without_zero_sign && constant_of(call.operands[1]) == 1))
    return of(0, Signs::ignored);
  if (call.builtin == Builtin::without_zero_sign || tree::is_sparseness_mark(call))
    return of(0, signs);
  if (call.builtin == Builtin::after)
    return unless(of_errors(builder, call.operands[0], indices), of(1, signs));
  if (call.builtin == Builtin::min || call.builtin == Builtin::max ||
      call.builtin == Builtin::complex)
    return in_either(of(0, signs), of(1, signs));
  return keeps_zero(call) && (signs == Signs::ignored || !call.type.is_complex()) ? of(0, signs)
                                                                                  : std::nullopt;
}

bool is_short_vector(const Type& type) {
  constexpr std::int64_t kLongest = 64;  // Each element is tested by itself.
  return type.kind == Type::Kind::small && type.length <= kLongest && type.fields[0].is_number();
}

void collect_joined(const Pattern& pattern, std::vector<Pattern>& parts) {
  if (pattern.kind != Kind::both) return parts.push_back(pattern);
  for (const Pattern& part : pattern.parts) collect_joined(part, parts);
}

}  // namespace

std::optional<Pattern> only_if(const Builder& builder, const Expr& condition,
                               std::optional<Pattern> pattern,
                               std::span<const VariableId> indices) {
  if (!pattern || constant_of(condition) == 1) return pattern;
  for (Expr& hazard : pattern->hazards) {
    if (!is_safe_anywhere(builder, hazard)) return std::nullopt;
    if (Expr met = both(condition, hazard);
        follows_fewer(met, indices) && is_safe_anywhere(builder, met))
      hazard = std::move(met);
  }
  return pattern;
}

std::optional<Pattern> in_both(std::optional<Pattern> left, std::optional<Pattern> right) {
  // A literal zero is no sparse array: times a NaN, it gives a NaN.
  if (!left || is_empty(*left)) return right && !is_empty(*right) ? right : std::nullopt;
  if (!right || is_empty(*right)) return left;
  if (left->hazards.empty() != right->hazards.empty()) return left->hazards.empty() ? left : right;
  return combine(Kind::both, std::move(*left), std::move(*right));
}

std::optional<Pattern> in_either(std::optional<Pattern> left, std::optional<Pattern> right) {
  if (!left || !right) return std::nullopt;
  if (is_empty(*left)) return right;
  if (is_empty(*right)) return left;
  return combine(Kind::either, std::move(*left), std::move(*right));
}

std::optional<Pattern> nonzero_pattern(const Builder& builder, const Expr& expr,
                                       std::span<const VariableId> indices, Signs signs) {
  if (!expr.type.is_float() && !expr.type.is_complex()) signs = Signs::ignored;
  auto of = [&](int i) { return nonzero_pattern(builder, expr.operands[i], indices, signs); };
  auto of_branch = [&](int i, bool taken) {
    return only_if(builder, taken ? expr.operands[0] : negation(expr.operands[0]), of(i), indices);
  };
  if (is_product(expr)) return of_product(builder, expr, indices, signs);
  switch (expr.op) {
    case Op::literal:
      return expr.value == Bytes(expr.value.size()) ? std::optional(Pattern{}) : std::nullopt;
    case Op::element:
      return is_leaf(builder, expr, indices) ? std::optional(Pattern{Kind::nonzero, expr})
                                             : std::nullopt;
    case Op::negate:
      return signs == Signs::kept ? std::nullopt : of(0);
    case Op::convert:
      return of(0);
    case Op::logical_and:
      return in_both(of(0), of_branch(1, true));
    case Op::logical_or:
      return in_either(of(0), of_branch(1, false));
    case Op::add:
    case Op::subtract:
      return of_sum(builder, expr, indices, signs);
    case Op::divide:
      if (signs == Signs::kept && expr.type.is_complex()) return std::nullopt;
      return unless(of_divisor(expr.operands[1], indices, signs), of(0));
    case Op::less_equal:
      if (real_constant(expr.operands[0]) > 0.0) return of(1);
      return real_constant(expr.operands[1]).value_or(0) < 0.0 ? of(0) : std::nullopt;
    case Op::less:
      if (real_constant(expr.operands[0]) >= 0.0) return of(1);
      if (real_constant(expr.operands[1]).value_or(1) <= 0.0) return of(0);
      [[fallthrough]];
    case Op::not_equal:
      return in_either(of(0), of(1));
    case Op::select: {
      const auto if_true = of_branch(1, true);
      return in_either(if_true && is_empty(*if_true) ? if_true : in_both(of(0), if_true),
                       of_branch(2, false));
    }
    case Op::builtin:
      return of_builtin(builder, expr, indices, signs);
    default:
      return std::nullopt;
  }
}

std::optional<Background> background_of(const Builder& builder, const Expr& expr,
                                        std::span<const VariableId> indices, Signs signs) {
  std::optional<Background> of_zeros;
  if (auto pattern = nonzero_pattern(builder, expr, indices, signs))
    of_zeros = {std::move(*pattern), zero(expr.type)};
  if (of_zeros && of_zeros->pattern.hazards.empty()) return of_zeros;
  if (expr.op == Op::select) {
    const auto taken = nonzero_pattern(builder, expr.operands[0], indices);
    const auto elsewhere = background_of(builder, expr.operands[2], indices, signs);
    const auto pattern =
        elsewhere ? only_if(builder, negation(expr.operands[0]), elsewhere->pattern, indices)
                  : std::nullopt;
    if (taken && pattern) return Background{*in_either(taken, pattern), elsewhere->value};
  }
  Background background{{}, expr};
  rewrite(background.value, [&](Expr& part) {
    if (!is_leaf(builder, part, indices)) return;
    background.pattern = *in_either(background.pattern, Pattern{Kind::nonzero, part});
    part = zero(part.type);
  });
  if (uses(background.value, indices) || names_array(background.value) ||
      needs_guard(builder.program, background.value))
    return of_zeros;
  return background;
}

std::optional<Background> tried_on_zeros(const Builder& builder, const Expr& expr,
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
      needs_guard(builder.program, at_zeros) ||
      !(expr.type.is_scalar() || is_short_vector(expr.type)))
    return std::nullopt;
  return Background{std::move(pattern), std::move(at_zeros)};
}

std::optional<Pattern> pattern_by_trial(const Builder& builder, const Expr& expr,
                                        std::span<const VariableId> indices, Signs signs) {
  std::optional<Background> tried = tried_on_zeros(builder, expr, indices);
  if (!tried) return std::nullopt;
  tried->pattern.hazards = {is_not_zero(tried->value, signs)};
  return tried->pattern;
}

bool reads_sparse(const Builder& builder, const Expr& expr) {
  return contains(expr, [&](const Expr& part) {
    return part.op == Op::element && builder.may_be_sparse.contains(array_of(part));
  });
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
  std::vector<Pattern> choices{{Kind::both, {}, {}, pattern.hazards}};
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
    group.hazards = pattern.hazards;
    if (std::ranges::any_of(leaves_of(pattern), may_be_dense_alone)) choices.push_back(group);
  }
  return choices;
}

Pattern normal_form(Builder& builder, Pattern pattern, const Space& space) {
  pattern.hazards.clear();
  for (Pattern& part : pattern.parts) part = normal_form(builder, std::move(part), space);
  if (pattern.kind != Kind::nonzero) return pattern;
  normalise_subscripts(builder, pattern.leaf, {space});
  builder.use_sweep_indices(space, pattern.leaf);
  return pattern;
}

}  // namespace tessel::lower
