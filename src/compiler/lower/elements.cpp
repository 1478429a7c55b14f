// Reading arrays inside sweeps.

#include <algorithm>
#include <ranges>

#include "compiler/ir/affine.h"
#include "compiler/ir/effects.h"
#include "compiler/lower/values.h"

namespace tessel::lower {
namespace {

Expr check(Op op, std::vector<Expr> operands, std::string message, Span span) {
  return {op, Type::integer(), span, std::move(operands), 0, std::move(message)};
}

/// A bool, for use in a sweep over `swept`. A border that repeats elements needs some to repeat.
Expr lacks_values_outside(const Builder& builder, const Array& array, const Region& swept) {
  Expr is_empty = boolean(false);
  for (int d = 0; d < array.region.rank(); ++d)
    if (!std::ranges::count(swept.axes, array.region.axes[d]))
      is_empty = either(is_empty, equal(builder.count_of(array.region, d), integer(0)));
  return either(has_border(array, Border::none),
                both(negation(has_border(array, Border::constant)), is_empty));
}

/// An affine read fetches the box around its indices, which for `table[i * k]` with a border can be
/// far larger than the table. A stride that is known only at run time may be any size.
bool may_stride_far_outside(const Builder& builder, const Expr& element, const Site& site) {
  if (constant_of(builder.program.arrays[array_of(element)].border) == int(Border::none))
    return false;
  for (const Expr& subscript : element.operands)
    if (const auto affine = affine_in(subscript, site.space.indices))
      if (!std::ranges::all_of(affine->factors, &Term::is_near)) return true;
  return false;
}

/// Whether the element is like `A[i, i]` of a sparse array. An affine read fetches the box around
/// its indices, which here would be the whole array.
bool is_sparse_diagonal(const Builder& builder, const Expr& element, const Space& space) {
  return builder.may_be_sparse.contains(array_of(element)) &&
         std::ranges::any_of(space.indices, [&](const VariableId& index) {
           return std::ranges::count_if(element.operands, [&](const Expr& subscript) {
                    return uses(subscript, {&index, 1});
                  }) > 1;
         });
}

/// Marks an affine element, unless it cannot be outside its array in a sweep over the space.
Expr with_check(const Builder& builder, Expr element, const Space& space) {
  if (runs_over_axes(builder.program, element, space.indices, space.region)) return element;
  const Array& array = builder.program.arrays[array_of(element)];
  const Expr can_stray = lacks_values_outside(builder, array, space.region);
  if (constant_of(can_stray) == 0) return element;
  const Expr position = checked_position(builder, array.region, element.operands,
                                         builder.program.quoted_as_written(element), element.span);
  return checked_in_kernel(select(can_stray, position, integer(0)), element);
}

/// A subscript such as `(i + 1) % n`, where both i and the array run over 0..n, is a shift but at
/// one end, where it is the other end. Gives the element so, for the first such subscript.
std::optional<Expr> as_turned_shift(Builder& builder, const Expr& element, const Site& site) {
  if (is_table(element) || builder.may_be_sparse.contains(array_of(element))) return std::nullopt;
  const auto is_turned = [](const Expr& subscript) {
    return subscript.builtin == Builtin::remainder;
  };
  const auto unturned = [&](const Expr& subscript) {
    return affine_in(is_turned(subscript) ? subscript.operands[0] : subscript, site.space.indices);
  };
  const auto turned = std::ranges::find_if(element.operands, is_turned);
  if (turned == element.operands.end() ||
      !std::ranges::all_of(element.operands,
                           [&](const Expr& one) { return unturned(one).has_value(); }))
    return std::nullopt;
  const auto a = turned - element.operands.begin();
  const Expr& divisor = turned->operands[1];
  const Expr period = divisor.op == Op::nonzero ? divisor.operands[0] : divisor;
  const Affine sum = *unturned(*turned);
  if (sum.dimensions().size() != 1 || (sum.offset.rest && !same(*sum.offset.rest, period)) ||
      !builder.is_constant(period))
    return std::nullopt;
  const int d = sum.dimensions()[0];
  const bool rises = sum.offset.constant == 1;
  const bool falls =
      sum.offset.constant == -1 || constant_of(add(period, integer(-1))) == sum.offset.constant;
  const Expr is_whole = builtin(Builtin::range_equal, Type::boolean(),
                                {axis(builder.program, site.space.region, d),
                                 apply(Op::range, Type::region(1), {integer(0), period})});
  if (!sum.factors[d].is(1) || (!rises && !falls) || !builder.equates_equals(is_whole) ||
      site.space.region.axes[d] != builder.program.arrays[array_of(element)].region.axes[a])
    return std::nullopt;

  const Expr index = builder.read(site.space.indices[d]), last = add(period, integer(-1));
  const Expr is_at_end = equal(index, rises ? last : integer(0));
  const auto read = [&](const Expr& subscript, const Expr& where) {
    Expr moved = element;
    moved.operands[a] = subscript;
    return lower_element(builder, std::move(moved), {site.space, both(site.guard, where)});
  };
  const Expr other_end = read(rises ? integer(0) : last, is_at_end);
  return select(is_at_end, other_end,
                read(add(index, integer(rises ? 1 : -1)), negation(is_at_end)));
}

}  // namespace

Expr has_border(const Array& array, Border border) {
  return equal(array.border, integer(int(border)));
}

std::vector<Expr> fold_into(const Builder& builder, const Array& array,
                            std::vector<Expr> subscripts) {
  static const std::pair<Border, Builtin> kFolds[] = {{Border::clamp, Builtin::clamp_index},
                                                      {Border::wrap, Builtin::wrap_index},
                                                      {Border::reflect, Builtin::reflect_index}};
  for (std::size_t d = 0; d < subscripts.size(); ++d) {
    const std::vector operands{axis(builder.program, array.region, d), subscripts[d]};
    for (const auto& [border, fold] : kFolds)
      subscripts[d] = select(has_border(array, border), builtin(fold, Type::integer(), operands),
                             subscripts[d]);
  }
  return subscripts;
}

Expr unless_on_border(const Builder& builder, const Expr& element, Expr inside, Expr outside) {
  const Array& array = builder.program.arrays[array_of(element)];
  // The test stops at the first subscript that is outside, but a later one may still fail.
  for (const Expr& subscript : element.operands | std::views::drop(1))
    if (EffectAnalysis(builder.program).of(subscript).can_fail) outside = after(subscript, outside);
  return select(both(has_border(array, Border::constant),
                     negation(is_inside(builder, array.region, element.operands))),
                outside, inside);
}

Expr is_inside(const Builder& builder, const Region& region, const std::vector<Expr>& subscripts) {
  Expr inside = boolean(true);
  for (int d = 0; d < region.rank(); ++d)
    inside = both(inside, builtin(Builtin::range_contains, Type::boolean(),
                                  {axis(builder.program, region, d), subscripts[d]}));
  return inside;
}

Expr checked_position(const Builder& builder, const Region& region, int dimension,
                      const Expr& subscript, const std::string& what, Span span) {
  const Expr range = axis(builder.program, region, dimension);
  const Expr first = builder.first_of(region, dimension);
  const bool is_unit = region.axes[dimension].unit_stride;
  const Expr end = is_unit ? add(first, builder.count_of(region, dimension))
                           : builtin(Builtin::range_end, Type::integer(), {range});
  const Expr index =
      check(Op::within, {subscript, first, end}, "this index is outside " + what, span);
  if (is_unit) return apply(Op::subtract, Type::integer(), {index, first});
  const Expr hit = builtin(Builtin::range_contains, Type::boolean(), {range, index});
  return after(check(Op::nonzero, {apply(Op::convert, Type::integer(), {hit})},
                     "this index falls between the strides of " + what, span),
               builtin(Builtin::range_position, Type::integer(), {range, index}));
}

Expr checked_position(const Builder& builder, const Region& region,
                      const std::vector<Expr>& subscripts, const std::string& what, Span span) {
  Expr position = integer(0);
  for (int d = 0; d < region.rank(); ++d) {
    const Expr count = builder.count_of(region, d);
    const Expr here = checked_position(builder, region, d, subscripts[d], what, span);
    position = d == 0 ? here : add(multiply(position, count), here);
  }
  return position;
}

bool normalise_subscripts(Builder& builder, Expr& element, const Site& site) {
  std::vector<Affine> subscripts;
  for (const Expr& subscript : element.operands) {
    auto affine = affine_in(subscript, site.space.indices);
    if (!affine) return false;
    // Offsets are evaluated before the sweep, where the guard could not protect them.
    if (site.is_guarded() && needs_guard(builder.program, subscript)) return false;
    subscripts.push_back(std::move(*affine));
  }
  auto hoist = [&](Term& term) {
    if (term.is_normal()) return;
    if (needs_guard(builder.program, *term.rest))
      term.rest = select(has_indices(builder, site.space.region), *term.rest, integer(0));
    term.rest = builder.read(builder.hold(*term.rest));
  };
  for (std::size_t d = 0; d < subscripts.size(); ++d) {
    hoist(subscripts[d].offset);
    for (Term& factor : subscripts[d].factors) {
      if (factor.rest && factor.constant != 0) factor = {0, factor.expr()};
      hoist(factor);
    }
    element.operands[d] = subscripts[d].expr(builder.program, site.space.indices);
  }
  return true;
}

Expr lower_element(Builder& builder, Expr element, const Site& site) {
  if (auto shift = as_turned_shift(builder, element, site)) return std::move(*shift);
  if (may_stride_far_outside(builder, element, site) ||
      is_sparse_diagonal(builder, element, site.space) ||
      !normalise_subscripts(builder, element, site))
    return computed_read(std::move(element));
  // This alone decides who checks a read. The runtime checks the box of every element before the
  // sweep, unless it is marked here: under a guard only the kernel knows which are really read.
  return site.is_guarded() ? with_check(builder, std::move(element), site.space) : element;
}

Expr with_reads_checked(const Builder& builder, Expr lowered, const Space& space) {
  if (is_table(lowered) || lowered.builtin == Builtin::checked_in_kernel) return lowered;
  if (lowered.op == Op::element && !is_computed(lowered))
    return with_check(builder, std::move(lowered), space);
  for (Expr& operand : lowered.operands)
    operand = with_reads_checked(builder, std::move(operand), space);
  return lowered;
}

}  // namespace tessel::lower
