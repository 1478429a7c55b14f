// The four forms of a reduction. Each sweeps the product of its own domain and the enclosing
// indices that it uses, and leaves its results in a variable or in an array over those indices.

#include <algorithm>
#include <numeric>
#include <ranges>

#include "base/thresholds.h"
#include "compiler/ir/effects.h"
#include "compiler/ir/reduction_traits.h"
#include "compiler/ir/walk.h"
#include "compiler/lower/derived_reductions.h"
#include "compiler/lower/hazards.h"
#include "compiler/lower/inner_reductions.h"
#include "compiler/lower/loop_order.h"
#include "compiler/lower/patterns.h"
#include "compiler/lower/row_states.h"
#include "compiler/lower/strands.h"
#include "compiler/lower/values.h"

namespace tessel::lower {
namespace {

using Form = tree::Reduce::Form;

std::vector<int> in_loop_order(std::vector<int> dimensions) {
  std::ranges::sort(dimensions);
  return dimensions;
}

class ReduceLowering {
 public:
  ReduceLowering(Builder& builder, const Expr& expr, const Site& outer,
                 WholeRuns how = WholeRuns::with_the_elements)
      : builder_(builder), expr_(expr), reduce_(expr.reduce[0]), outer_(outer), how_(how) {}

  Expr run() {
    choose_space();
    if (reduce_.form == Form::fold && !kept_.empty()) return along_dimensions();
    begin(reduce_);
    if (reduce_.form == Form::keyed) return by_key();
    return reduce_.form == Form::fold ? whole() : scan();
  }

  /// Takes each part of a whole reduction's result to its owner in a new array.
  ArrayId spread(const Strand& strand) {
    choose_space();
    begin(reduce_);
    add(strand);
    const ArrayId target =
        builder_.temporary(result_name(), builder_.program.source.reductions[strand.part].result,
                           builder_.region(region_from(strand.shape)));
    set_target(Reduction::Form::keyed, target);
    prepare_inputs();
    emit_sweep({Group{id_, inputs_}}, inputs_);
    builder_.emit(Deliver{{id_}});
    return target;
  }

 private:
  ReductionId add_use(const tree::Reduce& written, Span span) {
    Reduction use{.declaration = written.reduction, .span = span};
    for (const Expr& parameter : written.parameters)
      use.parameters.push_back(builder_.hold(lower_value(builder_, parameter)));
    return builder_.program.reductions.add(std::move(use));
  }

  void begin(const tree::Reduce& written) {
    id_ = add_use(written, expr_.span);
    site_.guard = reduce_.form == Form::fold && !kept_.empty() ? outer_.guard
                                                               : uniform_guard(builder_, outer_);
    if (reduce_.form != Form::keyed && (reduce_.form != Form::fold || !kept_.empty()) &&
        constant_of(has_results_) != 1)
      site_.guard = both(has_results_, with_reads_checked(builder_, site_.guard, site_.space));
    site_ = masked(builder_, site_, written.domain);
    for (const Expr& input : written.inputs) inputs_.push_back(lower_value(builder_, input, site_));
  }

  /// For all but a whole reduction in lanes, whose loop applies the mask itself.
  void prepare_inputs() {
    const bool is_flat = has_flat_state(builder_.program.source, declaration());
    if (reduce_.form == Form::keyed) put_constants_in_step(builder_, use(), inputs_);
    if (!is_flat || reduce_.form == Form::keyed) move_work_into_inputs(builder_, use(), inputs_);
    make_mask_an_input(builder_, use(), inputs_, site_.guard);
  }

  void add(const Strand& strand) {
    const ReductionId part = builder_.program.reductions.add({.form = Reduction::Form::part,
                                                              .declaration = strand.part,
                                                              .parameters = use().parameters,
                                                              .span = expr_.span});
    const Type& state = builder_.program.source.variables[declaration().state].type;
    use().strands.push_back(
        {offset_of(state, strand.field),
         std::reduce(strand.shape.begin(), strand.shape.end(), std::int64_t{1}, std::multiplies()),
         part});
  }

  const tree::Reduction& declaration() const {
    return builder_.program.source.reductions[reduce_.reduction];
  }
  Reduction& use() { return builder_.program.reductions[id_]; }
  std::string result_name() const { return "the result of " + declaration().name; }

