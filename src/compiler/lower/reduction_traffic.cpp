// Chooses what a dense reduction sends between processes: its tiles' states, its rows' states or
// its elements, whichever are the fewest bytes.

#include "base/thresholds.h"
#include "compiler/ir/reduction_traits.h"
#include "compiler/lower/derived_reductions.h"
#include "compiler/lower/inner_reductions.h"
#include "compiler/lower/loop_order.h"
#include "compiler/lower/patterns.h"
#include "compiler/lower/queries.h"
#include "compiler/lower/row_states.h"

namespace tessel::lower {
namespace {

using Form = tree::Reduce::Form;

constexpr std::int64_t kLeastGainByRows = 8;

/// So many bytes for each index of the region's dimensions from `first` on.
struct ByteCount {
  std::size_t each;
  Region region;
  int first = 0;
};

std::optional<double> known(const Builder& builder, const ByteCount& bytes) {
  std::optional<double> total = bytes.each;
  for (const Axis axis : std::span(bytes.region.axes).subspan(bytes.first)) {
    const auto count = builder.known_count(axis);
    total = total && count ? std::optional(*total * *count) : std::nullopt;
  }
  return total;
}

/// Whether the reduction's inputs, over its dimensions from `first` on, take at least `least`.
Expr has_bytes(Builder& builder, const tree::Reduce& reduce, int first, const ByteCount& least) {
  const ByteCount inputs{element_bytes(builder, reduce), lower_space(builder, reduce.domain).region,
                         first};
  if (known(builder, least) && known(builder, inputs))
    return boolean(known(builder, least) <= known(builder, inputs));
  const auto total = [&](const ByteCount& bytes) {
    return times_size(builder, integer(bytes.each), bytes.region, bytes.first);
  };
  return apply(Op::less_equal, Type::boolean(), {total(least), total(inputs)});
}

/// Emits both ways, for the sizes to choose between. If `expr` uses any of the
/// site's indices, it must use them all.
Expr lower_either(Builder& builder, const Expr& expr, const Site& site, const Expr& pays,
                  const std::function<Expr()>& other_way) {
  const bool is_whole = !uses(expr, site.space.indices);
  const Expr result =
      is_whole ? builder.read(builder.new_variable("", expr.type))
               : builder.at_index(builder.temporary("a result", expr.type, site.space.region),
                                  site.space);
  const auto way = [&](const auto& lower) {
    return builder.collect([&] {
      if (is_whole) return builder.assign(VariableId(result.id), lower());
      builder.emit_sweep(site.space, {Store{result, lower()}});
    });
  };
  const Expr is_spread = apply(Op::less, Type::boolean(),
                               {integer(1), builtin(Builtin::tile_count, Type::integer(), {})});
  builder.emit(If{builder.hold(both(is_spread, pays)), way(other_way),
                  way([&] { return lower_as_one_sweep(builder, expr, site); }),
                  If::Asks::if_less_moves});
  return result;
}

/// A whole reduction's round gives every process a state. If the elements are fewer bytes, they
/// move in its place: to one process if the result is small, and otherwise to all.
std::optional<Expr> lower_moving_elements(Builder& builder, const Expr& expr, const Site& site) {
  const std::size_t kLargeState = threshold<std::size_t>(8 << 10, 16), kLeastGain = 4;
  const tree::Reduce& reduce = expr.reduce[0];
  const std::size_t state = state_bytes(builder, reduce);
  if (state < kLargeState || reduce.form != Form::fold || uses(expr, site.space.indices))
    return std::nullopt;
  const bool go_to_one =
      kLeastGain * size_of(expr.type) <= state && reduce.domain.indices.size() < kernel::kMaxRank;
  const Expr pays = negation(has_bytes(builder, reduce, 0, {(go_to_one ? kLeastGain : 1) * state}));
  if (constant_of(pays) == 0) return std::nullopt;  // Then it can still share its round.
  return lower_either(builder, expr, site, pays, [&] {
    if (!go_to_one) return lower_as_one_sweep(builder, expr, site, WholeRuns::on_every_worker);
    const Site one{builder.space_of_one(), uniform_guard(builder, site)};
    Expr result = lower_as_one_sweep(builder, expr, one, WholeRuns::as_one_line);
    result.operands = {integer(0)};
    return lower_single_element(builder, std::move(result));
  });
}

/// For a key that changes along a row. Then a row has a state for each key, if those are few.
std::optional<Expr> lower_moving_keyed_rows(Builder& builder, Expr expr, const Site& site,
                                            int leading) {
  tree::Reduce& reduce = expr.reduce[0];
  Site keys{{{}, builder.region(lower_value(builder, reduce.key_region[0]))},
            uniform_guard(builder, site)};
  std::vector<std::pair<Region, int>> changing;
  for (const int k : keys_along_rows(builder, reduce, leading))
    changing.emplace_back(keys.space.region, k);
  if (dimensions_of_one_result(reduce)[0] >= leading ||
      leading + std::ssize(changing) > kernel::kMaxRank)
    return std::nullopt;
  Expr pays =
      has_bytes(builder, reduce, leading,
                {kLeastGainByRows * state_bytes(builder, reduce), builder.product(changing)});
  if (constant_of(pays) == 0) return std::nullopt;
  // Of a sparse array only the entries would move.
  for (const Expr& input : reduce.inputs)
    walk(input, [&](const Expr& part) {
      if (part.op == Op::element && builder.may_be_sparse.contains(array_of(part)))
        pays = both(pays, negation(is_stored_sparsely(builder, array_of(part))));
    });

  const std::vector<Expr> at = reduce.at;
  for (Expr& index : reduce.at)
    index = builder.read(keys.space.indices.emplace_back(builder.new_local("", Type::integer())));
  const Expr result = lower_either(builder, expr, keys, pays, [&] {
    return lower_by_rows_and_keys(builder, expr, leading, keys);
  });
  return lower_element(builder, element(builder.program, array_of(result), at, expr.span), site);
}

/// A reduction that keeps order over several dimensions would first deal its elements out in that
/// order. If rows are long enough, it reduces them where they lie, and only their states move. A
/// row includes any short dimensions at the end, such as a vector's components.
std::optional<Expr> lower_moving_rows(Builder& builder, const Expr& expr, const Site& site) {
  constexpr std::int64_t kShortDimension = 16;
  const tree::Reduce& reduce = expr.reduce[0];
  if (builder.program.source.reductions[reduce.reduction].commutative ||
      dimensions_of_one_result(reduce).size() <= 1)
    return std::nullopt;
  const Region region = lower_space(builder, reduce.domain).region;
  int leading = region.rank() - 1;
  while (leading > 0 &&
         builder.known_count(region.axes[leading]).value_or(kShortDimension) < kShortDimension)
    --leading;
  const Expr pays =
      has_bytes(builder, reduce, leading, {kLeastGainByRows * state_bytes(builder, reduce)});
  if (leading == 0 || constant_of(pays) == 0) return std::nullopt;
  if (reduce.form == Form::fold && uses(expr, site.space.indices)) {
    // The rows' states take memory, which must stay a fraction of some array's.
    std::vector<VariableId> all = site.space.indices;
    all.insert(all.end(), reduce.domain.indices.begin(), reduce.domain.indices.end());
    if (site.is_guarded() || !find_anchor(reduce.inputs, all, all.size())) return std::nullopt;
  }
  const std::span first_indices(reduce.domain.indices.data(), leading);
  if (reduce.form == Form::keyed)
    return can_key_rows(reduce, first_indices)
               ? std::optional(lower_reduce(builder, by_rows(builder, expr, first_indices), site))
               : lower_moving_keyed_rows(builder, expr, site, leading);
  return lower_either(builder, expr, site, pays, [&] {
    return lower_reduce(builder, by_rows(builder, expr, first_indices), site);
  });
}

/// A key that is fixed along each row, or each column, is applied once, to that line's state.
std::optional<Expr> lower_keying_rows(Builder& builder, const Expr& expr, const Site& site) {
  const std::int64_t kShortestRow = threshold<std::int64_t>(32, 2);
  const tree::Reduce& reduce = expr.reduce[0];
  const tree::Reduction& steps = builder.program.source.reductions[reduce.reduction];
  const std::vector<VariableId>& indices = reduce.domain.indices;
  if (reduce.form != Form::keyed || indices.size() < 2 || !steps.commutative ||
      !has_flat_state(builder.program.source, steps) || reads_sparse(builder, expr))
    return std::nullopt;
  const auto along = std::find_if(indices.rbegin(), indices.rend(), [&](const VariableId& index) {
    // Under a mask that follows it, a further pass would have to find the lines without elements.
    const auto follows = [&](const Expr& value) { return uses(value, {&index, 1}); };
    return std::ranges::none_of(reduce.keys, follows) &&
           std::ranges::none_of(reduce.domain.mask, follows);
  });
  // The lines' states take memory, which must stay a fraction of some array's.
  if (along == indices.rend() || !find_anchor(reduce.inputs, indices, indices.size()))
    return std::nullopt;
  const Axis line = lower_space(builder, reduce.domain).region.axes[indices.rend() - along - 1];
  if (builder.known_count(line).value_or(kShortestRow) < kShortestRow) return std::nullopt;
  std::vector<VariableId> rows = indices;
  std::erase(rows, *along);
  return lower_reduce(builder, by_rows(builder, expr, rows), site);
}

/// The test `key == index` among the conditions that make up a mask, if there is one.
Expr* find_equation(Expr& mask, VariableId index) {
  if (mask.op == Op::logical_and) {
    Expr* const first = find_equation(mask.operands[0], index);
    return first ? first : find_equation(mask.operands[1], index);
  }
  if (mask.op != Op::equal) return nullptr;
  if (is_variable(mask.operands[0], index)) std::swap(mask.operands[0], mask.operands[1]);
  return is_variable(mask.operands[1], index) ? &mask : nullptr;
}

/// [k in K] y = sum[R where label == k](x)  would visit R for each k. By key it visits R once.
std::optional<Expr> lower_mask_as_key(Builder& builder, Expr expr, const Site& site) {
  const std::int64_t kFewestKeys = threshold<std::int64_t>(8, 1);
  tree::Reduce& reduce = expr.reduce[0];
  if (reduce.form != Form::fold || reduce.domain.mask.empty() || site.is_guarded() ||
      reads_sparse(builder, expr))
    return std::nullopt;
  for (int d = 0; d < std::ssize(site.space.indices); ++d) {
    Expr* const test = find_equation(reduce.domain.mask[0], site.space.indices[d]);
    if (!test || !names_array(test->operands[0]) ||
        !uses(test->operands[0], reduce.domain.indices) ||
        builder.known_count(site.space.region.axes[d]).value_or(kFewestKeys) < kFewestKeys)
      continue;
    const Expr key = test->operands[0], at = test->operands[1];
    const Expr keys = axis(builder.program, site.space.region, d);
    *test = builtin(Builtin::range_contains, Type::boolean(), {keys, key});
    const auto is_inner = [&](const Expr& part) { return part.op == Op::reduce && &part != &expr; };
    if (uses(expr, site.space.indices) || contains(expr, is_inner)) return std::nullopt;
    reduce.form = Form::keyed;
    reduce.keys = {key};
    reduce.at = {at};
    reduce.key_region = {builder.read(builder.product({{site.space.region, d}}).variable)};
    return lower_reduce(builder, expr, site);
  }
  return std::nullopt;
}

}  // namespace

Expr lower_dense_reduce(Builder& builder, const Expr& expr, const Site& site) {
  if (auto result = lower_mask_as_key(builder, expr, site)) return std::move(*result);
  // Only a reduction along dimensions can have others inside its loop.
  const std::span<const VariableId> own = expr.reduce[0].domain.indices;
  if (own.size() > 1 && !uses(expr, site.space.indices) && find_inner_reductions(builder, expr, {}))
    return lower_reduce(builder, by_rows(builder, expr, own.first(own.size() - 1)), site);
  if (expr.reduce[0].form <= Form::keyed) {
    if (auto result = lower_moving_elements(builder, expr, site)) return std::move(*result);
    if (auto result = lower_keying_rows(builder, expr, site)) return std::move(*result);
    if (auto result = lower_moving_rows(builder, expr, site)) return std::move(*result);
  }
  return lower_as_one_sweep(builder, expr, site);
}

}  // namespace tessel::lower
