#include "compiler/lower/hazards.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <map>
#include <numbers>

#include "compiler/ir/effects.h"
#include "compiler/lower/counts.h"
#include "compiler/lower/factors.h"
#include "compiler/lower/patterns.h"
#include "compiler/lower/sparse_zeros.h"
#include "compiler/lower/values.h"

namespace tessel::lower {
namespace {

Expr compare(Op op, Expr left, Expr right) { return apply(op, Type::boolean(), {left, right}); }

Type real_type_of(const Type& type) {
  if (!type.is_complex()) return type;
  return {type.kind == Type::Kind::c64 ? Type::Kind::f32 : Type::Kind::f64};
}

/// Numbers of this type are finite below 2 to this power.
int exponent_range(const Type& type) { return size_of(real_type_of(type)) == 4 ? 127 : 1023; }

/// How much of that range a sum may use up by its number of terms.
int room_for_terms(const Type& type) { return exponent_range(type) > 127 ? 63 : 31; }

Expr power_of_two(const Type& type, int exponent) {
  Expr literal = zero(Type::real());
  const double value = std::ldexp(1.0, exponent);
  std::memcpy(literal.value.data(), &value, sizeof value);
  return type == literal.type ? literal : apply(Op::convert, type, {literal});
}

Expr magnitude(const Expr& x) { return builtin(Builtin::abs, real_type_of(x.type), {x}); }

/// Whether x is a NaN, or not below 2^exponent. It is written so that patterns.h sees that it is
/// false for a zero.
Expr exceeds(const Expr& x, int exponent) {
  const Expr not_finite = compare(Op::not_equal, apply(Op::subtract, x.type, {x, x}), zero(x.type));
  if (exponent >= exponent_range(x.type)) return not_finite;
  return either(not_finite,
                compare(Op::less, power_of_two(real_type_of(x.type), exponent), magnitude(x)));
}

Expr anywhere_in(const Builder& builder, tree::Domain domain, const Expr& flag) {
  Expr count = apply(Op::reduce, Type::integer(), {});
  count.span = builder.span;
  count.reduce = {{.reduction = builder.count,
                   .domain = std::move(domain),
                   .inputs = {apply(Op::convert, Type::integer(), {flag})}}};
  return compare(Op::not_equal, count, integer(0));
}

bool is_sum_of_squares(const Expr& x) {
  if (x.op == Op::add) return std::ranges::all_of(x.operands, is_sum_of_squares);
  if (is_product(x)) return same(x.operands[0], x.operands[1]);
  return x.builtin == Builtin::abs ||
         (x.builtin == Builtin::power && constant_of(x.operands[1]) == 2);
}

bool is_real_exponential(const Expr& x) { return x.builtin == Builtin::exp && x.type.is_float(); }

/// Finds hazards without which a value is finite, by bounding its operands until those are cheap to
/// look at: x[i] and x[j] for (x[i] - x[j])^2, say.
class Bounds {
 public:
  Bounds(const Builder& builder, std::span<const VariableId> indices)
      : builder_(builder), indices_(indices) {}

  bool require_below(const Expr& x, int exponent) {
    if (std::abs(real_constant(x).value_or(NAN)) <= std::ldexp(1.0, exponent)) return true;
    const auto is_sparse = [&](const Expr& part) {
      return part.op == Op::element && builder_.may_be_sparse.contains(array_of(part));
    };
    const bool is_cheap = follows_fewer(x, indices_);
    if (!is_cheap || (x.op != Op::reduce && contains(x, is_sparse))) {
      const std::size_t before = hazards.size();
      if (require_of_operands(x, exponent)) return true;
      hazards.resize(before);
    }
    // Looking at every index costs no more than the array that has them all.
    const auto has_all = [&](const Expr& part) {
      return part.op == Op::element && !follows_fewer(part, indices_);
    };
    if (is_cheap || contains(x, has_all)) {
      hazards.push_back(exceeds(x, exponent));
      return true;
    }
    if (!is_real_exponential(x) || exponent < 0) return false;
    // A taper is at most 1.
    const std::size_t before = hazards.size();
    if (require_below(x.operands[0], exponent_range(x.type)) &&
        require_sign(x.operands[0], Sign::minus))
      return true;
    hazards.resize(before);
    return exponent > 1 && require_below(x.operands[0], std::ilogb(exponent * std::numbers::ln2));
  }

  std::vector<Expr> hazards;