  std::vector<Expr> values() const {
    std::vector<Expr> all = reduce_.inputs;
    all.insert(all.end(), reduce_.domain.mask.begin(), reduce_.domain.mask.end());
    all.insert(all.end(), reduce_.keys.begin(), reduce_.keys.end());
    return all;
  }

  /// Lists the dimensions as the data has them, so that the sweep runs along its rows.
  void choose_space() {
    const Space own = lower_space(builder_, reduce_.domain);
    const auto all = values();
    std::vector<VariableId> indices;
    std::vector<std::pair<Region, int>> dimensions;
    auto any_uses = [&](std::span<const VariableId> wanted) {
      return std::ranges::any_of(all, [&](const Expr& value) { return uses(value, wanted); });
    };
    const bool guarded = reduce_.form == Form::fold && any_uses(outer_.space.indices);
    for (int d = 0; const VariableId& index : outer_.space.indices) {
      if (how_ == WholeRuns::as_one_line || any_uses({&index, 1}) ||
          (guarded && uses(outer_.guard, {&index, 1}))) {
        indices.push_back(index);
        dimensions.emplace_back(outer_.space.region, d);
      } else if (const Axis unused = outer_.space.region.axes[d];
                 builder_.known_count(unused).value_or(0) == 0 &&
                 !std::ranges::count(own.region.axes, unused)) {
        has_results_ =
            both(has_results_, apply(Op::less, Type::boolean(),
                                     {integer(0), builder_.count_of(outer_.space.region, d)}));
      }
      ++d;
    }
    const int outer_count = indices.size();
    for (int d = 0; VariableId index : own.indices) {
      indices.push_back(index);
      dimensions.emplace_back(own.region, d++);
    }

    std::vector<int> order(indices.size());
    std::iota(order.begin(), order.end(), 0);
    if (outer_count > 0 && how_ != WholeRuns::as_one_line &&
        std::ranges::any_of(all, names_array)) {
      std::vector<bool> is_short;
      for (const auto& [region, d] : dimensions)
        is_short.push_back(builder_.known_count(region.axes[d]).value_or(kernel::kLanes) <
                           kernel::kLanes);
      std::vector<int> wanted = order_in_memory(all, indices, is_short, outer_count);
      for (const Expr& mask : reduce_.domain.mask)
        put_segments_innermost(wanted, mask, all, indices, is_short, outer_count);
      const bool takes_any_order = declaration().commutative && reduce_.form == Form::fold;
      const auto is_reduced = [&](int d) { return d >= outer_count; };
      if (takes_any_order || std::ranges::is_sorted(wanted | std::views::filter(is_reduced)))
        order = wanted;
    }
    std::vector<std::pair<Region, int>> ordered;
    for (int d : order) {
      site_.space.indices.push_back(indices[d]);
      ordered.push_back(dimensions[d]);
    }
    site_.space.region = builder_.product(ordered);
    for (int d = 0; d < std::ssize(order); ++d)
      (d < outer_count ? kept_ : reduced_).push_back(std::ranges::find(order, d) - order.begin());
  }

  /// Those of the site along which the elements of one result must be met in order.
  std::vector<int> ordered_dimensions() const {
    std::vector<int> ordered;
    if (!declaration().commutative)
      for (const int d : dimensions_of_one_result(reduce_)) ordered.push_back(reduced_[d]);
    return in_loop_order(std::move(ordered));
  }

  /// Runs where the data is, unless tiles would then meet the elements out of order.
  void emit_sweep(Task task, std::vector<Expr> values) {
    for (const Expr* value : values_of(std::as_const(task)))
      use().inputs_can_fail |=
          EffectAnalysis(builder_.program).of(*value).can_fail || contains(*value, is_computed);
    if (how_ == WholeRuns::on_every_worker)
      return builder_.emit_sweep(site_.space, std::move(task), std::nullopt, Sharing::replicated);
    if (const std::vector<int> ordered = ordered_dimensions(); ordered.size() > 1)
      return builder_.emit_sweep(site_.space, std::move(task), std::nullopt, Sharing::in_order,
                                 ordered);
    values.push_back(site_.guard);
    const std::vector<VariableId>& indices = site_.space.indices;
    auto* lines = std::get_if<Lines>(&task.work);
    const Expr* anchor = find_anchor(values, indices, lines ? 1 : indices.size());
    if (anchor && lines) lines->element_bytes = size_of(anchor->type);
    builder_.emit_sweep(
        site_.space, std::move(task),
        anchor && !is_shift_within_region(*anchor) ? std::optional(*anchor) : std::nullopt);
  }

