// Reductions that need only visit some arrays' nonzeros.

#include <algorithm>

#include "compiler/lower/counts.h"
#include "compiler/lower/derived_reductions.h"
#include "compiler/lower/gaps.h"
#include "compiler/lower/hazards.h"
#include "compiler/lower/joins.h"
#include "compiler/lower/patterns.h"
#include "compiler/lower/queries.h"
#include "compiler/lower/reduce_patterns.h"
#include "compiler/lower/row_states.h"

namespace tessel::lower {
namespace {

using Form = tree::Reduce::Form;

/// An array over the space whose nonzeros include all the pattern's entries.
std::optional<ArrayId> array_that_covers(const Builder& builder, const Pattern& pattern,
                                         const Space& space) {
  if (pattern.kind == Pattern::Kind::either) return std::nullopt;
  for (const Pattern& part : pattern.parts)
    if (const auto array = array_that_covers(builder, part, space)) return array;
  if (pattern.kind == Pattern::Kind::both) return std::nullopt;
  const ArrayId array = array_of(pattern.leaf);
  const bool covers = same(pattern.leaf, builder.at_index(array, space)) &&
                      builder.program.arrays[array].region.axes == space.region.axes;
  return covers ? std::optional(array) : std::nullopt;
}

/// A reduction over a pattern's entries.
class ReduceQuery : public ReducePattern {
 public:
  using ReducePattern::ReducePattern;

  /// Says that it means the same as `original` if `condition` holds. That then visits every index.
  void stand_for(const Expr& original, Expr condition) {
    original_ = original;
    condition_ = std::move(condition);
  }

  bool has_sparse_sums() const {
    Expr copy = expr_;
    return is_possible_ && !needs_mask_ && !may_stray_ && reduce_.form == Form::fold &&
           !sums_in(copy).empty();
  }

  /// Whether it is a sum whose results are zero wherever no entry falls. `wanted` says that the
  /// statement's target is sparse; otherwise this must be a product of sparse matrices.
  bool suits_sparse_result(bool wanted) const {
    if (!is_sum_ || may_stray_ || reduce_.form > Form::keyed || has_gaps_) return false;
    if (reduce_.form == Form::keyed)
      return (wanted || (has_pattern() && outer_.space.indices.size() > 1)) && !outer_.is_guarded();
    if (!has_pattern() || kept_ != outer_.space.indices.size()) return false;
    if (is_guarded_by_index() && !can_only_stray(builder_, expr_)) return false;
    if (needs_mask_ && may_stray(builder_, expr_, outer_.space)) return false;
    return (wanted && !needs_mask_) ||
           (kept_ > 1 && leaves_of(*pattern_).size() > 1 && binds_results(*pattern_));
  }

  Expr emit(bool sparse_result, std::optional<Wanted> wanted = {}) {
    wanted_ = wanted;
    own_ = lower_space(builder_, reduce_.domain).region;
    if (reduce_.form == Form::keyed)
      results_ = {indices_of(reduce_.at),
                  builder_.region(lower_value(builder_, reduce_.key_region[0]))};
    else if (kept_ > 0)
      results_ = {{&indices_[0], &indices_[kept_]}, builder_.product(dimensions_)};
    const std::string name =
        "the result of " + builder_.program.source.reductions[reduce_.reduction].name;
    result_ =
        results_.indices.empty()
            ? builder_.read(builder_.new_variable(name, expr_.type))
            : builder_.at_index(builder_.temporary(name, expr_.type, results_.region), results_);
    if (sparse_result) builder_.sparse_temporaries.insert(array_of(result_));

    auto dimensions = dimensions_;
    for (int d = 0; d < own_.rank(); ++d) dimensions.emplace_back(own_, d);
    if (is_possible_) space_ = {indices_, builder_.product(dimensions)};
    auto compute = [&] {
      if (needs_mask_ && sparse_result) return compute_all_unless_one_strays();
      if (needs_mask_) make_guard_a_mask();
      emit_query(builder_, counts_gaps_               ? counting_query()
                           : has_gaps_ && needs_mask_ ? query_of_wanted_rows()
                                                      : query(sparse_result));
    };
    const bool must_ask = kept_ > 0 && !needs_mask_ && !may_stray_ && may_read_outside();
    Expr is_needed = !must_ask       ? uniform_guard(builder_, outer_)
                     : sparse_result ? lower_is_harmless_or_wanted()
                                     : lower_guard_anywhere(builder_, outer_);
    // The statement may be empty along a dimension that the results lack.
    if (kept_ > 0 && kept_ < outer_.space.indices.size() &&
        (reduction_may_fail(builder_, expr_) || may_stray(builder_, expr_, outer_.space)))
      is_needed = both(has_indices(builder_, outer_.space.region), is_needed);
    if (constant_of(is_needed) == 1) return compute(), result_;
    const auto leave_zeros = [&] {
      if (sparse_result) builder_.emit(Clear{array_of(result_)});
    };
    builder_.emit(
        If{builder_.hold(is_needed), builder_.collect(compute), builder_.collect(leave_zeros)});
    return result_;
  }