 private:
  enum class Sign { plus, minus };

  /// For a float that is finite. A zero has either sign.
  bool require_sign(const Expr& x, Sign sign) {
    if (!x.type.is_float()) return false;
    if (follows_fewer(x, indices_)) {
      hazards.push_back(sign == Sign::plus ? compare(Op::less, x, zero(x.type))
                                           : compare(Op::less, zero(x.type), x));
      return true;
    }
    if (is_sum_of_squares(x) || x.builtin == Builtin::sqrt) return sign == Sign::plus;
    if (x.op == Op::negate)
      return require_sign(x.operands[0], sign == Sign::plus ? Sign::minus : Sign::plus);
    if (!is_product(x) && x.op != Op::divide) return false;
    const std::size_t before = hazards.size();
    if (require_sign(x.operands[0], sign) && require_sign(x.operands[1], Sign::plus)) return true;
    hazards.resize(before);
    return sign == Sign::minus && require_sign(x.operands[1], sign) &&
           require_sign(x.operands[0], Sign::plus);
  }

  bool require_of_operands(const Expr& x, int exponent) {
    const auto each_below = [&](std::size_t count, int bound) {
      return std::all_of(x.operands.begin(), x.operands.begin() + count,
                         [&](const Expr& operand) { return require_below(operand, bound); });
    };
    if (is_product(x)) return each_below(2, exponent / 2 - 1);
    if (x.op == Op::add || x.op == Op::subtract) return each_below(2, exponent - 1);
    if (x.op == Op::negate) return each_below(1, exponent);
    if (x.op == Op::reduce) return is_plain_sum(builder_, x) && require_of_terms(x, exponent);
    if (x.op == Op::divide && x.type.is_float() && follows_fewer(x.operands[1], indices_)) {
      const Expr one = power_of_two(x.type, 0);
      return !same(x.operands[0], one) && each_below(1, exponent / 2 - 1) &&
             require_below(apply(Op::divide, x.type, {one, x.operands[1]}), exponent / 2 - 1);
    }
    if (x.op == Op::convert) {
      const Type& from = x.operands[0].type;
      if (from.is_float() || from.is_complex())
        return each_below(1, std::min(exponent, exponent_range(from)));
      return exponent >= 63 && is_safe_anywhere(builder_, x);
    }
    if (x.op != Op::builtin || !x.type.is_float() || !x.operands[0].type.is_float()) return false;
    if (const auto power = x.builtin == Builtin::power ? constant_of(x.operands[1]) : std::nullopt;
        power > 0)
      return each_below(1, exponent / *power - 1);
    return (has(x.builtin, tree::kKeepsBound) ||
            (x.builtin == Builtin::sqrt && is_sum_of_squares(x.operands[0]))) &&
           each_below(x.operands.size(), exponent);
  }

  bool require_of_terms(const Expr& sum, int exponent) {
    const tree::Reduce& reduce = sum.reduce[0];
    std::vector<VariableId> all(indices_.begin(), indices_.end());
    all.insert(all.end(), reduce.domain.indices.begin(), reduce.domain.indices.end());
    Bounds terms(builder_, all);
    if (!reduce.domain.mask.empty() ||
        !terms.require_below(reduce.inputs[0], exponent - room_for_terms(sum.type)))
      return false;
    for (const Expr& hazard : terms.hazards)
      hazards.push_back(uses(hazard, reduce.domain.indices)
                            ? anywhere_in(builder_, reduce.domain, hazard)
                            : hazard);
    return true;
  }

