// The four forms of a reduction. Each sweeps the product of its own domain and the enclosing
// indices that it uses, and leaves its results in a variable or in an array over those indices.

#include <algorithm>
#include <numeric>

#include "compiler/ir/affine.h"
#include "compiler/ir/columns.h"
#include "compiler/lower/derived_reductions.h"
#include "compiler/lower/strands.h"
#include "compiler/lower/values.h"

namespace tessel::lower {
namespace {

using Form = tree::Reduce::Form;

/// The dimension of the space that each of the element's subscripts follows, or -1 for a constant
/// one; nothing unless all of the space's are followed. Such an element can anchor the sweep.
std::optional<std::vector<int>> dimensions_followed(const Expr& element,
                                                    const std::vector<VariableId>& indices) {
  std::vector<int> followed;
  for (const Expr& subscript : element.operands) {
    const auto affine = affine_in(subscript, indices);
    if (!affine || affine->dimensions().size() > 1) return std::nullopt;
    const int d = affine->dimensions().empty() ? -1 : affine->dimensions()[0];
    // Tiles would meet a falling subscript's indices out of order.
    if (d >= 0 && (affine->factors[d].rest || affine->factors[d].constant < 0)) return std::nullopt;
    followed.push_back(d);
  }
  for (std::size_t d = 0; d < indices.size(); ++d)
    if (std::ranges::count(followed, d) != 1) return std::nullopt;
  return followed;
}

const Expr* find_anchor(const std::vector<Expr>& values, const std::vector<VariableId>& indices) {
  const Expr* found = nullptr;
  for (const Expr& value : values)
    walk(value, [&](const Expr& part) {
      if (!found && part.op == Op::element && dimensions_followed(part, indices)) found = &part;
    });
  return found;
}

class ReduceLowering {
 public:
  ReduceLowering(Builder& builder, const Expr& expr, const Site& outer)
      : builder_(builder), expr_(expr), reduce_(expr.reduce[0]), outer_(outer) {}

  Expr run() {
    begin();
    if (reduce_.form == Form::keyed) return by_key();
    if (reduce_.form != Form::fold) return scan();
    return kept_.empty() ? whole() : along_dimensions();
  }

  /// Takes each part of a whole reduction's result to its owner in a new array.
  ArrayId spread(const Strand& strand) {
    begin();
    add(strand);
    use().form = Reduction::Form::grouped;
    const ArrayId target =
        builder_.temporary(result_name(), builder_.program.source.reductions[strand.part].result,
                           builder_.region(region_from(strand.shape)));
    use().target = target;
    emit_sweep({Group{id_, inputs_, std::vector<int>()}, site_.guard}, inputs_);
    builder_.emit(Deliver{{id_}});
    return target;
  }