 private:
  /// Whether its own indices, or subscripts that it computes, might leave an array.
  bool may_read_outside() const {
    return outer_.is_guarded() && reduction_may_fail(builder_, expr_);
  }

  bool is_guarded_by_index() const { return !same(uniform_guard(builder_, outer_), outer_.guard); }

  /// A sparse result is computed before its statement, whose space may be vast. So the guard is
  /// looked at only if the sum would fail.
  Expr lower_is_harmless_or_wanted() {
    if (!is_guarded_by_index()) return outer_.guard;
    const Expr is_harmless = lower_reductions_stay_inside(builder_, {expr_}, outer_.space);
    return both(uniform_guard(builder_, outer_), lower_either(builder_, is_harmless, [&] {
                  return lower_value(builder_, anywhere(builder_, outer_.space, outer_.guard));
                }));
  }

  /// For a sparse result that needs a mask only because it might read outside an array. That mask
  /// would be as vast as the statement's space, so it is made only if some result does.
  void compute_all_unless_one_strays() {
    const auto only_wanted = [&] {
      store_value(lower_value(builder_, select(outer_.guard, expr_, zero(expr_.type)), {results_}));
    };
    builder_.emit(If{builder_.hold(lower_reductions_stay_inside(builder_, {expr_}, outer_.space)),
                     builder_.collect([&] { emit_query(builder_, query(true)); }),
                     builder_.collect(only_wanted), If::Asks::if_listable});
  }

  /// A result is wanted if the guard holds at any index that reads it.
  void make_guard_a_mask() {
    const Space all = followed_by(builder_, outer_.space, {expr_, outer_.guard});
    const auto stored = [&](const Space& space, const Expr& flag) {
      return builder_.at_index(builder_.materialise("a mask", space, flag), space);
    };
    is_wanted_ = stored(all, outer_.guard);
    if (all.indices.size() > kept_) {
      std::vector<Expr> others = is_wanted_.operands;
      std::erase_if(others, [&](const Expr& index) { return uses(index, results_.indices); });
      const Expr any = anywhere(builder_, followed_by(builder_, all, others), is_wanted_);
      is_wanted_ = stored(results_, lower_value(builder_, any, {results_}));
    }
    for (Expr* use : {&expr_, &original_}) {
      std::vector<Expr>& mask = use->reduce[0].domain.mask;
      mask = {mask.empty() ? is_wanted_ : both(is_wanted_, mask[0])};
    }
  }

  /// What all forms of the query have in common. It has no traversal.
  Query plain_query() {
    Query query{.space = space_,
                .work = [](const Pattern&) { return std::optional<EntryWork>(); },
                .otherwise = [this] { store_dense(original_); },
                .condition = condition_};
    if (has_pattern()) query.pattern = pattern_;
    return query;
  }