  const Builder& builder_;
  std::span<const VariableId> indices_;
};

/// If it is an element: for each subscript that might leave its array, a bool that says it does
/// not.
std::vector<Expr> tests_of_subscripts(const Builder& builder, const Expr& expr,
                                      const Space& space) {
  if (expr.op != Op::element) return {};
  const Array& array = builder.program.arrays[array_of(expr)];
  if (constant_of(array.border).value_or(int(Border::none)) != int(Border::none)) return {};
  std::vector<Expr> tests;
  for (std::size_t d = 0; d < expr.operands.size(); ++d)
    if (!builder.runs_over_axis(space, expr, d))
      tests.push_back(builtin(Builtin::range_contains, Type::boolean(),
                              {axis(builder.program, array.region, d), expr.operands[d]}));
  return tests;
}

/// Adds the hazards that an element outside the reductions is outside its array. Returns a bool
/// that says that none is, tested in a safe order.
Expr add_strays(const Builder& builder, const Expr& expr, const Space& space,
                std::vector<Expr>& hazards) {
  Expr all = boolean(true);
  for (const Expr& operand : expr.operands)
    all = both(all, add_strays(builder, operand, space, hazards));
  const Expr subscripts_are_readable = all;
  for (const Expr& inside : tests_of_subscripts(builder, expr, space)) {
    hazards.push_back(both(subscripts_are_readable, negation(inside)));
    all = both(all, inside);
  }
  return all;
}

/// Emits what finds whether any of the flags holds anywhere in the space, and returns that bool.
Expr lower_anywhere(Builder& builder, const std::vector<Expr>& flags, const Space& space) {
  Expr any = boolean(false);
  for (auto flag = flags.begin(); flag != flags.end(); ++flag) {
    if (std::any_of(flags.begin(), flag, [&](const Expr& earlier) { return same(earlier, *flag); }))
      continue;
    const Space followed = followed_by(builder, space, {*flag});
    any = either(std::move(any), lower_value(builder, followed.indices.empty()
                                                          ? *flag
                                                          : anywhere(builder, followed, *flag)));
  }
  return any;
}

/// Finds whether the reductions in some expressions would read outside an array. One that could
/// fail in other ways is in no hazard that the program guards, so its errors are the program's.
class InnerStrays {
 public:
  InnerStrays(Builder& builder, const Space& space) : builder_(builder), space_(space) {
    note_ranges(space);
  }

  void look_in(const Expr& expr) {
    for (const Expr& operand : expr.operands) look_in(operand);
    if (expr.op != Op::reduce || !is_safe_anywhere(builder_, expr) ||
        std::ranges::any_of(seen_, [&](const Expr& earlier) { return same(earlier, expr); }))
      return;
    seen_.push_back(expr);
    flags.push_back(would_stray(expr, space_));
  }

  /// Bools over the space, which themselves read nothing outside an array. They may be dear.
  std::vector<Expr> flags;
  /// A scalar bool without which no flag holds: that some index has a value that its array lacks.
  Expr are_possible = boolean(false);

 private:
  Expr would_stray(const Expr& expr, const Space& space) {
    if (expr.op == Op::reduce) return would_stray_inside(expr.reduce[0], space);
    Expr any = boolean(false);
    for (std::size_t i = 0; i < expr.operands.size(); ++i)
      if (const Expr flag = would_stray(expr.operands[i], space); constant_of(flag) != 0)
        any = either(any, both(guard_of_operand(expr, i, boolean(true)), flag));
    for (const Expr& inside : tests_of_subscripts(builder_, expr, space)) {
      any = either(any, negation(inside));
      are_possible = either(are_possible, negation(always_holds(inside)));
    }
    return any;
  }

  Expr would_stray_inside(const tree::Reduce& reduce, Space space) {
    const Space own = lower_space(builder_, reduce.domain);
    note_ranges(own);
    space.indices.insert(space.indices.end(), own.indices.begin(), own.indices.end());
    std::ranges::copy(own.region.axes, std::back_inserter(space.region.axes));
    Expr flag = boolean(false);
    for (const Expr& input : reduce.inputs) flag = either(flag, would_stray(input, space));
    for (const Expr& mask : reduce.domain.mask)
      flag = either(would_stray(mask, space), constant_of(flag) == 0 ? flag : both(mask, flag));
    return uses(flag, own.indices) ? anywhere(builder_, followed_by(builder_, own, {flag}), flag)
                                   : flag;
  }

  void note_ranges(const Space& space) {
    for (int d = 0; const VariableId index : space.indices)
      ranges_.insert_or_assign(index, axis(builder_.program, space.region, d++));
  }

  /// `inside` says that a range contains a variable, which may be an index.
  Expr always_holds(const Expr& inside) const {
    const auto found = ranges_.find(VariableId(inside.operands[1].id));
    if (found == ranges_.end()) return inside;
    const Expr &all = found->second,
               shared = builtin(Builtin::range_meet, all.type, {all, inside.operands[0]});
    return equal(builtin(Builtin::range_count, Type::integer(), {shared}),
                 builtin(Builtin::range_count, Type::integer(), {all}));
  }

