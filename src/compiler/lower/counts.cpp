#include "compiler/lower/counts.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "compiler/ir/affine.h"
#include "compiler/ir/effects.h"
#include "compiler/lower/derived_reductions.h"
#include "compiler/lower/strands.h"

namespace tessel::lower {
namespace {

Expr of_integers(Builtin function, std::vector<Expr> operands) {
  return builtin(function, Type::integer(), std::move(operands));
}
Expr less(Expr left, Expr right) { return apply(Op::less, Type::boolean(), {left, right}); }
Expr minus(Expr left, Expr right) { return apply(Op::subtract, Type::integer(), {left, right}); }

constexpr std::int64_t kModestIndex = std::int64_t{1} << 44, kLongestPeriod = 1 << 16;

/// How a count depends on one index. Between the `bounds` that it is compared with, the mask and
/// keys repeat every `period`, but for one key that may rise or fall with it.
struct Dependence {
  std::vector<Expr> bounds;
  std::int64_t period = 1;
  std::optional<int> sloping_key;
  bool falls = false;
};

/// If it is a sum of small multiples of the indices and a number. With modest indices, that is
/// under 2^60.
std::optional<Affine> modest_sum(const Expr& expr, std::span<const VariableId> indices) {
  const auto is_within = [](const Term& term, std::int64_t most) {
    return !term.rest && -most <= term.constant && term.constant <= most;
  };
  const auto is_small = [&](const Term& factor) { return is_within(factor, 1 << 12); };
  const auto sum = affine_in(expr, indices);
  return sum && is_within(sum->offset, kModestIndex) && std::ranges::all_of(sum->factors, is_small)
             ? sum
             : std::nullopt;
}

bool is_comparison(const Expr& expr) { return expr.op >= Op::equal && expr.op <= Op::less_equal; }

/// The values of `index` at which `side` equals `other`, if it is like `j`, `i - j` or `abs(j -
/// i)`.
std::vector<Expr> solutions(const Expr& side, const Expr& other, const VariableId& index,
                            std::span<const VariableId> all) {
  if (is_variable(side, index)) return {other};
  const Expr& sum = side.builtin == Builtin::abs ? side.operands[0] : side;
  if (side.type != Type::integer() || !modest_sum(sum, all)) return {};
  const Affine line = *affine_in(sum, {&index, 1});
  if (!line.factors[0].is(1) && !line.factors[0].is(-1)) return {};
  constexpr std::int64_t kFar = std::int64_t{1} << 61;
  const Expr near = of_integers(
      Builtin::max, {integer(-kFar), of_integers(Builtin::min, {other, integer(kFar)})});
  std::vector<Expr> found{near};
  if (&sum != &side) found.push_back(minus(integer(0), near));
  for (Expr& value : found)
    value = multiply(line.factors[0].expr(), minus(value, line.offset.expr()));
  return found;
}

/// If `expr` is like `(i + 2 * j) % 3`, a step in `index` that leaves it unchanged.
std::optional<std::int64_t> period_of(const Expr& expr, const VariableId& index,
                                      std::span<const VariableId> all) {
  if (expr.builtin != Builtin::remainder || expr.type != Type::integer() ||
      !uses(expr, {&index, 1}))
    return std::nullopt;
  const std::int64_t period = constant_of(expr.operands[1]).value_or(0);
  if (period <= 0 || period > kLongestPeriod) return std::nullopt;
  // An overflow would break the rhythm, except of a power of two.
  const auto sum = std::has_single_bit(std::uint64_t(period))
                       ? affine_in(expr.operands[0], {&index, 1})
                       : modest_sum(expr.operands[0], all);
  return sum ? std::optional(period) : std::nullopt;
}

/// Nothing if the count has any other use for the index. `all` has the enclosing indices too.
std::optional<Dependence> dependence_on(Builder& builder, Expr count, const VariableId& index,
                                        std::span<const VariableId> all) {
  constexpr std::size_t kMostBounds = 2;  // The code grows with their square.
  tree::Reduce& use = count.reduce[0];
  const auto rewrite_all = [&](const auto& change) {
    for (auto* parts : {&use.domain.mask, &use.keys})
      for (Expr& part : *parts) rewrite(part, change);
  };
  // It stands for a comparison that has been seen to. A bound that has one in it is not fixed.
  const VariableId compared = builder.new_local("", Type::boolean());
  const auto is_bound = [&](const Expr& other) {
    return !uses(other, std::array{index, compared}) && !names_array(other) &&
           !needs_guard(builder.program, other);
  };
  Dependence found;
  rewrite_all([&](Expr& part) {
    if (!is_comparison(part)) return;
    for (const int side : {0, 1}) {
      const Expr& other = part.operands[1 - side];
      const std::vector<Expr> bounds = solutions(part.operands[side], other, index, all);
      if (bounds.empty() || !is_bound(other)) continue;
      found.bounds.insert(found.bounds.end(), bounds.begin(), bounds.end());
      part = builder.read(compared);
      return;
    }
  });
  rewrite_all([&](Expr& part) {
    const auto period = period_of(part, index, all);
    if (!period || std::lcm(found.period, *period) > kLongestPeriod) return;
    found.period = std::lcm(found.period, *period);
    part = builder.read(builder.new_local("", Type::integer()));
  });
  for (int k = 0; k < std::ssize(use.keys) && found.period == 1 && !found.sloping_key; ++k) {
    const auto key = affine_in(use.keys[k], {&index, 1});
    if (!key || !(key->factors[0].is(1) || key->factors[0].is(-1))) continue;
    found.sloping_key = k;
    found.falls = key->factors[0].is(-1);
    use.keys[k] = key->offset.expr();
    if (!uses(use.keys[k], use.domain.indices)) return std::nullopt;  // As many keys as indices.
  }
  if (uses(count, {&index, 1}) || found.bounds.size() > kMostBounds) return std::nullopt;
  return found;
}

/// The positions in `range` at which a comparison with one of the bounds may change, and 0.
std::vector<Expr> starts_of_runs(const Expr& range, const std::vector<Expr>& bounds) {
  const Expr first = of_integers(Builtin::range_first, {range});
  const Expr last = of_integers(
      Builtin::range_index, {range, minus(of_integers(Builtin::range_count, {range}), integer(1))});
  const auto after = [&](const Expr& index) {
    return add(
        of_integers(Builtin::range_position, {range, of_integers(Builtin::min, {index, last})}),
        integer(1));
  };
  std::vector<Expr> starts{integer(0)};
  for (const Expr& bound : bounds) {
    starts.push_back(select(less(first, bound), after(minus(bound, integer(1))), integer(0)));
    starts.push_back(select(less(bound, first), integer(0), after(bound)));
  }
  return starts;
}

/// Some positions, from `first` up to `end`, a period apart.
struct Run {
  Expr first, end, exists;
};

/// The runs begin at `starts`, which are in no order, and at each position up to a period later.
/// One that begins where an earlier one does is empty.
Run run_with(const Expr& number, const Expr& range, const std::vector<Expr>& starts,
             std::int64_t period) {
  const Expr size = of_integers(Builtin::range_count, {range});
  const Expr which =
      period == 1 ? number : apply(Op::divide, Type::integer(), {number, integer(period)});
  Expr start = starts[0];
  for (int k = 1; k < std::ssize(starts); ++k)
    start = select(equal(which, integer(k)), starts[k], start);
  Run run{add(start, period == 1 ? integer(0) : minus(number, multiply(which, integer(period)))),
          size, boolean(true)};
  for (int k = 0; k < std::ssize(starts); ++k) {
    run.end = of_integers(Builtin::min, {run.end, select(less(start, starts[k]), starts[k], size)});
    run.exists = both(run.exists, negation(both(less(integer(k), which), equal(start, starts[k]))));
  }
  run.exists = both(less(run.first, run.end), run.exists);
  return run;
}

/// Makes `index` number the runs. The index at one position of each stands for all of it.
Expr by_runs(Expr count, VariableId index, const Expr& range, const Run& run,
             const Expr& position) {
  rewrite(count, [&](Expr& part) {
    if (is_variable(part, index)) part = of_integers(Builtin::range_index, {range, position});
  });
  std::vector<Expr>& mask = count.reduce[0].domain.mask;
  mask = {mask.empty() ? run.exists : both(run.exists, mask[0])};
  return count;
}

/// How many stretches of keys cover each one, given how many begin and end there.
Expr lower_overlaps(Builder& builder, const Expr& beginning, const Expr& ending, int dimension,
                    const Site& site) {
  const VariableId key = site.space.indices[dimension],
                   along = builder.new_local("", Type::integer());
  const Expr ends = lower_dense_reduce(builder, ending, site);
  Expr change = minus(lower_dense_reduce(builder, beginning, site), ends);
  rewrite(change, [&](Expr& part) {
    if (is_variable(part, key)) part.id = along.value;
  });
  Expr open = beginning;
  open.reduce[0] = {.form = tree::Reduce::Form::scan,
                    .reduction = beginning.reduce[0].reduction,
                    .domain = {{along}, axis(builder.program, site.space.region, dimension)},
                    .inputs = {std::move(change)},
                    .at = {builder.read(key)}};
  return add(lower_dense_reduce(builder, open, site), ends);
}

}  // namespace

Region unnamed_indices(Builder& builder, std::int64_t count) {
  const Region runs = builder.unknown_region(1, true);
  builder.emit(Scalar{{tree::Declare{runs.variable, region_from({count})}, builder.span}});
  builder.program.lists[runs.axes[0].number] = {};
  return runs;
}

Expr count_of_elements(Builder& builder, Expr expr) {
  tree::Reduce& use = expr.reduce[0];
  expr.type = Type::integer();
  use.reduction = declare_sum(builder.program.source, "count", expr.span, expr.type);
  use.parameters.clear();
  use.inputs = {integer(1)};
  return expr;
}

Expr can_be_counted(const Builder& builder, const Expr& use, const Region& region) {
  const bool minds_overflow = contains(use, [](const Expr& part) {
    const auto is_computed = [](const Expr& side) {
      return side.type == Type::integer() && !side.operands.empty() && !names_array(side);
    };
    if (is_comparison(part)) return std::ranges::any_of(part.operands, is_computed);
    return part.builtin == Builtin::remainder &&
           !std::has_single_bit(std::uint64_t(constant_of(part.operands[1]).value_or(1)));
  });
  Expr can = boolean(true);
  for (int d = 0; d < region.rank(); ++d) {
    const Expr range = axis(builder.program, region, d);
    can = both(can, less(integer(0), builder.count_of(region, d)));
    if (!minds_overflow) continue;
    can = both(can, both(less(integer(-kModestIndex), of_integers(Builtin::range_first, {range})),
                         less(of_integers(Builtin::range_last, {range}), integer(kModestIndex))));
  }
  return can;
}

Expr has_at_most(const Builder& builder, const Region& region, std::int64_t indices) {
  return apply(Op::less_equal, Type::boolean(),
               {times_size(builder, integer(1), region), as_real(integer(indices))});
}

Expr lower_count(Builder& builder, Expr count, const Region& region, const Site& site) {
  const std::vector<VariableId> indices = count.reduce[0].domain.indices;
  std::vector<VariableId> all = site.space.indices, visited;
  all.insert(all.end(), indices.begin(), indices.end());
  std::vector<std::pair<Region, int>> dimensions;
  const Expr written = count;
  Expr copies = integer(1);
  bool has_bounds = false;
  std::optional<int> sloping_key;
  std::optional<Expr> ending;  // Then `count` is of the runs that begin at each key.
  for (int d = 0; d < region.rank(); ++d) {
    const VariableId index = indices[d];
    if (!uses(count, {&index, 1}) && !(visited.empty() && d + 1 == region.rank())) {
      copies = multiply(copies, builder.count_of(region, d));
      continue;
    }
    visited.push_back(index);
    dimensions.emplace_back(region, d);
    auto found = ending ? std::nullopt : dependence_on(builder, count, index, all);
    // Runs of earlier indices hide that a sum is modest. Without bounds they do not depend on this
    // one, so its period is as written.
    if (!found && !ending && !has_bounds) {
      found = dependence_on(builder, written, index, all);
      if (found && (found->sloping_key || !found->bounds.empty())) found.reset();
    }
    if (!found || (has_bounds && !found->bounds.empty()) ||
        (found->sloping_key &&
         !(region.axes[d].unit_stride && site.space.region.axes[*found->sloping_key].unit_stride)))
      continue;
    has_bounds |= !found->bounds.empty();
    const Expr range = axis(builder.program, region, d);
    const std::vector<Expr> starts = starts_of_runs(range, found->bounds);
    const Run run = run_with(builder.read(index), range, starts, found->period);
    dimensions.back() = {unnamed_indices(builder, std::ssize(starts) * found->period), 0};
    const Expr last = minus(run.end, integer(1));
    if ((sloping_key = found->sloping_key))
      ending = by_runs(count, index, range, run, found->falls ? run.first : last);
    count = by_runs(count, index, range, run, found->falls ? last : run.first);
    if (ending) continue;
    const Expr steps =
        apply(Op::divide, Type::integer(), {minus(last, run.first), integer(found->period)});
    count.reduce[0].inputs = {multiply(count.reduce[0].inputs[0], add(steps, integer(1)))};
  }
  const Region all_runs = builder.product(dimensions);
  const Expr runs = builder.read(all_runs.variable);
  for (Expr* use : {&count, ending ? &*ending : &count}) {
    use->reduce[0].domain.indices = visited;
    use->reduce[0].domain.region = runs;
  }
  return multiply(ending ? lower_overlaps(builder, count, *ending, *sloping_key, site)
                         : lower_dense_reduce(builder, count, site),
                  builder.read(builder.hold(copies)));
}

}  // namespace tessel::lower
