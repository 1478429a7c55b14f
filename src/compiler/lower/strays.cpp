#include "compiler/lower/strays.h"

#include <algorithm>
#include <ranges>

#include "compiler/lower/counts.h"
#include "compiler/lower/derived_reductions.h"
#include "compiler/lower/hazards.h"
#include "compiler/lower/patterns.h"

namespace tessel::lower {
namespace {

/// A second or so. A statement on a vast array must not take for ever to rule out a mistake.
constexpr std::int64_t kMostVisits = std::int64_t{1} << 30;

Expr less(Expr left, Expr right) { return apply(Op::less, Type::boolean(), {left, right}); }
Expr of_integers(Builtin function, std::vector<Expr> operands) {
  return builtin(function, Type::integer(), std::move(operands));
}

/// Works out, as the program runs, between which numbers an int lies all over a space.
class Intervals {
 public:
  struct Interval {
    Expr low, high;  // Both are included.
  };

  Intervals(Builder& builder, const Space& space) : builder_(builder), space_(space) {}

  std::optional<Interval> of(const Expr& x) {
    const std::optional<Interval> found = x.type == Type::integer() ? find(x) : std::nullopt;
    if (!found) return std::nullopt;
    return Interval{builder_.read(builder_.hold(found->low)),
                    builder_.read(builder_.hold(found->high))};
  }

  /// A bool: that nothing has wrapped, and each divisor is positive.
  Expr are_valid = boolean(true);

 private:
  std::optional<Interval> find(const Expr& x) {
    if (x.op == Op::nonzero) return of(x.operands[0]);
    if (!uses(x, space_.indices))
      return !names_array(x) && is_safe_anywhere(builder_, x) ? std::optional(Interval{x, x})
                                                              : std::nullopt;
    if (x.op == Op::variable) {
      const int d = std::ranges::find(space_.indices, VariableId(x.id)) - space_.indices.begin();
      const Expr range = axis(builder_.program, space_.region, d);
      return Interval{of_integers(Builtin::range_first, {range}),
                      of_integers(Builtin::range_last, {range})};
    }
    if (x.builtin == Builtin::remainder) {
      const auto divisor = of(x.operands[1]);
      if (!divisor) return std::nullopt;
      require(less(integer(0), divisor->low));
      return Interval{integer(0), add(divisor->high, integer(-1))};
    }
    if (x.builtin == Builtin::clamp) {
      const auto low = of(x.operands[1]), high = of(x.operands[2]);
      return low && high ? std::optional(spanning({low->low, low->high, high->low, high->high}))
                         : std::nullopt;
    }
    if (x.op == Op::select) {
      const auto one = of(x.operands[1]), other = of(x.operands[2]);
      return one && other ? std::optional(spanning({one->low, one->high, other->low, other->high}))
                          : std::nullopt;
    }
    if (x.op == Op::negate) return find(apply(Op::subtract, x.type, {integer(0), x.operands[0]}));
    if (x.op == Op::element || x.op == Op::convert) return of_values(x);
    if (x.builtin != Builtin::abs) return at_corners(x);
    const auto inside = of(x.operands[0]);
    if (!inside) return std::nullopt;
    require_below(*inside, kLargestTerm);
    return spanning({integer(0), of_integers(Builtin::abs, {inside->low}),
                     of_integers(Builtin::abs, {inside->high})});
  }

  /// Looks at all the values of what follows only some indices, such as `label[i]`.
  std::optional<Interval> of_values(const Expr& x) {
    if (!follows_fewer(x, space_.indices) || !is_safe_anywhere(builder_, x) ||
        contains(x, [&](const Expr& part) {
          for (std::size_t d = 0; part.op == Op::element && d < part.operands.size(); ++d)
            if (!builder_.runs_over_axis(space_, part, d)) return true;
          return part.op == Op::reduce;
        }))
      return std::nullopt;
    tree::Domain domain;
    std::vector<std::pair<Region, int>> dimensions;
    for (int d = 0; d < space_.region.rank(); ++d) {
      if (!uses(x, {&space_.indices[d], 1})) continue;
      domain.indices.push_back(space_.indices[d]);
      dimensions.emplace_back(space_.region, d);
    }
    const Region region = builder_.product(dimensions);
    domain.region = builder_.read(region.variable);
    const VariableId low = builder_.new_variable("", x.type),
                     high = builder_.new_variable("", x.type);
    const auto look = [&] {
      for (const auto& [end, which] :
           {std::pair(low, Builtin::min), std::pair(high, Builtin::max)}) {
        Expr extreme{.op = Op::reduce, .type = x.type, .span = builder_.span};
        extreme.reduce = {
            {.reduction = declare_extreme(builder_.program.source, which, builder_.span),
             .domain = domain,
             .inputs = {x}}};
        builder_.assign(end, lower_value(builder_, extreme));
      }
    };
    for (const VariableId end : {low, high}) builder_.assign(end, integer(0));
    const VariableId is_modest = builder_.hold(has_at_most(builder_, region, kMostVisits));
    builder_.emit(If{is_modest, builder_.collect(look), {}});
    require(builder_.read(is_modest));
    return Interval{builder_.read(low), builder_.read(high)};
  }