  /// Ghosts serve such an element, so the region's own layout does.
  bool is_shift_within_region(const Expr& element) const {
    return builder_.program.arrays[array_of(element)].region.axes == site_.space.region.axes &&
           std::ranges::equal(*dimensions_followed(element, site_.space.indices),
                              std::views::iota(0, site_.space.region.rank()));
  }

  Expr whole() {
    for (const Strand& strand : strands_of(builder_.program.source, reduce_.reduction)) add(strand);
    const VariableId result = use().result = builder_.new_variable(declaration().name, expr_.type);
    const bool is_in_lanes = runs_in_lanes(builder_.program, id_);
    if (!is_in_lanes) prepare_inputs();
    // A mask may or may not make the loop skip vectors, which would change whose turn it is.
    if (is_in_lanes && !site_.is_guarded())
      use().lanes = lanes_for_whole(builder_.program.source, declaration());
    emit_sweep({Fold{id_, inputs_}, is_in_lanes ? site_.guard : boolean(true)}, inputs_);
    builder_.emit(Round{{id_}});
    return builder_.read(result);
  }

  void set_target(Reduction::Form form, ArrayId target) {
    use().form = form;
    use().target = target;
  }

  Expr along_dimensions() {
    std::vector<std::pair<Region, int>> dimensions;
    Space kept;
    for (int d : kept_) {
      dimensions.emplace_back(site_.space.region, d);
      kept.indices.push_back(site_.space.indices[d]);
    }
    kept.region = builder_.product(dimensions);
    const ArrayId target = builder_.temporary(result_name(), expr_.type, kept.region);
    if (const auto inners = find_inner_reductions(builder_, expr_, outer_);
        inners && how_ != WholeRuns::as_one_line)
      builder_.emit(
          If{builder_.hold(outgrow_their_data(builder_, *inners, site_.space.region)),
             builder_.collect([&] { ReduceLowering(*this).reduce_lines(target, *inners); }),
             builder_.collect([&] { reduce_lines(target, {.outer = reduce_}); }),
             If::Asks::if_inner_results_are_many});
    else
      reduce_lines(target, {.outer = reduce_});
    return builder_.at_index(target, kept);
  }

  void reduce_lines(ArrayId target, const InnerReductions& inners) {
    if (!inners.all.empty()) put_first(inners.space);
    begin(inners.outer);
    set_target(Reduction::Form::along, target);
    prepare_inputs();
    Lines lines{id_, inputs_, kept_, in_loop_order(reduced_)};
    if (site_.is_guarded())
      lines.mask = std::ranges::find_if(
                       inputs_, [&](const Expr& input) { return same(input, site_.guard); }) -
                   inputs_.begin();
    std::vector<Expr> values = inputs_;
    for (const InnerReductions::One& inner : inners.all)
      std::ranges::copy(lines.inners.emplace_back(lower_inner(inner)).inputs,
                        std::back_inserter(values));
    emit_sweep({std::move(lines)}, std::move(values));
    builder_.emit(Deliver{{id_}});
  }

  void put_first(const Space& space) {
    std::vector<std::pair<Region, int>> dimensions;
    for (const Region& region : {space.region, site_.space.region})
      for (int d = 0; d < region.rank(); ++d) dimensions.emplace_back(region, d);
    site_.space.region = builder_.product(dimensions);
    site_.space.indices.insert(site_.space.indices.begin(), space.indices.begin(),
                               space.indices.end());
    for (std::vector<int>* list : {&kept_, &reduced_})
      for (int& d : *list) d += space.region.rank();
  }

  Lines::Inner lower_inner(const InnerReductions::One& inner) {
    Lines::Inner lowered{add_use(inner.use, inner.span), inner.result};
    const Site site =
        masked(builder_, inner.needs_guard ? site_ : Site{site_.space}, inner.use.domain);
    for (const Expr& input : inner.use.inputs)
      lowered.inputs.push_back(lower_value(builder_, input, site));
    transpose_strided_operands(builder_, site_.space, lowered.inputs);
    Reduction& use = builder_.program.reductions[lowered.reduction];
    use.form = Reduction::Form::along;
    make_mask_an_input(builder_, use, lowered.inputs, site.guard);
    return lowered;
  }

