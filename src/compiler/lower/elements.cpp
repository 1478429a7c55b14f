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

/// A subscript that is a shift by one, but at one end of its index's range.
struct BentShift {
  int dimension = 0;
  bool rises = false;
  Expr at_end;
  std::optional<Expr> period;  // It is so if the range is 0..period, or else if it starts at 0.
};

/// Knows `(i + 1) % n` and `min(i + 1, n - 1)`, and the same downwards.
std::optional<BentShift> as_bent(const Builder& builder, const Expr& subscript,
                                 const Space& space) {
  const bool turns = subscript.builtin == Builtin::remainder;
  if (!turns && subscript.builtin != Builtin::min && subscript.builtin != Builtin::max)
    return std::nullopt;
  const bool is_second = !turns && !uses(subscript.operands[0], space.indices);
  const auto sum = affine_in(subscript.operands[is_second], space.indices);
  const Expr& other = subscript.operands[!is_second];
  if (!sum || sum->dimensions().size() != 1 || !sum->factors[sum->dimensions()[0]].is(1))
    return std::nullopt;
  BentShift shift{sum->dimensions()[0], sum->offset.constant == 1, other};
  if (subscript.builtin == Builtin::max)
    return sum->offset.is(-1) && constant_of(other) == 0 ? std::optional(shift) : std::nullopt;
  if (turns) {
    const Expr& period = shift.period.emplace(other.op == Op::nonzero ? other.operands[0] : other);
    const Expr last = add(period, integer(-1));
    const bool falls = sum->offset.constant == -1 || constant_of(last) == sum->offset.constant;
    if ((sum->offset.rest && !same(*sum->offset.rest, period)) || (!shift.rises && !falls))
      return std::nullopt;
    shift.at_end = shift.rises ? integer(0) : last;
  } else {
    if (!sum->offset.is(1)) return std::nullopt;
    const bool is_less_one = other.op == Op::subtract && constant_of(other.operands[1]) == 1;
    shift.period = is_less_one ? other.operands[0] : add(other, integer(1));
  }
  return builder.is_constant(*shift.period) ? std::optional(shift) : std::nullopt;
}

/// Gives the element as a shift and a read of one end, for the first subscript that is bent so.
/// Both its index and the array must run over the whole range.
std::optional<Expr> as_bent_shift(Builder& builder, const Expr& element, const Site& site) {
  if (is_table(element) || builder.may_be_sparse.contains(array_of(element))) return std::nullopt;
  std::optional<BentShift> shift;
  std::size_t a = 0;
  for (std::size_t k = element.operands.size(); k-- > 0;) {
    if (affine_in(element.operands[k], site.space.indices)) continue;
    shift = as_bent(builder, element.operands[a = k], site.space);
    if (!shift) break;
  }
  if (!shift) return std::nullopt;
  const auto& [d, rises, at_end, period] = *shift;
  const Region& region = site.space.region;
  const bool is_whole =
      period ? builder.equates_equals(
                   builtin(Builtin::range_equal, Type::boolean(),
                           {axis(builder.program, region, d),
                            apply(Op::range, Type::region(1), {integer(0), *period})}))
             : constant_of(builder.first_of(region, d)) == 0 && region.axes[d].unit_stride;
  if (!is_whole || region.axes[d] != builder.program.arrays[array_of(element)].region.axes[a])
    return std::nullopt;

  const Expr index = builder.read(site.space.indices[d]);
  const Expr is_at_end = equal(index, rises ? add(*period, integer(-1)) : integer(0));
  const auto read = [&](const Expr& subscript, const Expr& where) {
    Expr moved = element;
    moved.operands[a] = subscript;
    return lower_element(builder, std::move(moved), {site.space, both(site.guard, where)});
  };
  const Expr other_end = read(at_end, is_at_end);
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
  if (auto shift = as_bent_shift(builder, element, site)) return std::move(*shift);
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