  /// For an operation that only rises or only falls with each operand, while the other stays.
  std::optional<Interval> at_corners(const Expr& x) {
    constexpr Op kMonotone[] = {Op::add, Op::subtract, Op::multiply, Op::divide};
    if (!std::ranges::count(kMonotone, x.op) && x.builtin != Builtin::min &&
        x.builtin != Builtin::max)
      return std::nullopt;
    auto left = of(x.operands[0]), right = of(x.operands[1]);
    if (!left || !right) return std::nullopt;
    for (const Interval& side : {*left, *right})
      require_below(side, x.op == Op::multiply ? kLargestFactor : kLargestTerm);
    if (x.op == Op::divide) {
      require(less(integer(0), right->low));
      for (Expr* end : {&right->low, &right->high})
        *end = of_integers(Builtin::max, {*end, integer(1)});
    }
    std::vector<Expr> corners;
    for (const Expr& first : {left->low, left->high})
      for (const Expr& second : {right->low, right->high})
        corners.emplace_back(x).operands = {first, second};
    return spanning(corners);
  }

  static Interval spanning(const std::vector<Expr>& values) {
    Interval all{values[0], values[0]};
    for (const Expr& value : std::span(values).subspan(1))
      all = {of_integers(Builtin::min, {all.low, value}),
             of_integers(Builtin::max, {all.high, value})};
    return all;
  }

  void require(Expr condition) { are_valid = both(are_valid, std::move(condition)); }
  void require_below(const Interval& x, std::int64_t size) {
    require(both(less(integer(-size), x.low), less(x.high, integer(size))));
  }

  static constexpr std::int64_t kLargestFactor = 1L << 31, kLargestTerm = 1L << 62;

  Builder& builder_;
  const Space& space_;
};

/// A bool: whether the subscript's bounds alone show that it stays in the range.
Expr is_bounded_by(Builder& builder, const Space& space, const Expr& subscript, const Expr& range) {
  Intervals intervals(builder, space);
  const auto bounds = intervals.of(subscript);
  if (!bounds) return boolean(false);
  const auto has = [&](const Expr& end) {
    return builtin(Builtin::range_contains, Type::boolean(), {range, end});
  };
  const Expr has_all_between = equal(of_integers(Builtin::range_stride, {range}), integer(1));
  return both(intervals.are_valid,
              both(has_all_between, both(has(bounds->low), has(bounds->high))));
}

/// Emits what sets `none` to false if the flag holds at any index of the space.
void require_none(Builder& builder, const Space& space, const Expr& flag, VariableId none) {
  Expr count{.op = Op::reduce, .type = Type::integer(), .span = builder.span};
  count.reduce = {{.reduction = builder.count,
                   .domain = {space.indices, builder.read(space.region.variable), {flag}},
                   .inputs = {integer(1)}}};
  const auto note = [&](const Expr& total) {
    builder.assign(none, both(builder.read(none), equal(total, integer(0))));
  };
  const auto visit = [&] {
    builder.emit(If{builder.hold(has_at_most(builder, space.region, kMostVisits)),
                    builder.collect([&] { note(lower_value(builder, count)); }),
                    {}});
  };
  if (reads_sparse(builder, flag) ||
      contains(flag, [](const Expr& part) { return part.op == Op::reduce; }))
    return visit();
  builder.emit(If{builder.hold(can_be_counted(builder, count, space.region)), builder.collect([&] {
                    note(lower_count(builder, count, space.region, {}, kMostVisits));
                  }),
                  builder.collect(visit)});
}

}  // namespace

Expr lower_stays_inside(Builder& builder, const Space& space, const std::vector<Expr>& mask,
                        const std::vector<Expr>& subscripts, const Region& target) {
  const VariableId stays = builder.new_variable("", Type::boolean());
  builder.assign(stays, boolean(true));
  bool is_looked_for = false;
  for (int d = 0; d < target.rank(); ++d) {
    const Expr &subscript = subscripts[d], range = axis(builder.program, target, d);
    const auto is_its_axis = [&](int own) {
      return is_variable(subscript, space.indices[own]) && space.region.axes[own] == target.axes[d];
    };
    if (std::ranges::any_of(std::views::iota(0, space.region.rank()), is_its_axis)) continue;
    is_looked_for = true;
    // Comparisons are quicker to count.
    const std::vector<Expr> outsides =
        target.axes[d].unit_stride
            ? std::vector{less(subscript, of_integers(Builtin::range_first, {range})),
                          negation(less(subscript, of_integers(Builtin::range_end, {range})))}
            : std::vector{
                  negation(builtin(Builtin::range_contains, Type::boolean(), {range, subscript}))};
    const auto count = [&] {
      for (const Expr& outside : outsides)
        require_none(builder, space, mask.empty() ? outside : both(mask[0], outside), stays);
    };
    const VariableId is_shown = builder.hold(is_bounded_by(builder, space, subscript, range));
    builder.emit(If{is_shown, {}, builder.collect(count)});
  }
  if (!is_looked_for) return boolean(true);
  const auto fail = [&] {
    builder.emit(
        Fail{{{"at some index, a key or the element to be stored to is outside its region"}}});
  };
  const Expr is_in_reach = has_at_most(builder, space.region, kMostVisits);
  builder.emit(
      If{builder.hold(either(builder.read(stays), is_in_reach)), {}, builder.collect(fail)});
  return builder.read(stays);
}

}  // namespace tessel::lower