  Query query(bool sparse_result) {
    Query query = plain_query();
    const Expr listed = has_gaps_ && reduce_.form == Form::fold
                            ? fill_gaps(builder_, expr_, own_, background_, query.remark)
                            : expr_;
    query.work = [=, this](const Pattern& pattern) -> std::optional<EntryWork> {
      if (reduce_.form == Form::keyed || (sparse_result && binds_results(pattern)))
        return std::nullopt;
      const tree::Reduce& reduce = listed.reduce[0];
      return EntryWork{reduce.inputs, reduce.domain.mask, reduce.reduction, reduce.parameters,
                       result_,       expr_.span};
    };
    if (may_stray_) {
      query.otherwise = [this] {
        store_value(lower_dense_reduce(builder_, original_, {results_, outer_.guard}));
      };
      return query;
    }
    if (const auto nested = sparse_result || !has_pattern()
                                ? std::nullopt
                                : nest_join(builder_, expr_, outer_.space.indices)) {
      const auto emit = [=, this] {
        store_value(converted(lower_reduce(builder_, nested->sum, {results_}), expr_.type));
      };
      query.shortcut = {emit, nested->hazards};
    } else if (!sparse_result && has_sparse_sums()) {
      Expr copy = expr_;
      query.condition = both(condition_, negation(sums_in(copy).are_sparse()));
      query.otherwise = [this] { store_with_sums_first(); };
      return query;
    }
    if (has_pattern() && !query.shortcut.emit)
      query.shortcut = sparse_result
                           ? match_matrix_product(builder_, expr_, space_, result_, wanted_)
                           : as_product(listed);
    auto store = [=, this](const Expr& reduce) {
      if (sparse_result) {
        add_up(reduce.reduce[0]);
      } else {
        store_dense(reduce);
      }
    };
    query.over_list = [=, this](const Listing& listing) {
      if (const tree::Reduce& written = original_.reduce[0];
          written.form == Form::keyed && !outer_.is_guarded())
        check_at_zeros(builder_, written.domain, written.keys, results_.region,
                       "the region of keys", written.keys[0].span);
      if (has_gaps_ && kept_ == 0 && ignores_order())
        return store_with_one_gap(listing, size_of_only_gap(listing));
      store(over(listed, listing));
    };
    query.otherwise = [=, this] {
      if (sparse_result && original_.reduce[0].form == Form::keyed) return add_up_unless_crowded();
      if (!has_signed_zeros() || !picks_elements())
        return emit_query(builder_, query_of_signed_zeros());
      builder_.emit(If{builder_.hold(both(condition_, operands_are_sparse())),
                       builder_.collect([&] { store_picked_elements(); }),
                       builder_.collect([&] { store_dense(original_); }), If::Asks::if_listable});
    };
    return query;
  }

  /// Whether the result could show that the gaps, as of `A * x[j]`, hold both 0 and -0.
  bool has_signed_zeros() const {
    return heeds_signs_ && has_gaps_ && !pattern_->hazards.empty() && reduce_.form == Form::fold &&
           !reduce_.inputs.empty() && reduce_.inputs[0].type.is_float() &&
           builder_.shows_zero_sign.contains(
               builder_.program.source.reductions[reduce_.reduction].inputs[0]);
  }

  /// Whether it gives one or a few of its elements with their indices, and takes 0 and -0 for a
  /// tie.
  bool picks_elements() const {
    constexpr std::int64_t kMostPicked = 64;  // Each is fetched by itself.
    constexpr std::string_view kNames[] = {"max_at",    "min_at", "nanmax_at",
                                           "nanmin_at", "top_k",  "bottom_k"};
    const tree::Program& source = builder_.program.source;
    const tree::Reduction& steps = source.reductions[reduce_.reduction];
    const bool is_list = expr_.type.kind == Type::Kind::small;
    const Type& one = is_list ? expr_.type.fields[0] : expr_.type;
    return source.sources[steps.span.file].library && std::ranges::count(kNames, steps.name) > 0 &&
           reduce_.inputs.size() == 2 && (!is_list || expr_.type.length <= kMostPicked) &&
           one.field_names == std::vector<std::string>{"value", "index"};
  }

  /// Finds the indices without regard to signs, and then computes the input again at each.
  void store_picked_elements() {
    const Expr& input = reduce_.inputs[0];
    Expr plain = expr_;
    plain.reduce[0].inputs[0] = apply(Op::add, input.type, {input, zero(input.type)});
    const Site site{results_};
    ReduceQuery without_signs(builder_, plain, site);
    without_signs.heeds_signs_ = false;
    const Expr found = without_signs.emit(false);
    if (expr_.type.kind != Type::Kind::small) return store_value(with_own_sign(found));
    std::vector<Expr> all;
    for (std::int64_t k = 0; k < expr_.type.length; ++k)
      all.push_back(
          with_own_sign(apply(Op::small_element, expr_.type.fields[0], {found, integer(k)})));
    store_value(apply(Op::make_small, expr_.type, std::move(all)));
  }