 private:
  void begin() {
    choose_space();
    Reduction use{.declaration = reduce_.reduction, .span = expr_.span};
    for (const Expr& parameter : reduce_.parameters)
      use.parameters.push_back(builder_.hold(lower_value(builder_, parameter)));
    id_ = builder_.program.reductions.add(std::move(use));

    site_.guard =
        reduce_.form == Form::fold && !kept_.empty() ? outer_.guard : uniform_guard(outer_);
    site_ = masked(builder_, site_, reduce_.domain);
    for (const Expr& input : reduce_.inputs) inputs_.push_back(lower_value(builder_, input, site_));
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
      if (any_uses({&index, 1}) || (guarded && uses(outer_.guard, {&index, 1}))) {
        indices.push_back(index);
        dimensions.emplace_back(outer_.space.region, d);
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
    if (const Expr* anchor = outer_count > 0 ? find_anchor(all, indices) : nullptr) {
      auto followed = *dimensions_followed(*anchor, indices);
      std::erase(followed, -1);
      auto reduced = followed;
      std::erase_if(reduced, [&](int d) { return d < outer_count; });
      if (declaration().commutative || std::ranges::is_sorted(reduced)) order = followed;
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

  /// Runs where the data is, unless tiles would then meet the elements out of order.
  void emit_sweep(Task task, std::vector<Expr> values, std::optional<Expr> fallback = {}) {
    if (!declaration().commutative && reduced_.size() > 1)
      return builder_.emit_sweep(site_.space, std::move(task), std::nullopt, true);
    values.push_back(site_.guard);
    const Expr* anchor = find_anchor(values, site_.space.indices);
    if (anchor && is_shift_within_region(*anchor)) {
      anchor = nullptr;
      fallback.reset();
    }
    builder_.emit_sweep(site_.space, std::move(task), anchor ? *anchor : fallback);
  }

  /// Ghosts serve such an element, so the region's own layout does.
  bool is_shift_within_region(const Expr& element) const {
    return builder_.program.arrays[array_of(element)].region.axes == site_.space.region.axes &&
           std::ranges::is_sorted(*dimensions_followed(element, site_.space.indices));
  }

  Expr whole() {
    for (const Strand& strand : strands_of(builder_.program.source, reduce_.reduction)) add(strand);
    const VariableId result = use().result = builder_.new_variable(declaration().name, expr_.type);
    emit_sweep({Fold{id_, inputs_}, site_.guard}, inputs_);
    builder_.emit(Round{{id_}});
    return builder_.read(result);
  }

  ArrayId declare_target(const Region& region) {
    use().form = Reduction::Form::grouped;
    return use().target = builder_.temporary(result_name(), expr_.type, region);
  }

  Expr along_dimensions() {
    std::vector<std::pair<Region, int>> dimensions;
    Space kept;
    for (int d : kept_) {
      dimensions.emplace_back(site_.space.region, d);
      kept.indices.push_back(site_.space.indices[d]);
    }
    kept.region = builder_.product(dimensions);
    const Expr result = builder_.at_index(declare_target(kept.region), kept);
    emit_sweep({Group{id_, inputs_, kept_}, site_.guard}, inputs_, result);
    builder_.emit(Deliver{{id_}});
    return result;
  }

  Expr by_key() {
    std::vector<Expr> keys;
    for (const Expr& key : reduce_.keys) keys.push_back(lower_value(builder_, key, site_));
    const Region region = builder_.region(lower_value(builder_, reduce_.key_region[0]));
    const ArrayId target = declare_target(region);
    const Expr position =
        checked_position(builder_, region, keys, "the region of keys", reduce_.keys[0].span);
    keys.insert(keys.begin(), inputs_.begin(), inputs_.end());
    emit_sweep({Group{id_, inputs_, position}, site_.guard}, keys);
    builder_.emit(Deliver{{id_}});
    return lower_element(builder_, element(builder_.program, target, reduce_.at, expr_.span),
                         outer_);
  }

  Expr scan() {
    use().form =
        reduce_.form == Form::scan ? Reduction::Form::scan : Reduction::Form::exclusive_scan;
    const Space& space = site_.space;
    Scan scan{.reduction = id_, .dimensions = reduced_};
    for (const Expr& input : inputs_)
      scan.inputs.push_back(
          builder_.materialise("the input of a scan", space, as_column(input), site_.guard));
    if (site_.is_guarded()) scan.mask = builder_.materialise("a mask", space, site_.guard);
    scan.target = builder_.temporary(result_name(), expr_.type, space.region);
    Expr result = builder_.at_index(scan.target, space);
    for (std::size_t k = 0; k < reduced_.size(); ++k) result.operands[reduced_[k]] = reduce_.at[k];
    builder_.emit(std::move(scan));
    return lower_element(builder_, std::move(result), outer_);
  }

  Builder& builder_;
  const Expr& expr_;
  const tree::Reduce& reduce_;
  const Site& outer_;
  Site site_;
  std::vector<int> kept_, reduced_;  // Dimensions of the site, each in the order written.
  ReductionId id_;
  std::vector<Expr> inputs_;
};

/// reduction element(x) { state { found: bool; value }; ... }, which keeps its only input.
tree::ReductionId declare_pick(Builder& builder, const Type& type) {
  const Type state_type = Type::tuple({Type::boolean(), type});
  tree::Reduction pick{.name = "element", .span = builder.span, .commutative = true};
  pick.inputs = {builder.new_local("x", type)};
  pick.state = builder.new_local("state", state_type);
  pick.right = builder.new_local("right", state_type);
  pick.result = type;
  const Expr state = builder.read(pick.state), right = builder.read(pick.right);
  const Expr found =
      apply(Op::make_tuple, state_type, {boolean(true), builder.read(pick.inputs[0])});
  pick.accumulate = {{tree::Assign{state, found}}};
  pick.combine = {{tree::Assign{state, select(field(right, 0), right, state)}}};
  pick.finalize = {{tree::Return{field(state, 1)}}};
  return builder.program.source.reductions.add(std::move(pick));
}

}  // namespace

Expr lower_reduce(Builder& builder, const Expr& expr, const Site& site) {
  if (auto guarded = lower_with_guarded_finalize(builder, expr, site)) return std::move(*guarded);
  if (const auto product = match_product(builder, expr, site, Regrouping::untested))
    return product->emit();
  if (auto window = lower_window(builder, expr, site)) return std::move(*window);
  if (auto query = lower_reduce_query(builder, expr, site)) return std::move(*query);
  return lower_dense_reduce(builder, expr, site);
}

Expr lower_dense_reduce(Builder& builder, const Expr& expr, const Site& site) {
  return ReduceLowering(builder, expr, site).run();
}

std::optional<Expr> lower_spread_element(Builder& builder, const Expr& expr, const Site& site) {
  const Subscripted read(expr);
  const Expr& whole = *read.base;
  const auto is_sparse = [&](const Expr& part) {
    return part.op == Op::element && builder.may_be_sparse.contains(array_of(part));
  };
  if (whole.op != Op::reduce || whole.reduce[0].form != Form::fold ||
      uses(whole, site.space.indices) || contains(whole, is_sparse) ||
      std::ranges::any_of(read.subscripts, names_array))
    return std::nullopt;
  const auto strand = spreadable_result(builder.program.source, whole.reduce[0].reduction);
  if (!strand || strand->shape.size() != read.subscripts.size()) return std::nullopt;
  const ArrayId parts = ReduceLowering(builder, whole, site).spread(*strand);
  return lower_value(builder, element(builder.program, parts, read.subscripts, expr.span), site);
}

Expr lower_single_element(Builder& builder, Expr element) {
  const Site site{{{builder.new_local("", Type::integer())},
                   builder.region(apply(Op::range, Type::region(1), {integer(0), integer(1)}))}};
  normalise_subscripts(builder, element, site);
  const VariableId result = builder.new_variable("element", element.type);
  const ReductionId id = builder.program.reductions.add(
      {.declaration = declare_pick(builder, element.type), .result = result, .span = element.span});
  builder.emit_sweep(site.space, {Fold{id, {element}}}, element);
  builder.emit(Round{{id}});
  return builder.read(result);
}

}  // namespace tessel::lower
