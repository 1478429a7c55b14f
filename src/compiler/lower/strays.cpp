#include "compiler/lower/strays.h"

#include <algorithm>
#include <ranges>

#include "compiler/ir/affine.h"
#include "compiler/ir/effects.h"
#include "compiler/lower/counts.h"
#include "compiler/lower/derived_reductions.h"
#include "compiler/lower/hazards.h"
#include "compiler/lower/patterns.h"
#include "compiler/lower/queries.h"
#include "compiler/lower/sparse_zeros.h"

namespace tessel::lower {
namespace {

/// A second or so. A statement on a vast array must not take for ever to rule out a mistake.
constexpr std::int64_t kMostVisits = std::int64_t{1} << 30;
constexpr std::int64_t kMostNumbered = std::int64_t{1} << 62;  // By a sweep.
/// A few milliseconds, and it finds a mistake that shows at one index in ten thousand.
constexpr std::int64_t kSampleSize = 1 << 16;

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
    const auto [indices, region] = followed_by(builder_, space_, {x});
    const tree::Domain domain{indices, builder_.read(region.variable)};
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

/// Likewise, that it is never zero.
Expr is_never_zero(Builder& builder, const Space& space, const Expr& number) {
  Intervals intervals(builder, space);
  const auto bounds = intervals.of(converted(number, Type::integer()));
  if (!bounds) return boolean(false);
  return both(intervals.are_valid,
              either(less(integer(0), bounds->low), less(bounds->high, integer(0))));
}

/// Emits a search of all a space for errors. Each must be looked for after those that the program
/// would meet on its way to it.
class Search {
 public:
  Search(Builder& builder, const Space& space) : builder_(builder), space_(space) {}

  void find_outside(const Expr& subscript, const Expr& range, bool unit_stride, const Expr& guard) {
    // Comparisons are quicker to count.
    const std::vector<Expr> outsides =
        unit_stride
            ? std::vector{less(subscript, of_integers(Builtin::range_first, {range})),
                          negation(less(subscript, of_integers(Builtin::range_end, {range})))}
            : std::vector{
                  negation(builtin(Builtin::range_contains, Type::boolean(), {range, subscript}))};
    const bool is_fixed = !uses(range, space_.indices) && !names_array(range) &&
                          !needs_guard(builder_.program, range);
    find_unless(is_fixed ? is_bounded_by(builder_, space_, subscript, range) : boolean(false),
                guard, outsides);
  }

  /// Those of the value's conditions and whole factors. A pattern's hazards see to the rest of it.
  void find_in_conditions(const Expr& value, const Expr& guard, bool is_factor = false) {
    if (is_factor && is_whole_and_unseen(value)) return find_in(value, guard);
    for (std::size_t i = 0; i < value.operands.size(); ++i) {
      if (is_lazy(value) && i == 0)
        find_in(value.operands[0], guard);
      else if (is_always_evaluated(value, i))
        find_in_conditions(value.operands[i], guard_of_operand(value, i, guard),
                           is_factor || is_product(value));
    }
  }

  void find_in(const Expr& value, const Expr& guard) {
    if (is_table(value)) return;
    for (std::size_t i = 0; i < value.operands.size(); ++i)
      if (is_always_evaluated(value, i))
        find_in(value.operands[i], guard_of_operand(value, i, guard));
    if (value.op == Op::nonzero) {
      const Expr& number = value.operands[0];
      find_unless(is_never_zero(builder_, space_, number), guard,
                  {apply(Op::equal, Type::boolean(), {number, zero(number.type)})});
    } else if (value.op == Op::within) {
      find_outside(value.operands[0],
                   apply(Op::range, Type::region(1), {value.operands[1], value.operands[2]}), true,
                   guard);
    } else if (value.op == Op::element) {
      find_in_element(value, guard);
    } else if (value.op == Op::reduce) {
      find_in_reduction(value, guard);
    } else if ((value.op == Op::call || value.op == Op::extern_call) && can_fail(value)) {
      evaluate(value, guard);
    }
  }

  /// A bool: whether none was found. In a vast space, one that is found is reported as `what`.
  Expr end(const std::string& what) {
    if (!none_) return boolean(true);
    const auto fail = [&] { builder_.emit(Fail{{{"at some index, " + what}}}); };
    builder_.emit(If{builder_.hold(either(builder_.read(*none_), is_in_reach(space_))),
                     {},
                     builder_.collect(fail)});
    return builder_.read(*none_);
  }

 private:
  /// Zero times a whole number is zero, so no hazard looks at one that can only stray.
  bool is_whole_and_unseen(const Expr& factor) const {
    const bool is_whole =
        factor.op == Op::convert
            ? !factor.operands[0].type.is_float() && !factor.operands[0].type.is_complex()
            : factor.type.is_integer() && has_plain_subscripts(factor);
    return is_whole && is_safe_anywhere(builder_, factor);
  }