  Builder& builder_;
  const Space& space_;
  std::map<VariableId, Expr> ranges_;  // Of the indices.
  std::vector<Expr> seen_;
};

/// A mask may have narrowed the hazard: `k != j and q[k] is not finite`. If that has brought in
/// more indices, and no entries to visit in their place, this gives the hazard without the mask.
Expr without_dear_mask(const Builder& builder, const Expr& hazard, const Space& space) {
  if (hazard.op != Op::logical_and || !is_safe_anywhere(builder, hazard)) return hazard;
  const Expr &mask = hazard.operands[0],
             rest = without_dear_mask(builder, hazard.operands[1], space);
  std::vector<VariableId> own, others;
  for (const VariableId& index : space.indices)
    (uses(rest, {&index, 1}) ? own : others).push_back(index);
  const auto entries = nonzero_pattern(builder, mask, space.indices);
  const bool is_dear = uses(mask, others) && !(entries && !indices_bound(*entries, own).empty());
  return is_dear ? rest : both(mask, rest);
}

Expr lower_none_holds(Builder& builder, const std::vector<Expr>& hazards, const Space& space) {
  std::vector<Expr> all;
  for (const Expr& hazard : hazards) {
    const Expr is_readable = add_strays(builder, hazard, space, all);
    all.push_back(both(is_readable, hazard));
  }
  return negation(lower_either(builder,
                               negation(lower_reductions_stay_inside(builder, hazards, space)),
                               [&] { return lower_anywhere(builder, all, space); }));
}

}  // namespace

Expr lower_either(Builder& builder, const Expr& first, const std::function<Expr()>& second) {
  if (constant_of(first)) return constant_of(first) == 1 ? first : second();
  const VariableId result = builder.new_variable("", Type::boolean());
  builder.assign(result, first);
  builder.emit(If{result, {}, builder.collect([&] { builder.assign(result, second()); })});
  return builder.read(result);
}

Expr anywhere(const Builder& builder, const Space& space, const Expr& flag) {
  return anywhere_in(builder, {space.indices, builder.read(space.region.variable)}, flag);
}

bool follows_fewer(const Expr& expr, std::span<const VariableId> indices) {
  return std::ranges::any_of(indices, [&](const VariableId& index) {
    return !uses(expr, {&index, 1});
  });
}

Hazards of_errors(const Builder& builder, const Expr& value, std::span<const VariableId> indices) {
  if (is_safe_anywhere(builder, value) && has_plain_subscripts(value)) return std::vector<Expr>();
  return follows_fewer(value, indices) ? Hazards({after(value, boolean(false))}) : std::nullopt;
}

Hazards of_factor(const Builder& builder, const Expr& factor, std::span<const VariableId> indices,
                  Signs signs) {
  if (factor.type.is_integer()) return of_errors(builder, factor, indices);
  Bounds bounds(builder, indices);
  if (!bounds.require_below(factor, exponent_range(factor.type))) return std::nullopt;
  if (signs == Signs::ignored || real_constant(factor) > 0.0 || is_sum_of_squares(factor) ||
      (is_real_exponential(factor) && !follows_fewer(factor, indices)))
    return bounds.hazards;
  if (!follows_fewer(factor, indices) && factor.op != Op::element) return std::nullopt;
  bounds.hazards.push_back(has_minus_sign(factor));
  return bounds.hazards;
}

Hazards of_divisor(const Expr& divisor, std::span<const VariableId> indices, Signs signs) {
  if (real_constant(divisor) > 0.0) return std::vector<Expr>();
  if (!divisor.type.is_float()) return std::nullopt;
  const auto unless_positive = [](const Expr& x) {
    return negation(compare(Op::less, zero(x.type), x));
  };
  if (follows_fewer(divisor, indices))
    return Hazards({unless_positive(signs == Signs::kept ? divisor : magnitude(divisor))});
  // What is left is d[i] * d[j], d[i] + d[j] and their square roots.
  const bool is_root = divisor.builtin == Builtin::sqrt;
  const Expr& inside = is_root ? divisor.operands[0] : divisor;
  if (!is_product(inside) && inside.op != Op::add) return std::nullopt;
  std::vector<Expr> hazards;
  for (const Expr& side : std::span(inside.operands).first(2)) {
    if (!follows_fewer(side, indices)) return std::nullopt;
    // If neither square underflows then nor does the product.
    const Expr vanishes = unless_positive(apply(Op::multiply, side.type, {side, side}));
    const bool needs_sign = is_root || inside.op == Op::add || signs == Signs::kept;
    hazards.push_back(needs_sign ? either(vanishes, unless_positive(side)) : vanishes);
  }
  return hazards;
}

std::vector<Expr> of_regrouping(const std::vector<Expr>& factors) {
  std::vector<Expr> hazards;
  for (const Expr& x : factors) {
    if (x.type.is_integer()) continue;
    const int exponent = (exponent_range(x.type) - room_for_terms(x.type)) / int(factors.size());
    const Expr is_tiny =
        both(compare(Op::not_equal, x, zero(x.type)),
             compare(Op::less, magnitude(x), power_of_two(real_type_of(x.type), -exponent)));
    hazards.push_back(either(exceeds(x, exponent), is_tiny));
  }
  return hazards;
}

Expr has_minus_sign(const Expr& x) {
  return compare(Op::less, builtin(Builtin::copysign, x.type, {power_of_two(x.type, 0), x}),
                 zero(x.type));
}

Expr is_not_zero(const Expr& value, Signs signs) {
  if (const Type& type = value.type; type.kind == Type::Kind::small) {
    Expr any = boolean(false);
    for (std::int64_t k = 0; k < type.length; ++k)
      any = either(
          any, is_not_zero(apply(Op::small_element, type.fields[0], {value, integer(k)}), signs));
    return any;
  }
  const Expr differs = compare(Op::not_equal, value, zero(value.type));
  if (signs == Signs::kept && value.type.is_float()) return either(differs, has_minus_sign(value));
  if (signs == Signs::ignored || !value.type.is_complex()) return differs;
  const auto of_part = [&](Builtin part) {
    return is_not_zero(builtin(part, real_type_of(value.type), {value}), signs);
  };
  return either(of_part(Builtin::real), of_part(Builtin::imag));
}

bool is_safe_anywhere(const Builder& builder, const Expr& hazard) {
  return !needs_guard(builder.program, hazard) && !contains(hazard, [&](const Expr& part) {
    return part.op == Op::reduce &&
           (part.reduce[0].form != tree::Reduce::Form::fold || !has_plain_subscripts(part));
  });
}

bool may_stray(const Builder& builder, const Expr& expr, const Space& space) {
  return contains(expr, [&](const Expr& part) {
    if (part.op != Op::element ||
        constant_of(builder.program.arrays[array_of(part)].border).value_or(0) != int(Border::none))
      return false;
    for (std::size_t d = 0; d < part.operands.size(); ++d)
      if (uses(part.operands[d], space.indices) && !builder.runs_over_axis(space, part, d))
        return true;
    return false;
  });
}

bool can_only_stray(const Builder& builder, const Expr& reduce) {
  return is_safe_anywhere(builder, reduce) && !contains(reduce, [](const Expr& part) {
           return part.op == Op::reduce && names_array(part.reduce[0].domain.region);
         });
}

bool reduction_may_fail(Builder& builder, const Expr& reduce) {
  return !can_only_stray(builder, reduce) || contains(reduce, [&](const Expr& part) {
    return part.op == Op::reduce &&
           may_stray(builder, part, lower_space(builder, part.reduce[0].domain));
  });
}

Expr lower_reductions_stay_inside(Builder& builder, const std::vector<Expr>& exprs,
                                  const Space& space) {
  InnerStrays strays(builder, space);
  for (const Expr& expr : exprs) strays.look_in(expr);
  return lower_either(builder, negation(strays.are_possible),
                      [&] { return negation(lower_anywhere(builder, strays.flags, space)); });
}

Expr lower_hazard_test(Builder& builder, const std::vector<Expr>& hazards, const Space& space) {
  const auto exactly = [&] { return lower_none_holds(builder, hazards, space); };
  std::vector<Expr> wider;
  for (const Expr& hazard : hazards) wider.push_back(without_dear_mask(builder, hazard, space));
  if (same(wider, hazards)) return exactly();
  // That takes a visit to every index, so over a vast space the pattern is given up at once.
  constexpr std::int64_t kMostVisits = std::int64_t{1} << 38;
  Expr can_visit = boolean(true);
  for (std::size_t i = 0; i < hazards.size(); ++i)
    if (!same(wider[i], hazards[i]))
      can_visit =
          both(can_visit,
               has_at_most(builder, followed_by(builder, space, {hazards[i]}).region, kMostVisits));
  return lower_either(builder, lower_none_holds(builder, wider, space), [&] {
    return negation(
        lower_either(builder, negation(can_visit), [&] { return negation(exactly()); }));
  });
}

}  // namespace tessel::lower