  Expr with_own_sign(const Expr& picked) {
    const Expr value = field(picked, 0), place = field(picked, 1);
    Listing at_place;
    Expr rest = place;  // In several dimensions, it is a position in row-major order.
    for (int d = own_.rank(); d-- > 0;) {
      const Expr range = axis(builder_.program, own_, d);
      const Expr count =
          builtin(Builtin::max, Type::integer(),
                  {builtin(Builtin::range_count, Type::integer(), {range}), integer(1)});
      const Expr position = builtin(Builtin::remainder, Type::integer(), {rest, count});
      at_place.indices.emplace_back(
          builder_.read(reduce_.domain.indices[d]),
          own_.rank() == 1 ? place
                           : builtin(Builtin::range_index, Type::integer(), {range, position}));
      rest = apply(Op::divide, Type::integer(), {rest, count});
    }
    const Expr exact =
        select(equal(value, zero(value.type)), at_place.translate(reduce_.inputs[0]), value);
    return apply(Op::make_tuple, picked.type, {lower_value(builder_, exact, {results_}), place});
  }

  /// If order means nothing, it is enough to count the zeros of each sign.
  Query query_of_signed_zeros() {
    Query query = plain_query();
    query.pattern.reset();
    if (!has_signed_zeros() || !ignores_order() || reduce_.inputs.size() != 1) return query;
    Expr along_line = reduce_.inputs[0], line_is_minus = boolean(false);
    std::optional<Pattern> pattern = pattern_by_trial(builder_, along_line, indices_);
    if (!pattern) {
      pattern = nonzero_pattern(builder_, along_line, indices_);
      line_is_minus = take_sign_of_line(along_line);
      // Where one of two sparse factors is zero, the other would still have a say in the sign.
      const auto rest = tried_on_zeros(builder_, along_line, indices_);
      if (!pattern || !rest || pattern->kind != Pattern::Kind::nonzero ||
          rest->pattern.kind != Pattern::Kind::nonzero || !same(pattern->leaf, rest->pattern.leaf))
        return query;
    }
    const std::optional<Background> gaps = tried_on_zeros(builder_, along_line, indices_);
    if (!gaps) return query;
    query.pattern = pattern;
    query.condition = both(
        condition_, both(can_be_counted(builder_, expr_, space_.region), has_room_for_states()));
    query.over_list = [=, this](const Listing& listing) {
      Expr of_minus = expr_;
      const Expr is_turned = lower_value(builder_, line_is_minus, {results_});
      of_minus.reduce[0].domain.mask = {has_minus_sign(gaps->value)};
      const Expr minus = count_gaps(of_minus, listing);
      const Expr plus = apply(Op::subtract, Type::integer(), {count_gaps(expr_, listing), minus});
      store_with_one_gap(listing, select(is_turned, minus, plus), select(is_turned, plus, minus));
    };
    query.remark = "its zeros of each sign are counted";
    return query;
  }

  /// Puts 1 for each factor that is the same all along a result's line, and gives a bool: whether
  /// their product has a minus sign. Often the rest is then the same for all lines.
  Expr take_sign_of_line(Expr& product) const {
    if (kept_ == 0 || !product.type.is_float()) return boolean(false);
    if (!uses(product, reduce_.domain.indices) && is_safe_anywhere(builder_, product) &&
        !may_stray(builder_, product, results_))
      return has_minus_sign(std::exchange(product, converted(integer(1), product.type)));
    if (product.op != Op::multiply && product.op != Op::divide && product.op != Op::negate)
      return boolean(false);
    Expr is_turned = boolean(false);
    for (Expr& factor : product.operands)
      is_turned = apply(Op::not_equal, Type::boolean(), {is_turned, take_sign_of_line(factor)});
    return is_turned;
  }

