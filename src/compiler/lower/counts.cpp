#include "compiler/lower/counts.h"

#include <algorithm>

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

/// What the mask compares the index with, if the count has no other use for it.
std::vector<Expr> bounds_of(const Builder& builder, Expr count, const VariableId& index) {
  constexpr std::size_t kMostBounds = 2;  // The code grows with their square.
  const auto is_bound = [&](const Expr& other) {
    return !uses(other, {&index, 1}) && !names_array(other) &&
           !EffectAnalysis(builder.program).of(other).needs_guard();
  };
  std::vector<Expr> bounds;
  for (Expr& mask : count.reduce[0].domain.mask)
    rewrite(mask, [&](Expr& part) {
      if (part.op < Op::equal || part.op > Op::less_equal) return;
      for (const int side : {0, 1}) {
        if (!is_variable(part.operands[side], index) || !is_bound(part.operands[1 - side]))
          continue;
        bounds.push_back(part.operands[1 - side]);
        part = boolean(true);
        return;
      }
    });
  if (uses(count, {&index, 1}) || bounds.size() > kMostBounds) bounds.clear();
  return bounds;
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

/// Makes `index` number the runs that begin at `starts`, which are in no order. The first index of
/// each run stands for all of it. A run that begins where an earlier one does is empty.
void count_by_runs(Builder& builder, tree::Reduce& count, VariableId index, const Expr& range,
                   const std::vector<Expr>& starts) {
  const Expr size = of_integers(Builtin::range_count, {range}), run = builder.read(index);
  Expr start = starts[0];
  for (int k = 1; k < std::ssize(starts); ++k)
    start = select(equal(run, integer(k)), starts[k], start);
  Expr end = size, is_run = less(start, size);
  for (int k = 0; k < std::ssize(starts); ++k) {
    end = of_integers(Builtin::min, {end, select(less(start, starts[k]), starts[k], size)});
    is_run = both(is_run, negation(both(less(integer(k), run), equal(start, starts[k]))));
  }
  Expr& mask = count.domain.mask[0];
  rewrite(mask, [&](Expr& part) {
    if (is_variable(part, index)) part = of_integers(Builtin::range_index, {range, start});
  });
  mask = both(is_run, mask);
  count.inputs = {minus(end, start)};
}

}  // namespace

Expr count_of_elements(Builder& builder, Expr expr) {
  tree::Reduce& use = expr.reduce[0];
  expr.type = Type::integer();
  use.reduction = declare_sum(builder.program.source, "count", expr.span, expr.type);
  use.parameters.clear();
  use.inputs = {integer(1)};
  return expr;
}

Expr lower_count(Builder& builder, Expr count, const Region& region, const Site& site) {
  tree::Reduce& use = count.reduce[0];
  std::vector<VariableId> visited;
  std::vector<std::pair<Region, int>> dimensions;
  Expr copies = integer(1);
  bool has_runs = false;
  for (int d = 0; d < region.rank(); ++d) {
    const VariableId index = use.domain.indices[d];
    if (!uses(count, {&index, 1}) && !(visited.empty() && d + 1 == region.rank())) {
      copies = multiply(copies, builder.count_of(region, d));
      continue;
    }
    visited.push_back(index);
    dimensions.emplace_back(region, d);
    const std::vector<Expr> bounds = bounds_of(builder, count, index);
    if (has_runs || bounds.empty()) continue;
    has_runs = true;
    const Expr range = axis(builder.program, region, d);
    const std::vector<Expr> starts = starts_of_runs(range, bounds);
    count_by_runs(builder, use, index, range, starts);
    dimensions.back() = {builder.region(region_from({std::ssize(starts)})), 0};
  }
  use.domain.indices = visited;
  use.domain.region = builder.read(builder.product(dimensions).variable);
  return multiply(lower_dense_reduce(builder, count, site), builder.read(builder.hold(copies)));
}

}  // namespace tessel::lower
