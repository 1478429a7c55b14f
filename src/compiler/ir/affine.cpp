#include "compiler/ir/affine.h"

#include <algorithm>

#include "base/errors.h"
#include "compiler/ir/expressions.h"

namespace tessel::ir {
namespace {

Term operator+(const Term& left, const Term& right) {
  Term sum{std::int64_t(std::uint64_t(left.constant) + right.constant),
           left.rest ? left.rest : right.rest};
  if (left.rest && right.rest) sum.rest = add(*left.rest, *right.rest);
  return sum;
}

Term operator*(const Term& left, const Term& right) {
  if (left.is(1)) return right;
  if (right.is(1)) return left;
  // A factor of zero may hide only what cannot fail.
  if ((left.is(0) && right.is_normal()) || (right.is(0) && left.is_normal())) return {};
  if (!left.rest && !right.rest)
    return {std::int64_t(std::uint64_t(left.constant) * right.constant)};
  return {0, multiply(left.expr(), right.expr())};
}

Affine operator*(Affine affine, const Term& factor) {
  affine.offset = affine.offset * factor;
  for (Term& term : affine.factors)
    if (!term.is(0)) term = term * factor;
  return affine;
}

Affine operator+(Affine left, const Affine& right) {
  left.offset = left.offset + right.offset;
  for (std::size_t d = 0; d < left.factors.size(); ++d)
    left.factors[d] = left.factors[d] + right.factors[d];
  return left;
}

Term choice_of(const Expr& condition, const Term& one, const Term& other) {
  if (!one.rest && other.is(one.constant)) return one;
  return {0, select(condition, one.expr(), other.expr())};
}

/// A choice that is the same at every index, as in `if reversed then n - 1 - i else i`.
std::optional<Affine> affine_choice(const Expr& choice, std::span<const VariableId> indices) {
  const Expr& condition = choice.operands[0];
  if (uses(condition, indices) || names_array(condition)) return std::nullopt;
  std::optional<Affine> one = affine_in(choice.operands[1], indices);
  const std::optional<Affine> other = one ? affine_in(choice.operands[2], indices) : std::nullopt;
  if (!other) return std::nullopt;
  // The offset keeps the condition in any case, since that may fail.
  one->offset = {0, select(condition, one->offset.expr(), other->offset.expr())};
  for (std::size_t d = 0; d < indices.size(); ++d)
    one->factors[d] = choice_of(condition, one->factors[d], other->factors[d]);
  return one;
}

}  // namespace

Expr Term::expr() const { return rest ? add(*rest, integer(constant)) : integer(constant); }

std::vector<int> Affine::dimensions() const {
  std::vector<int> used;
  for (std::size_t d = 0; d < factors.size(); ++d)
    if (!factors[d].is(0)) used.push_back(d);
  return used;
}

Expr Affine::expr(const Program& program, std::span<const VariableId> indices) const {
  Expr sum = integer(0);
  for (int d : dimensions())
    sum = add(sum, multiply(factors[d].expr(), variable(program, indices[d])));
  return add(sum, offset.expr());
}

std::optional<Affine> affine_in(const Expr& subscript, std::span<const VariableId> indices) {
  Affine result{.factors = std::vector<Term>(indices.size())};
  if (const auto constant = constant_of(subscript)) {
    result.offset.constant = *constant;
    return result;
  }
  for (std::size_t d = 0; d < indices.size(); ++d)
    if (is_variable(subscript, indices[d])) {
      result.factors[d].constant = 1;
      return result;
    }

  const Op op = subscript.op;
  if (op == Op::select && uses(subscript, indices)) return affine_choice(subscript, indices);
  if (op != Op::add && op != Op::subtract && op != Op::multiply && op != Op::negate) {
    if (uses(subscript, indices) || names_array(subscript)) return std::nullopt;
    result.offset.rest = subscript;
    return result;
  }
  const auto left = affine_in(subscript.operands.front(), indices);
  if (!left) return std::nullopt;
  if (op == Op::negate) return *left * Term{-1};
  const auto right = affine_in(subscript.operands.back(), indices);
  if (!right) return std::nullopt;
  if (op == Op::add) return *left + *right;
  if (op == Op::subtract) return *left + *right * Term{-1};
  if (right->dimensions().empty()) return *left * right->offset;
  if (left->dimensions().empty()) return *right * left->offset;
  return std::nullopt;
}

std::vector<Affine> subscripts_of(const Program& program, const Expr& element, int rank) {
  std::vector<Affine> subscripts;
  for (const Expr& subscript : element.operands) {
    auto affine = affine_in(subscript, std::span(program.indices).first(rank));
    TESSEL_CHECK(affine, "a subscript in a sweep is not affine");
    subscripts.push_back(std::move(*affine));
  }
  return subscripts;
}

std::optional<std::vector<std::int64_t>> shift_of(const Program& program, const Expr& element,
                                                  int rank) {
  if (std::ssize(element.operands) != rank) return std::nullopt;
  std::vector<std::int64_t> shift;
  for (const Affine& subscript : subscripts_of(program, element, rank)) {
    const int d = shift.size();
    if (subscript.offset.rest || subscript.dimensions() != std::vector{d} ||
        !subscript.factors[d].is(1))
      return std::nullopt;
    shift.push_back(subscript.offset.constant);
  }
  return shift;
}

bool is_slice(const Expr& element, std::span<const VariableId> indices) {
  const auto is_normal = [&](const Expr& subscript) {
    const auto affine = affine_in(subscript, indices);
    return affine && affine->is_normal();
  };
  return !is_table(element) && std::ranges::all_of(element.operands, is_normal) &&
         std::ranges::any_of(indices, [&](const VariableId& index) {
           return !uses(element, {&index, 1});
         });
}

bool runs_over_axes(const Program& program, const Expr& element,
                    std::span<const VariableId> indices, const Region& region) {
  const auto runs_over = [&](const Expr& subscript, Axis axis) {
    for (int d = 0; d < region.rank(); ++d)
      if (is_variable(subscript, indices[d])) return region.axes[d] == axis;
    return false;
  };
  return std::ranges::equal(element.operands, program.arrays[array_of(element)].region.axes,
                            runs_over);
}

bool is_aligned(const Program& program, const Expr& element, const Region& region) {
  if (program.arrays[array_of(element)].region.axes != region.axes) return false;
  for (int d = 0; d < region.rank(); ++d)
    if (!is_variable(element.operands[d], program.indices[d])) return false;
  return true;
}

}  // namespace tessel::ir