  /// A bool. A state for each row must be small, or small beside the row.
  Expr has_room_for_states() const {
    constexpr std::int64_t kSmallState = 256, kLeastIndicesPerByte = 16;
    const std::int64_t state = state_bytes(builder_, reduce_);
    if (kept_ == 0 || state <= kSmallState) return boolean(true);
    return apply(
        Op::less, Type::boolean(),
        {as_real(integer(kLeastIndicesPerByte * state)), times_size(builder_, integer(1), own_)});
  }

  Query counting_query() {
    Query query = plain_query();
    // Without elements there are no keys and no mask, so none may fail.
    query.condition = both(can_be_counted(builder_, expr_, space_.region), has_room_for_states());
    query.over_list = [this](const Listing& all) {
      store_with_one_gap(all, count_gaps(expr_, all));
    };
    query.remark = "its zeros are counted";
    return query;
  }

  /// A row that the mask leaves out has no entries, and must not take its zeros either. It would do
  /// so in `finalize`.
  Query query_of_wanted_rows() {
    Query query = plain_query();
    query.condition = both(condition_, has_room_for_states());
    const Expr listed = fill_gaps(builder_, expr_, own_, background_, query.remark);
    query.over_list = [=, this](const Listing& listing) {
      auto [states, call] = split_off_finalize(builder_, over(listed, listing));
      call.operands.insert(call.operands.begin(), lower_dense_reduce(builder_, states, {results_}));
      store_value(select(is_wanted_, call, zero(call.type)));
    };
    return query;
  }

  Shortcut as_product(Expr over_entries) {
    if (pattern_->kind != Pattern::Kind::nonzero || reduce_.form != Form::fold) return {};
    // Every entry is nonzero, unless it may be a -0.
    const Expr& leaf = pattern_->leaf;
    if (!builder_.program.arrays[array_of(leaf)].info.keeps_zero_signs)
      std::erase_if(over_entries.reduce[0].domain.mask, [&](const Expr& mask) {
        return mask.op == Op::not_equal && same(mask.operands[0], leaf) &&
               real_constant(mask.operands[1]) == 0.0;
      });
    const auto product = match_product(builder_, over_entries, pattern_->leaf, {results_});
    if (!product) return {};
    return {[=, this] { store_value(product()); }};
  }

  bool binds_results(const Pattern& pattern) const {
    return indices_bound(pattern, std::span(indices_).first(kept_)).size() == kept_;
  }

  SparseSums sums_in(Expr& copy) const {
    SparseSums sums(builder_);
    tree::Reduce& reduce = copy.reduce[0];
    for (Expr& input : reduce.inputs)
      sums.find(input, {space_, reduce.domain.mask.empty() ? boolean(true) : reduce.domain.mask[0]},
                false);
    return sums;
  }

  void store_with_sums_first() {
    Expr rest = original_;
    sums_in(rest).compute_first(has_gaps_ ? std::nullopt : pattern_);
    store_value(lower_reduce(builder_, rest, {results_}));
  }

  static std::vector<VariableId> indices_of(const std::vector<Expr>& variables) {
    std::vector<VariableId> indices;
    for (const Expr& variable : variables) indices.emplace_back(variable.id);
    return indices;
  }

  Expr held(Expr value) { return builder_.read(builder_.hold(std::move(value))); }

  /// How many elements each result misses, if all that are not listed belong to the same one.
  Expr size_of_only_gap(const Listing& listing) {
    const Expr entries = builtin(Builtin::range_count, Type::integer(), {listing.domain.region});
    Expr missing =
        held(apply(Op::subtract, Type::integer(), {count_indices(builder_, own_), entries}));
    if (!key_of_gaps_.empty()) {
      const Expr position = checked_position(builder_, results_.region, key_of_gaps_,
                                             "the region of keys", reduce_.keys[0].span);
      held(select(equal(missing, integer(0)), integer(0), position));
    }
    for (std::size_t k = 0; k < key_of_gaps_.size(); ++k)
      missing = select(equal(reduce_.at[k], held(key_of_gaps_[k])), missing, integer(0));
    return missing;
  }

  /// The same, if they need not.
  Expr count_gaps(const Expr& use, const Listing& listing) {
    const Expr count = count_of_elements(builder_, use);
    const Expr listed = lower_dense_reduce(builder_, over(count, listing), {results_});
    const Expr all = lower_count(builder_, count, own_, {results_});
    return apply(Op::subtract, Type::integer(), {all, listed});
  }