  /// A bool: whether sending the elements to their keys' owners takes fewer bytes than sending a
  /// state for every key from every tile. Nothing, if states are too small for it to matter.
  std::optional<Expr> elements_are_fewer_bytes(const Region& keys) {
    const std::size_t kLargeState = threshold<std::size_t>(256, 16),
                      kLeastGain = threshold<std::size_t>(16, 1);
    const std::size_t state = size_of(builder_.program.source.variables[declaration().state].type);
    std::size_t record = 0;
    for (const Expr& input : inputs_) record += size_of(input.type);
    if (state < std::max(kLargeState, kLeastGain * record) || record == 0) return std::nullopt;
    Expr tiles = builtin(Builtin::tile_count, Type::integer(), {});
    // A key that has an index in it meets only the tiles along one line.
    constexpr std::int64_t kTilesInALine = 8;
    if (!declaration().commutative && ordered_dimensions().size() < reduced_.size())
      tiles = builtin(Builtin::min, Type::integer(), {tiles, integer(kTilesInALine)});
    return apply(Op::less_equal, Type::boolean(),
                 {times_size(builder_, integer(record), site_.space.region),
                  times_size(builder_, multiply(tiles, integer(state)), keys)});
  }

  Expr by_key() {
    std::vector<Expr> keys;
    for (const Expr& key : reduce_.keys) keys.push_back(lower_value(builder_, key, site_));
    const Region region = builder_.region(lower_value(builder_, reduce_.key_region[0]));
    const ArrayId target = builder_.temporary(result_name(), expr_.type, region);
    set_target(Reduction::Form::keyed, target);
    const Expr position =
        checked_position(builder_, region, keys, "the region of keys", reduce_.keys[0].span);
    keys.insert(keys.begin(), inputs_.begin(), inputs_.end());
    const auto deliver = [&](std::int64_t key_if_masked) {
      emit_sweep({Group{id_, inputs_, select(site_.guard, position, integer(key_if_masked))}},
                 keys);
      builder_.emit(Deliver{{id_}});
    };
    const auto move_states = [&] {
      prepare_inputs();
      deliver(0);
    };
    if (const std::optional<Expr> are_fewer = elements_are_fewer_bytes(region)) {
      Block move_elements = builder_.collect([&] {
        const auto before = std::pair(id_, inputs_);
        id_ = builder_.program.reductions.add(Reduction(use()));
        reduce_at_owners(builder_, id_);
        for (Expr& input : inputs_) input = select(site_.guard, input, zero(input.type));
        deliver(-1);
        std::tie(id_, inputs_) = before;
      });
      builder_.emit(If{builder_.hold(*are_fewer), std::move(move_elements),
                       builder_.collect(move_states), If::Asks::if_less_moves});
    } else {
      move_states();
    }
    return lower_element(builder_, element(builder_.program, target, reduce_.at, expr_.span),
                         outer_);
  }

  Expr scan() {
    const auto form =
        reduce_.form == Form::scan ? Reduction::Form::scan : Reduction::Form::exclusive_scan;
    set_target(form, builder_.temporary(result_name(), expr_.type, site_.space.region));
    prepare_inputs();
    Expr result = builder_.at_index(use().target, site_.space);
    builder_.emit_sweep(site_.space, {Lines{id_, inputs_, in_loop_order(kept_), reduced_,
                                            element_bytes(builder_, reduce_)}});
    for (std::size_t k = 0; k < reduced_.size(); ++k) result.operands[reduced_[k]] = reduce_.at[k];
    return lower_element(builder_, std::move(result), outer_);
  }

