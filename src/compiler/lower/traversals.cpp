#include "compiler/lower/traversals.h"

#include <algorithm>

#include "compiler/ir/affine.h"
#include "compiler/ir/effects.h"
#include "compiler/ir/reduction_traits.h"
#include "compiler/ir/walk.h"
#include "compiler/lower/hazards.h"
#include "compiler/lower/patterns.h"
#include "compiler/lower/values.h"

namespace tessel::lower {
namespace {

Expr with_index(Expr subscript, VariableId index, const Expr& value) {
  rewrite(subscript, [&](Expr& part) {
    if (is_variable(part, index)) part = value;
  });
  return subscript;
}

bool is_needed_leaf(const Pattern& pattern, const Expr& element) {
  if (pattern.kind == Pattern::Kind::nonzero) return same(pattern.leaf, element);
  return pattern.kind == Pattern::Kind::either &&
         std::ranges::any_of(pattern.parts,
                             [&](const Pattern& part) { return is_needed_leaf(part, element); });
}

/// Whether an affine subscript is in `range` for each index of `indices`, which has some.
Expr stays_in(const Expr& range, const Expr& subscript, VariableId index, const Expr& indices) {
  auto of = [&](Builtin function, std::vector<Expr> operands) {
    return builtin(function, Type::integer(), std::move(operands));
  };
  const Expr last = add(of(Builtin::range_count, {indices}), integer(-1));
  Expr all = boolean(true);
  for (const Expr& position : {integer(0), of(Builtin::min, {integer(1), last}), last})
    all = both(all, builtin(Builtin::range_contains, Type::boolean(),
                            {range, with_index(subscript, index,
                                               of(Builtin::range_index, {indices, position}))}));
  return all;
}

}  // namespace

TraversalLowering::TraversalLowering(Builder& builder, const Space& space, const Pattern& pattern,
                                     EntryWork work)
    : builder_(builder),
      pattern_(pattern),
      work_(std::move(work)),
      indices_(space.indices),
      space_(space) {
  for (int d = 0; VariableId index : space.indices) dimensions_[index] = {space.region, d++};
  order_indices();
  for (const Expr& mask : work_.mask) is_possible_ = is_possible_ && accept(mask, false, false);
  for (const Expr& input : work_.inputs)
    is_possible_ = is_possible_ && accept(input, !work_.mask.empty(), false);
}

/// Takes the bound indices as an array has them, so that its entries need not be sorted again.
void TraversalLowering::order_indices() {
  const std::vector<VariableId> as_written = indices_, bound = indices_bound(pattern_, indices_);
  bound_ = bound.size();
  const tree::Program& source = builder_.program.source;
  if (!work_.reduction) {
    is_possible_ = bound == as_written &&
                   (work_.target.type.is_number() || work_.target.type == Type::boolean());
    return;
  }
  const tree::Reduction& reduction = source.reductions[*work_.reduction];
  auto reduced = [&](std::vector<VariableId> indices) {
    std::erase_if(indices, [&](VariableId index) { return is_kept(index); });
    return indices;
  };
  indices_ = bound;
  for (const Expr* leaf : leaves_of(pattern_)) {
    std::vector<VariableId> order;
    for (const Expr& subscript : leaf->operands)
      if (subscript.op == Op::variable) order.emplace_back(subscript.id);
    if (!std::ranges::is_permutation(order, bound)) continue;
    if (reduction.commutative || reduced(order) == reduced(bound)) indices_ = order;
    break;
  }
  for (bool kept : {false, true})
    for (VariableId index : as_written)
      if (!std::ranges::count(bound, index) && is_kept(index) == kept) indices_.push_back(index);
  is_possible_ = bound_ > 0 && (reduction.commutative || reduced(indices_) == reduced(as_written));
}

/// A tile sends a state for each result that it touches. If the entries of a result are not
/// consecutive, it may touch as many results as it has entries.
bool TraversalLowering::sends_large_states() const {
  constexpr std::size_t kMostForFewResults = 4096, kMostForEachEntry = 255;
  if (!work_.reduction) return false;
  const tree::Program& source = builder_.program.source;
  const bool has_lines = std::is_partitioned(indices_.begin(), indices_.begin() + bound_,
                                             [&](VariableId index) { return is_kept(index); });
  return size_of(source.variables[source.reductions[*work_.reduction].state].type) >
         (has_lines ? kMostForFewResults : kMostForEachEntry);
}

/// Such a reduction has fewer results than any of the pattern's arrays has elements, so it is
/// computed beforehand.
bool TraversalLowering::is_shared_by_entries(const Expr& reduce) const {
  return std::ranges::none_of(leaves_of(pattern_), [&](const Expr* leaf) {
    return uses(reduce, indices_) && std::ranges::all_of(indices_, [&](const VariableId& index) {
             return !uses(*leaf, {&index, 1}) || uses(reduce, {&index, 1});
           });
  });
}

/// It is computed for all the indices that it follows, also those that an outer guard leaves out.
bool TraversalLowering::can_go_first(const Expr& reduce, bool guarded) const {
  return !may_stray(builder_, reduce, space_) && !(guarded && reduction_may_fail(builder_, reduce));
}

bool TraversalLowering::accept(const Expr& expr, bool guarded, bool is_inner) {
  const Effects effects = EffectAnalysis(builder_.program).of(expr);
  // Subscripts and reductions are evaluated before the conditions around them.
  const bool goes_first = expr.op == Op::element || expr.op == Op::reduce;
  if (effects.can_fail || (guarded && goes_first && effects.needs_guard())) return false;
  if (expr.op == Op::element) return accept_element(expr, guarded);
  if (expr.op == Op::reduce)
    return !is_inner && expr.reduce[0].form == tree::Reduce::Form::fold &&
           (is_shared_by_entries(expr) ? can_go_first(expr, guarded)
                                       : accept_inner(expr.reduce[0], guarded));
  for (std::size_t i = 0; i < expr.operands.size(); ++i)
    if (!accept(expr.operands[i], guarded || (is_lazy(expr) && i > 0), is_inner)) return false;
  return true;
}

bool TraversalLowering::accept_element(const Expr& element, bool guarded) {
  const Array& array = builder_.program.arrays[array_of(element)];
  // The pattern serves only if such a leaf is stored sparsely, and has values wherever it strays.
  if (is_needed_leaf(pattern_, element) &&
      std::ranges::all_of(array.region.axes, &Axis::unit_stride))
    return true;
  for (int d = 0; d < array.region.rank(); ++d) {
    const Expr& subscript = element.operands[d];
    const auto affine = affine_in(subscript, indices_);
    if (!affine || affine->dimensions().size() > 1) return false;
    const VariableId index = indices_[affine->dimensions().empty() ? 0 : affine->dimensions()[0]];
    const auto& [region, k] = dimensions_.at(index);
    if (is_variable(subscript, index) && region.axes[k] == array.region.axes[d]) continue;
    // These are likely to leave their arrays on purpose.
    if (constant_of(array.border) != int(Border::none) ||
        (guarded && !is_variable(subscript, index)))
      return false;
    has_guarded_read_ |= guarded && array.region.axes[d] != region.axes[k];
    condition_ = both(condition_, stays_in(axis(builder_.program, array.region, d), subscript,
                                           index, axis(builder_.program, region, k)));
  }
  return true;
}

bool TraversalLowering::accept_inner(const tree::Reduce& reduce, bool guarded) {
  const tree::Domain& domain = reduce.domain;
  if (indices_.size() + domain.indices.size() > kernel::kMaxRank || names_array(domain.region) ||
      std::ranges::any_of(reduce.parameters, names_array) ||
      !has_flat_state(builder_.program.source,
                      builder_.program.source.reductions[reduce.reduction]))
    return false;
  const Region region = lower_space(builder_, domain).region;
  for (int d = 0; VariableId index : domain.indices) {
    indices_.push_back(index);
    dimensions_[index] = {region, d++};
  }
  auto accepted = [&](const Expr& e) { return accept(e, guarded || !domain.mask.empty(), true); };
  return std::ranges::all_of(domain.mask, accepted) && std::ranges::all_of(reduce.inputs, accepted);
}

Space TraversalLowering::space_of(const std::vector<VariableId>& indices) {
  std::vector<std::pair<Region, int>> dimensions;
  for (VariableId index : indices) dimensions.push_back(dimensions_.at(index));
  return {indices, builder_.product(dimensions)};
}

ReductionId TraversalLowering::use(tree::ReductionId reduction,
                                   const std::vector<Expr>& parameters) {
  Reduction use{.form = Reduction::Form::along, .declaration = reduction, .span = builder_.span};
  for (const Expr& parameter : parameters)
    use.parameters.push_back(builder_.hold(lower_value(builder_, parameter)));
  return builder_.program.reductions.add(std::move(use));
}

Expr TraversalLowering::lower(Expr expr) {
  if (expr.op == Op::reduce && !is_shared_by_entries(expr)) return lower_inner(expr);
  if (expr.op == Op::reduce) {
    std::vector<VariableId> used = indices_;
    std::erase_if(used, [&](const VariableId& index) { return !uses(expr, {&index, 1}); });
    if (used.empty()) return lower_value(builder_, std::move(expr));
    const Space space = space_of(used);
    const Expr value = lower_value(builder_, std::move(expr), {space});
    expr = builder_.at_index(builder_.materialise("an inner reduction", space, value), space);
  }
  if (expr.op == Op::element) {
    normalise_subscripts(builder_, expr, {space_});
    return expr;
  }
  for (Expr& operand : expr.operands) operand = lower(std::move(operand));
  return expr;
}

Expr TraversalLowering::lower_inner(const Expr& expr) {
  const tree::Reduce& reduce = expr.reduce[0];
  Traversal::Inner inner{use(reduce.reduction, reduce.parameters),
                         builder_.new_local("", expr.type)};
  for (VariableId index : reduce.domain.indices)
    inner.dimensions |= 1u << (std::ranges::find(indices_, index) - indices_.begin());
  for (const Expr& input : reduce.inputs) inner.inputs.push_back(lower(input));
  for (const Expr& mask : reduce.domain.mask) inner.mask = lower(mask);
  return builder_.read(step_.inners.emplace_back(std::move(inner)).result);
}

void TraversalLowering::emit(const std::string& remark) {
  space_ = space_of(indices_);
  step_ = {.region = space_.region,
           .bound = int(bound_),
           .pattern = normal_form(builder_, pattern_, space_),
           .repeats = builder_.loop_depth > 0};
  for (const Expr& input : work_.inputs) step_.inputs.push_back(lower(input));
  for (const Expr& mask : work_.mask) step_.mask = lower(mask);
  if (work_.reduction) {
    step_.reduction = use(*work_.reduction, work_.parameters);
    builder_.program.reductions[*step_.reduction].span = work_.span;
  }
  if (work_.target.op == Op::element) {
    builder_.use_sweep_indices(space_, step_.target.emplace(work_.target));
    if (step_.reduction)
      builder_.program.reductions[*step_.reduction].target = array_of(work_.target);
  } else {
    Reduction& whole = builder_.program.reductions[*step_.reduction];
    whole.form = Reduction::Form::whole;
    whole.result = VariableId(work_.target.id);
  }
  for (const Expr* value : values_of(step_))
    builder_.use_sweep_indices(space_, const_cast<Expr&>(*value));
  builder_.emit(step_, remark);
  if (!step_.target)
    builder_.emit(Round{{*step_.reduction}});
  else if (step_.reduction)
    builder_.emit(Deliver{{*step_.reduction}});
}

}  // namespace tessel::lower