  /// Reduces the entries alone, as fast as any array's elements. Each state then takes all its
  /// `missing` elements at once, after any `minus_zeros`.
  void store_with_one_gap(const Listing& listing, const Expr& missing,
                          const std::optional<Expr>& minus_zeros = {}) {
    auto [states, call] = split_off_finalize(builder_, over(expr_, listing));
    std::vector<Expr> first{lower_dense_reduce(builder_, states, {results_}), missing};
    if (minus_zeros) {
      const Type& type = reduce_.inputs[0].type;
      Expr state = call;
      state.operands.insert(state.operands.begin(),
                            {first[0], *minus_zeros, apply(Op::negate, type, {zero(type)})});
      state.id = state_after_gap(builder_, reduce_.reduction).value;
      state.type = states.type;
      first[0] = std::move(state);
    }
    for (const Expr& input : background_) first.push_back(held(input));
    call.operands.insert(call.operands.begin(), first.begin(), first.end());
    call.id = finalize_after_gap(builder_, reduce_.reduction).value;
    store_value(call);
  }

  Expr over(Expr expr, const Listing& listing) const {
    tree::Reduce& reduce = expr.reduce[0];
    if (kept_ > 0) {
      reduce.form = Form::keyed;
      reduce.keys = reduce.at = result_.operands;
      reduce.key_region = {builder_.read(results_.region.variable)};
    }
    reduce.inputs = listing.translate(reduce.inputs);
    reduce.keys = listing.translate(reduce.keys);
    reduce.domain = {listing.domain.indices, listing.domain.region,
                     listing.translate(reduce.domain.mask)};
    return expr;
  }

  void store_dense(const Expr& reduce) {
    store_value(lower_dense_reduce(builder_, reduce, {results_}));
  }

  void store_value(const Expr& value) {
    if (results_.indices.empty()) return builder_.assign(VariableId(result_.id), value);
    builder_.emit_sweep(results_, {Store{result_, value}});
  }

  /// A histogram, whose elements outnumber its keys, wants a table and no sorting.
  void add_up_unless_crowded() {
    const Expr are_few = apply(Op::less, Type::boolean(),
                               {times_size(builder_, integer(1), own_),
                                times_size(builder_, integer(1), results_.region)});
    builder_.emit(If{builder_.hold(are_few), builder_.collect([&] { add_up(reduce_); }),
                     builder_.collect([&] { store_dense(expr_); }), If::Asks::if_listable});
  }

  /// A keyed sum, by a scatter that adds.
  void add_up(const tree::Reduce& reduce) {
    Expr target = result_;
    target.operands = reduce.keys;
    lower_scatter(builder_, reduce.domain, std::move(target), reduce.inputs[0],
                  Scattering::add_to_zeros);
  }