  /// A factor need not be, beside a zero that wins.
  bool is_always_evaluated(const Expr& value, std::size_t operand) const {
    return !is_product(value) ||
           (operand < 2 && constant_of(zero_wins(builder_, value, 1 - operand)) == 0);
  }

  template <class Code>
  bool can_fail(const Code& code) const {
    return EffectAnalysis(builder_.program).of(code).can_fail;
  }

  /// For what cannot be looked into.
  void evaluate(const Expr& value, const Expr& guard) {
    find_unless(boolean(false), guard, {after(value, boolean(false))});
  }

  void find_in_reduction(const Expr& value, const Expr& guard) {
    if (!uses(value, space_.indices)) return;
    const tree::Reduce& reduce = value.reduce[0];
    const tree::Domain& domain = reduce.domain;
    const bool is_fold = reduce.form == tree::Reduce::Form::fold;
    if (!is_fold || space_.indices.size() + domain.indices.size() > kernel::kMaxRank ||
        names_array(domain.region) || needs_guard(builder_.program, domain.region)) {
      if (can_fail(value) || ((is_fold || follows_fewer(value, space_.indices)) &&
                              reduction_may_fail(builder_, value)))
        evaluate(value, guard);
      return;
    }
    const Space outer = space_, own = lower_space(builder_, domain);
    std::vector<std::pair<Region, int>> dimensions;
    for (const Region& region : {outer.region, own.region})
      for (int d = 0; d < region.rank(); ++d) dimensions.emplace_back(region, d);
    space_.region = builder_.product(dimensions);
    space_.indices.insert(space_.indices.end(), own.indices.begin(), own.indices.end());
    Expr taken = both(has_indices(builder_, own.region), guard);
    for (const Expr& mask : domain.mask) {
      find_in(mask, taken);
      taken = both(taken, mask);
    }
    for (const Expr& input : reduce.inputs) find_in(input, taken);
    space_ = outer;
    for (const Expr& parameter : reduce.parameters) find_in(parameter, guard);
    if (can_fail(reduce.reduction)) evaluate(value, guard);
  }

  void find_in_element(const Expr& element, const Expr& guard) {
    const Array array = builder_.program.arrays[array_of(element)];
    const Expr has_none = has_border(array, Border::none);
    for (int d = 0; d < array.region.rank() && constant_of(has_none) != 0; ++d)
      if (!builder_.runs_over_axis(space_, element, d))
        find_outside(element.operands[d], axis(builder_.program, array.region, d),
                     array.region.axes[d].unit_stride, both(has_none, guard));
  }

  void find_unless(Expr is_ruled_out, const Expr& guard, const std::vector<Expr>& flags) {
    if (!none_) {
      none_ = builder_.new_variable("", Type::boolean());
      builder_.assign(*none_, boolean(true));
    }
    const auto find = [&] {
      for (const Expr& flag : flags) require_none(both(guard, flag));
    };
    const Expr is_needless = either(std::move(is_ruled_out), negation(builder_.read(*none_)));
    builder_.emit(If{builder_.hold(is_needless), {}, builder_.collect(find)});
  }

  /// Looks for an index where the flag holds, in the first way that is sure and quick. Failing
  /// those, it tries two that are only quick.
  void require_none(const Expr& flag) {
    Space space = followed_by(builder_, space_, {flag});
    if (space.indices.empty())
      space = {{builder_.new_local("", Type::integer())}, unnamed_indices(builder_, 1)};
    const Expr count = count_where(space, flag);
    const VariableId found = builder_.new_variable("", Type::integer());
    const auto count_if = [&](Expr condition, const std::function<Expr()>& way) {
      const Expr is_unknown = less(builder_.read(found), integer(0));
      builder_.emit(If{builder_.hold(both(is_unknown, std::move(condition))),
                       builder_.collect([&] { builder_.assign(found, way()); }),
                       {}});
    };
    builder_.assign(found, integer(-1));
    const bool reduces = contains(flag, [](const Expr& part) { return part.op == Op::reduce; });
    if (!reduces && !reads_sparse(builder_, flag))
      count_if(can_be_counted(builder_, count, space.region),
               [&] { return lower_count(builder_, count, space.region, {}, kMostVisits); });
    // A reduction may take as long as all the indices that the flag does not follow.
    count_if(either(is_in_reach(reduces ? space_ : space), lower_is_listable(space, flag)),
             [&] { return lower_value(builder_, count); });
    if (!reduces) {
      if (reads_only_lines(space, flag))
        count_if(has_at_most(builder_, space.region, kMostNumbered),
                 [&] { return select(lower_box_search(space, flag), integer(1), integer(-1)); });
      count_if(boolean(true), [&] { return lower_value(builder_, in_sample(space, flag)); });
    }
    builder_.assign(*none_, both(builder_.read(*none_), less(builder_.read(found), integer(1))));
  }

