#include "compiler/lower/row_states.h"

#include <algorithm>

#include "compiler/ir/effects.h"
#include "compiler/lower/counts.h"
#include "compiler/lower/derived_reductions.h"

namespace tessel::lower {
namespace {

/// Whether the row's mask keeps any element. The row loses a mask that is the same all along it.
Expr split_off_mask(Builder& builder, Expr& row) {
  tree::Domain& domain = row.reduce[0].domain;
  if (!uses(domain.mask[0], domain.indices)) return std::exchange(domain.mask, {})[0];
  std::vector<VariableId> indices(domain.indices.size());
  for (VariableId& index : indices) index = builder.new_local("", Type::integer());
  return apply(Op::less, Type::boolean(),
               {integer(0), with_indices(count_of_elements(builder, row), indices)});
}

/// The reduction whose elements are states of the `original`.
tree::ReductionId combining(Builder& builder, tree::ReductionId original) {
  tree::Reduction steps = builder.program.source.reductions[original];
  steps.inputs = {steps.right};
  steps.accumulate = steps.combine;
  steps.accumulate_run.reset();
  steps.sees_index = false;
  return builder.program.source.reductions.add(std::move(steps));
}

}  // namespace

bool can_key_rows(const tree::Reduce& reduce, std::span<const VariableId> outer) {
  return std::ranges::all_of(reduce.domain.indices, [&](const VariableId& index) {
    return std::ranges::count(outer, index) ||
           std::ranges::none_of(reduce.keys, [&](const Expr& key) {
             return uses(key, {&index, 1});
           });
  });
}

Expr use_keys_only_if(Builder& builder, tree::Reduce& reduce, const Expr& condition) {
  Expr has_keys = boolean(true);
  for (int d = 0; Expr & key : reduce.keys) {
    const Region keys = builder.region(lower_value(builder, reduce.key_region[0]));
    const auto of_range = [&, range = axis(builder.program, keys, d++)](Builtin function) {
      return builtin(function, Type::integer(), {range});
    };
    const Span span = key.span;  // For a stray key.
    key = select(condition, key, of_range(Builtin::range_first));
    key.span = span;
    has_keys = both(has_keys, negation(equal(of_range(Builtin::range_count), integer(0))));
  }
  return has_keys;
}

Expr by_rows(Builder& builder, Expr whole, std::span<const VariableId> outer) {
  tree::Reduce& rows = whole.reduce[0];
  const Space space = lower_space(builder, rows.domain);
  const auto part = [&](bool is_outer, std::vector<Expr> mask) -> tree::Domain {
    std::vector<VariableId> indices;
    std::vector<std::pair<Region, int>> dimensions;
    for (int d = 0; d < space.region.rank(); ++d) {
      if (std::ranges::count(outer, space.indices[d]) != is_outer) continue;
      indices.push_back(space.indices[d]);
      dimensions.emplace_back(space.region, d);
    }
    return {indices, builder.read(builder.product(dimensions).variable), std::move(mask)};
  };
  Expr row = without_finalize(builder, whole);
  row.reduce[0] = {.reduction = row.reduce[0].reduction,
                   .parameters = rows.parameters,
                   .domain = part(false, rows.domain.mask),
                   .inputs = rows.inputs};
  // A row without elements has no key, and may not fail for one.
  const Expr size = times_size(builder, integer(1), space.region);
  const Expr has_elements = apply(Op::less, Type::boolean(), {as_real(integer(0)), size});
  std::vector<Expr> mask;
  if (!rows.keys.empty() && !rows.domain.mask.empty())
    mask = {both(has_elements, split_off_mask(builder, row))};
  // `index` stays a position in the whole region, so to a row it is an input like any other.
  tree::Reduction& of_row = builder.program.source.reductions[row.reduce[0].reduction];
  if (std::exchange(of_row.sees_index, false)) of_row.accumulate_run.reset();

  rows.reduction = combining(builder, rows.reduction);
  rows.domain = part(true, std::move(mask));
  rows.inputs = {std::move(row)};
  use_keys_only_if(builder, rows, has_elements);
  return whole;
}

std::vector<int> dimensions_of_one_result(const tree::Reduce& reduce) {
  std::vector<int> dimensions;
  for (int d = 0; const VariableId index : reduce.domain.indices) {
    if (std::ranges::none_of(reduce.keys, [&](const Expr& key) { return is_variable(key, index); }))
      dimensions.push_back(d);
    ++d;
  }
  return dimensions;
}

std::vector<int> keys_along_rows(const Builder& builder, const tree::Reduce& reduce, int leading) {
  std::vector<int> changing;
  // Under a mask a row may have no elements, and then its key must not fail.
  const auto needs_elements = [&](const Expr& key) {
    return !reduce.domain.mask.empty() && (names_array(key) || needs_guard(builder.program, key));
  };
  for (int k = 0; k < std::ssize(reduce.keys); ++k)
    if (needs_elements(reduce.keys[k]) ||
        uses(reduce.keys[k], std::span(reduce.domain.indices).subspan(leading)))
      changing.push_back(k);
  return changing;
}

Expr lower_by_rows_and_keys(Builder& builder, Expr whole, int leading, const Site& site) {
  const Space own = lower_space(builder, whole.reduce[0].domain);
  const std::vector<int> changing = keys_along_rows(builder, whole.reduce[0], leading);
  Expr rows = without_finalize(builder, whole);
  tree::Reduce& first = rows.reduce[0];
  first.keys.clear();
  first.at.clear();
  std::vector<std::pair<Region, int>> dimensions;
  for (int d = 0; d < leading; ++d) {
    first.keys.push_back(builder.read(own.indices[d]));
    dimensions.emplace_back(own.region, d);
  }
  for (const int k : changing) {
    first.keys.push_back(whole.reduce[0].keys[k]);
    dimensions.emplace_back(site.space.region, k);
  }
  const Span span = first.keys[0].span = whole.reduce[0].keys[0].span;  // For a stray key.
  // The rest of the key is checked at each element, so that a row which strays has none.
  for (int k = 0; k < site.space.region.rank(); ++k)
    if (!std::ranges::count(changing, k))
      first.keys.back() =
          after(checked_position(builder, site.space.region, k, whole.reduce[0].keys[k],
                                 "the region of keys", span),
                first.keys.back());
  Space states{{}, builder.product(dimensions)};
  for (int d = 0; d < states.region.rank(); ++d)
    first.at.push_back(
        builder.read(states.indices.emplace_back(builder.new_local("", Type::integer()))));
  first.key_region = {builder.read(states.region.variable)};

  whole = with_indices(std::move(whole), {&states.indices[0], &states.indices[leading]});
  tree::Reduce& second = whole.reduce[0];
  for (int d = leading; const int k : changing) second.keys[k] = first.at[d++];
  second.reduction = combining(builder, second.reduction);
  second.domain = {
      states.indices, first.key_region[0], {is_inside(builder, site.space.region, second.keys)}};
  second.inputs = {lower_as_one_sweep(builder, rows, {states, site.guard})};
  return lower_as_one_sweep(builder, whole, site);
}

}  // namespace tessel::lower