  Expr original_ = expr_;
  bool heeds_signs_ = true;
  Expr condition_ = boolean(true);
  Expr is_wanted_;  // If it needs a mask: a bool for each result.
  Region own_;
  Space results_;
  Expr result_;
  std::optional<Wanted> wanted_;
};

/// For a mask that holds at zeros too, as `a < 1` does. As an input it has one value in all gaps.
std::optional<Expr> lower_with_masked_gaps(Builder& builder, const Expr& expr, const Site& site) {
  Expr unmasked = with_mask_as_input(builder, expr);
  // What the mask leaves out must still have a key that is in range.
  const Expr has_keys =
      use_keys_only_if(builder, unmasked.reduce[0], expr.reduce[0].domain.mask[0]);
  ReduceQuery query(builder, unmasked, site);
  if (!query.has_pattern()) return std::nullopt;
  query.stand_for(expr, has_keys);
  return query.emit(false);
}

std::optional<Expr> lower_with_windows_written_out(Builder& builder, const Expr& expr,
                                                   const Site& site) {
  Expr shifts = expr;
  for (Expr& input : shifts.reduce[0].inputs)
    write_out_sparse_windows(builder, input, {{expr.reduce[0].domain.indices}});
  ReduceQuery query(builder, shifts, site);
  if (!query.has_pattern()) return std::nullopt;
  query.stand_for(expr, boolean(true));
  return query.emit(false);
}

/// Keys that come from the indices differ from gap to gap. But if they leave some indices unused,
/// the reduction along those has gaps as usual, and its states can then be reduced by key.
std::optional<Expr> lower_by_keyed_rows(Builder& builder, const Expr& expr, const Site& site) {
  const tree::Reduce& reduce = expr.reduce[0];
  std::vector<VariableId> outer = reduce.domain.indices;
  std::erase_if(outer, [&](const VariableId& index) {
    return std::ranges::none_of(reduce.keys, [&](const Expr& key) {
      return uses(key, {&index, 1});
    });
  });
  if (outer.empty() || outer == reduce.domain.indices ||
      !(builder.program.source.reductions[reduce.reduction].commutative ||
        std::equal(outer.begin(), outer.end(), reduce.domain.indices.begin())))
    return std::nullopt;
  const Expr nested = by_rows(builder, expr, outer);
  const Site rows{lower_space(builder, nested.reduce[0].domain)};
  if (!ReduceQuery(builder, nested.reduce[0].inputs[0], rows).has_pattern()) return std::nullopt;
  return lower_dense_reduce(builder, nested, site);
}

}  // namespace

void SparseSums::find(Expr& value, const Site& site, bool wanted) {
  if (value.op == Op::reduce) {
    Sum sum{&value, site};
    if (!ReduceQuery(builder_, value, site).has_pattern())
      sum.by_key = window_by_key(builder_, value, site);
    if (sum.by_key && !ReduceQuery(builder_, *sum.by_key, site).has_pattern()) return;
    if (ReduceQuery(builder_, sum.expr(), site).suits_sparse_result(wanted))
      found_.push_back(std::move(sum));
    return;
  }
  for (std::size_t i = 0; i < value.operands.size(); ++i)
    find(value.operands[i], {site.space, guard_of_operand(value, i, site.guard)}, wanted);
}

Expr SparseSums::are_sparse() const {
  Expr any = boolean(false);
  for (const Sum& sum : found_)
    any = either(any, ReduceQuery(builder_, sum.expr(), sum.site).operands_are_sparse());
  return any;
}

void SparseSums::compute_first(const std::optional<Pattern>& pattern) {
  std::optional<Wanted> wanted;
  if (pattern && !found_.empty()) {
    const Space& space = found_.front().site.space;
    if (const auto array = array_that_covers(builder_, *pattern, space))
      wanted = {*array, pattern->hazards.empty()
                            ? std::nullopt
                            : std::optional(emit_test(builder_, space, *pattern))};
  }
  for (const Sum& sum : found_) {
    ReduceQuery query(builder_, sum.expr(), sum.site);
    if (sum.by_key)
      query.stand_for(*sum.written, query.has_few_terms(sum.written->reduce[0].domain));
    *sum.written = Expr(query.emit(true, wanted));
  }
}

std::optional<Expr> lower_reduce_query(Builder& builder, const Expr& expr, const Site& site) {
  // Inside a list, the statement's indices are elements of it. The results are then gathered.
  const std::vector<Expr>& at = expr.reduce[0].at;
  if (expr.reduce[0].form == Form::keyed && std::ranges::any_of(at, names_array)) {
    Expr by_key = expr;
    for (Expr& index : by_key.reduce[0].at)
      index = builder.read(builder.new_local("", Type::integer()));
    std::optional<Expr> result = lower_reduce_query(builder, by_key, site);
    if (result)
      result =
          lower_value(builder, element(builder.program, array_of(*result), at, expr.span), site);
    return result;
  }
  ReduceQuery query(builder, expr, site);
  if (query.has_pattern() || query.has_sparse_sums()) return query.emit(false);
  const tree::Reduce& reduce = expr.reduce[0];
  if (reduce.form > Form::keyed || !reads_sparse(builder, expr)) return std::nullopt;
  if (auto result = lower_with_windows_written_out(builder, expr, site)) return result;
  if (!reduce.domain.mask.empty())
    if (auto result = lower_with_masked_gaps(builder, expr, site)) return result;
  if (auto result = lower_by_keyed_rows(builder, expr, site)) return result;
  return query.try_counting_gaps() ? std::optional(query.emit(false)) : std::nullopt;
}

}  // namespace tessel::lower