  /// A bool: whether the flag has one value at all the zeros of some arrays that are now sparse. To
  /// count it then takes the time of their entries.
  Expr lower_is_listable(const Space& space, const Expr& flag) {
    auto pattern = mask_pattern(builder_, {.mask = {flag}}, space.indices);
    if (const auto rest = background_of(builder_, flag, space.indices, Signs::ignored);
        rest && !pattern)
      pattern = rest->pattern;
    const auto is_thin = [&](const Expr* leaf) { return follows_fewer(*leaf, space.indices); };
    if (!pattern || leaves_of(*pattern).empty() ||
        std::ranges::any_of(leaves_of(*pattern), is_thin))
      return boolean(false);
    return builder_.read(emit_test(builder_, space, *pattern));
  }

  /// Whether a sweep can read all that the flag does in place, however vast its space.
  bool reads_only_lines(const Space& space, const Expr& flag) const {
    const auto is_along_one = [&](const Expr& subscript) {
      const auto line = affine_in(subscript, space.indices);
      return line && line->dimensions().size() <= 1 &&
             std::ranges::all_of(line->factors, &Term::is_near) &&
             !needs_guard(builder_.program, subscript);
    };
    return !reads_sparse(builder_, flag) && !contains(flag, [&](const Expr& part) {
      return part.op == Op::element &&
             (is_table(part) || builder_.sparse_temporaries.contains(array_of(part)) ||
              !std::ranges::all_of(part.operands, is_along_one));
    });
  }

  /// A bool: whether the flag was seen to hold in a box that its support does not rule out.
  Expr lower_box_search(const Space& space, const Expr& flag) {
    const ArrayId errors = builder_.temporary("an error", Type::boolean(), space.region);
    builder_.may_be_sparse.insert(errors);
    const VariableId are_none = builder_.new_variable("", Type::boolean());
    builder_.emit_sweep(space, {Append{.array = errors,
                                       .value = lower_value(builder_, flag, {space}),
                                       .replaces = true,
                                       .if_few = are_none,
                                       .is_search = true}});
    return negation(builder_.read(are_none));
  }

  Expr count_where(const Space& space, const Expr& flag) const {
    Expr count{.op = Op::reduce, .type = Type::integer(), .span = builder_.span};
    count.reduce = {{.reduction = builder_.count,
                     .domain = {space.indices, builder_.read(space.region.variable), {flag}},
                     .inputs = {integer(1)}}};
    return count;
  }

  /// The indices are scattered all over the space, and are the same in every run.
  Expr in_sample(const Space& space, Expr flag) {
    const Space draws{{builder_.new_local("", Type::integer())},
                      unnamed_indices(builder_, kSampleSize)};
    rewrite(flag, [&](Expr& part) {
      for (int d = 0; d < space.region.rank(); ++d) {
        if (!is_variable(part, space.indices[d])) continue;
        const Expr bits =
            of_integers(Builtin::random_bits, {integer(d), builder_.read(draws.indices[0])});
        part = of_integers(
            Builtin::range_index,
            {axis(builder_.program, space.region, d),
             of_integers(Builtin::remainder, {bits, builder_.count_of(space.region, d)})});
      }
    });
    return count_where(draws, flag);
  }

  Expr is_in_reach(const Space& space) const {
    return has_at_most(builder_, space.region, kMostVisits);
  }

  Builder& builder_;
  Space space_;  // Inside a reduction, it has that one's indices too.
  std::optional<VariableId> none_;
};

}  // namespace

Expr lower_stays_inside(Builder& builder, const Space& space, const std::vector<Expr>& mask,
                        const std::vector<Expr>& subscripts, const Region& target) {
  Search search(builder, space);
  const Expr guard = mask.empty() ? boolean(true) : mask[0];
  for (int d = 0; d < target.rank(); ++d) {
    const auto is_its_axis = [&](int own) {
      return is_variable(subscripts[d], space.indices[own]) &&
             space.region.axes[own] == target.axes[d];
    };
    if (std::ranges::any_of(std::views::iota(0, space.region.rank()), is_its_axis)) continue;
    search.find_in(subscripts[d], guard);
    search.find_outside(subscripts[d], axis(builder.program, target, d), target.axes[d].unit_stride,
                        guard);
  }
  return search.end("a key or the element to be stored to is outside its region, or has no value");
}

Expr lower_conditions_succeed(Builder& builder, const Space& space, const std::vector<Expr>& mask,
                              const std::vector<Expr>& values) {
  Search search(builder, space);
  for (const Expr& condition : mask) search.find_in(condition, boolean(true));
  for (const Expr& value : values)
    search.find_in_conditions(value, mask.empty() ? boolean(true) : mask[0]);
  return search.end("a condition divides by zero, or has a subscript that is outside its array");
}

}  // namespace tessel::lower