  Builder& builder_;
  const Expr& expr_;
  const tree::Reduce& reduce_;
  const Site& outer_;
  const WholeRuns how_;
  Site site_;
  std::vector<int> kept_, reduced_;  // Dimensions of the site, each in the order written.
  /// Whether the statement has indices along the dimensions that the reduction does not use. If
  /// not, no result is wanted, and neither one of them nor the statement's guard may fail.
  Expr has_results_ = boolean(true);
  ReductionId id_;
  std::vector<Expr> inputs_;
};

/// What all indices share of a reduction is computed once, under the uniform part of their guard.
/// If it can fail, that part must have all the conditions that they share too. Its error may still
/// be reported where no index wants it; but if it could do harm, that part must say if any does.
Site with_fuller_guard(Builder& builder, const Expr& expr, const Site& site) {
  const Expr uniform = uniform_guard(builder, site), dear = dear_conditions(builder, site);
  if (same(uniform, site.guard)) return site;
  const auto is_harmful = [&](const Expr& part) {
    return EffectAnalysis(builder.program).of(part).may_do_harm();
  };
  const auto knowing = [&](const Site& asked) {
    return Site{site.space, both(lower_guard_anywhere(builder, asked), site.guard)};
  };
  if (!uses(expr, site.space.indices) && is_harmful(expr)) return knowing(site);
  if (constant_of(dear) == 1 || !reduction_may_fail(builder, expr)) return site;
  // A condition that differs by index may be what keeps a dear one from failing.
  if (is_harmful(dear) || uses(site.guard, site.space.indices)) return knowing(site);
  return knowing({builder.space_of_one(), both(uniform, dear)});
}

/// A reduction's bounds and parameters are computed once, before any guard is. So those that need
/// one become zeros if the reduction is not wanted.
Expr with_guarded_settings(Builder& builder, Expr expr, const Site& site) {
  if (!site.is_guarded()) return expr;
  for (Expr* setting : settings_to_guard(builder, expr.reduce[0])) {
    const Expr is_wanted = EffectAnalysis(builder.program).of(*setting).may_do_harm()
                               ? lower_guard_anywhere(builder, site)
                               : uniform_guard(builder, site);
    if (constant_of(is_wanted) != 1) *setting = select(is_wanted, *setting, zero(setting->type));
  }
  return expr;
}

/// A bool: whether the reduction runs at all. A scan or one by key does, even if its statement then
/// stores none of its results.
Expr lower_is_wanted(Builder& builder, Form form, const Site& site) {
  if (form != Form::fold) return uniform_guard(builder, site);
  return builder.read(builder.hold(
      both(lower_guard_anywhere(builder, site), has_indices(builder, site.space.region))));
}

}  // namespace

Expr lower_reduce(Builder& builder, const Expr& written, const Site& outer) {
  if ((outer.is_guarded() || uses(written, outer.space.indices)) &&
      states_need_guard(builder, written.reduce[0])) {
    const Expr is_wanted = lower_is_wanted(builder, written.reduce[0].form, outer);
    return lower_reduce(builder, with_switch(builder, written, is_wanted),
                        {outer.space, both(is_wanted, outer.guard)});
  }
  const Site site = with_fuller_guard(builder, written, outer);
  const Expr expr = with_guarded_settings(builder, written, site);
  if (auto guarded = lower_with_guarded_finalize(builder, expr, site)) return std::move(*guarded);
  if (auto product = lower_plain_product(builder, expr, site)) return std::move(*product);
  if (auto terms = written_out(builder, expr, site)) return lower_value(builder, *terms, site);
  if (auto calls = short_fold_as_calls(builder, expr, site))
    return lower_value(builder, *calls, site);
  if (auto query = lower_reduce_query(builder, expr, site)) return std::move(*query);
  return lower_dense_reduce(builder, expr, site);
}

Expr lower_as_one_sweep(Builder& builder, const Expr& expr, const Site& site, WholeRuns how) {
  return ReduceLowering(builder, expr, site, how).run();
}

std::optional<Expr> lower_spread_element(Builder& builder, const Expr& expr, const Site& site) {
  const Subscripted read(expr);
  const Expr& whole = *read.base;
  if (whole.op != Op::reduce || whole.reduce[0].form != Form::fold ||
      uses(whole, site.space.indices) || reads_sparse(builder, whole) ||
      std::ranges::any_of(read.subscripts, names_array) ||
      (site.is_guarded() && has_settings_to_guard(builder, whole.reduce[0])))
    return std::nullopt;
  const auto strand = spreadable_result(builder.program.source, whole.reduce[0].reduction);
  if (!strand || strand->shape.size() != read.subscripts.size()) return std::nullopt;
  const Site guarded = with_fuller_guard(builder, whole, site);
  const ArrayId parts =
      ReduceLowering(builder, with_guarded_settings(builder, whole, guarded), guarded)
          .spread(*strand);
  return lower_value(builder, element(builder.program, parts, read.subscripts, expr.span), site);
}

}  // namespace tessel::lower
