#include "compiler/lower/joins.h"

#include <algorithm>

#include "compiler/ir/effects.h"
#include "compiler/ir/reduction_traits.h"
#include "compiler/lower/derived_reductions.h"
#include "compiler/lower/factors.h"
#include "compiler/lower/patterns.h"
#include "compiler/lower/sparse_zeros.h"
#include "compiler/lower/values.h"

namespace tessel::lower {
namespace {

using Indices = std::vector<VariableId>;

Indices joined(std::span<const VariableId> first, std::span<const VariableId> second) {
  Indices all(first.begin(), first.end());
  all.insert(all.end(), second.begin(), second.end());
  return all;
}

/// The part of a space that has these of its indices.
Space part_of(Builder& builder, const Space& space, Indices indices) {
  std::vector<std::pair<Region, int>> dimensions;
  for (VariableId index : indices)
    dimensions.emplace_back(space.region,
                            std::ranges::find(space.indices, index) - space.indices.begin());
  return {std::move(indices), builder.product(dimensions)};
}

Indices bound_by(const Builder& builder, const Expr& value, const Indices& indices) {
  const auto pattern = nonzero_pattern(builder, value, indices);
  return pattern ? indices_bound(*pattern, indices) : Indices();
}

/// Emits a sparse matrix that holds the value.
ArrayId emit_matrix(Builder& builder, const Space& space, int row_rank, const Expr& value) {
  const ArrayId matrix =
      builder.temporary("a factor of a product of matrices", value.type, space.region);
  plan::Array& info = builder.program.arrays[matrix].info;
  info.storage = Storage::sparse;
  info.factors = {row_rank, info.rank - row_rank};
  builder.may_be_sparse.insert(matrix);
  builder.emit(Clear{matrix});
  lower_parallel(builder, {space.indices, builder.read(space.region.variable)},
                 builder.at_index(matrix, space), value);
  return matrix;
}

}  // namespace

std::optional<NestedJoin> nest_join(Builder& builder, const Expr& sum,
                                    std::span<const VariableId> outer) {
  const tree::Domain& domain = sum.reduce[0].domain;
  if (domain.indices.size() < 2 || !is_plain_sum(builder, sum) || needs_guard(builder.program, sum))
    return std::nullopt;
  const Indices all = joined(outer, domain.indices),
                bound = bound_by(builder, sum.reduce[0].inputs[0], all);
  Factors rest(builder, sum.reduce[0].inputs[0], Factors::Quotients::whole);
  const std::vector<Expr> hazards = of_regrouping(rest.factors);
  auto binds_all = [&](const Expr& factor) { return bound_by(builder, factor, all) == bound; };
  if (std::ranges::any_of(rest.factors, binds_all)) return std::nullopt;

  // The best index to sum first is the one whose factors follow the fewest others.
  std::optional<std::pair<std::size_t, VariableId>> best;
  for (const VariableId& index : domain.indices) {
    Factors others = rest;
    const Expr inner = others.take_users({&index, 1}).product(builder, sum.type);
    const std::pair candidate{bound_by(builder, inner, all).size(), index};
    if (candidate.first > 0 && !bound_by(builder, others.product(builder, sum.type), all).empty() &&
        (domain.mask.empty() || !uses(domain.mask[0], {&index, 1})) &&
        (!best || candidate.first <= best->first))
      best = candidate;
  }
  if (!best) return std::nullopt;

  // The inner sum is a partial total, so it and all that it meets have the total's type.
  tree::Program& source = builder.program.source;
  Expr wide = sum;
  tree::ReductionId& reduction = wide.reduce[0].reduction;
  wide.type = total_type(source, source.reductions[reduction]);
  if (wide.type != sum.type) {
    reduction = declare_sum(source, source.reductions[reduction].name,
                            source.reductions[reduction].span, wide.type);
    wide.reduce[0].parameters.clear();
  }
  for (Expr& factor : rest.factors) factor = converted(std::move(factor), wide.type);

  const Space own = lower_space(builder, domain);
  auto over = [&](Indices indices, Expr term, std::vector<Expr> mask) {
    Expr part = wide;
    const Space space = part_of(builder, own, std::move(indices));
    part.reduce[0].domain = {space.indices, builder.read(space.region.variable), std::move(mask)};
    part.reduce[0].inputs = {std::move(term)};
    return part;
  };
  const Expr term = rest.take_users({&best->second, 1}).product(builder, wide.type),
             scale = rest.product(builder, wide.type);
  Indices others = domain.indices;
  std::erase(others, best->second);
  return {{over(others,
                marked_product(scale, over({best->second}, term, {}),
                               is_sparse_factor(builder, scale), is_sparse_factor(builder, term)),
                domain.mask),
           hazards}};
}

Shortcut match_matrix_product(Builder& builder, const Expr& sum, const Space& space,
                              const Expr& result, std::optional<Wanted> wanted) {
  const tree::Reduce& reduce = sum.reduce[0];
  if (!is_plain_sum(builder, sum) || !reduce.domain.mask.empty() ||
      !(sum.type.is_float() || sum.type.is_integer()) || needs_guard(builder.program, sum))
    return {};
  const auto kept = std::span(space.indices).first(result.operands.size());
  for (std::size_t split = 1; split < kept.size(); ++split) {
    Factors of_left(builder, reduce.inputs[0], Factors::Quotients::apart);
    std::vector<Expr> all = of_left.factors;
    all.insert(all.end(), of_left.divisors.begin(), of_left.divisors.end());
    const Factors of_right = of_left.take_users(kept.subspan(split));
    const Indices left = joined(kept.first(split), reduce.domain.indices),
                  right = joined(reduce.domain.indices, kept.subspan(split));
    const Expr left_value = of_left.product(builder, sum.type),
               right_value = of_right.product(builder, sum.type);
    if (of_right.use(kept.first(split)) || bound_by(builder, left_value, left) != left ||
        bound_by(builder, right_value, right) != right)
      continue;
    const auto emit = [=, &builder, summed = int(reduce.domain.indices.size())] {
      const ArrayId first = emit_matrix(builder, part_of(builder, space, left), split, left_value),
                    second =
                        emit_matrix(builder, part_of(builder, space, right), summed, right_value);
      const auto multiply = [&](std::optional<ArrayId> only_at) {
        return builder.collect([&] {
          builder.emit(MultiplyMatrices{first, second, array_of(result), only_at});
        });
      };
      if (!wanted) return builder.append(multiply({}));
      if (!wanted->condition) return builder.append(multiply(wanted->array));
      builder.emit(
          If{*wanted->condition, multiply(wanted->array), multiply({}), If::Asks::if_listable});
    };
    return {emit, all.size() > 2 ? of_regrouping(all) : std::vector<Expr>()};
  }
  return {};
}

}  // namespace tessel::lower
