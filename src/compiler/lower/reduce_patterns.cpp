#include "compiler/lower/reduce_patterns.h"

#include <algorithm>

#include "base/thresholds.h"
#include "compiler/ir/effects.h"
#include "compiler/ir/reduction_traits.h"
#include "compiler/lower/derived_reductions.h"
#include "compiler/lower/queries.h"

namespace tessel::lower {
namespace {

using Form = tree::Reduce::Form;

/// Then what is read for one result may not be for another.
bool has_conditions_on(const Expr& expr, std::span<const VariableId> indices) {
  return contains(expr, [&](const Expr& part) {
    if (is_lazy(part)) return uses(part.operands[0], indices);
    return part.op == Op::reduce &&
           std::ranges::any_of(part.reduce[0].domain.mask,
                               [&](const Expr& mask) { return uses(mask, indices); });
  });
}

}  // namespace

ReducePattern::ReducePattern(Builder& builder, const Expr& expr, const Site& outer)
    : builder_(builder),
      expr_(expr),
      reduce_(expr_.reduce[0]),
      outer_(outer),
      is_sum_(is_sum(builder.program.source.reductions[reduce_.reduction])),
      sees_index_(builder.program.source.reductions[reduce_.reduction].sees_index) {
  for (int d = 0; const VariableId& index : outer.space.indices) {
    if (reduce_.form == Form::fold && uses(expr, {&index, 1})) {
      indices_.push_back(index);
      dimensions_.emplace_back(outer.space.region, d);
    }
    ++d;
  }
  kept_ = indices_.size();
  indices_.insert(indices_.end(), reduce_.domain.indices.begin(), reduce_.domain.indices.end());
  // Without a mask, all results are computed or none.
  const bool is_guarded = kept_ > 0 && !same(uniform_guard(builder, outer), outer.guard);
  needs_mask_ =
      is_guarded &&
      (needs_guard(builder.program, expr) ||
       (has_conditions_on(expr, outer.space.indices) && reduction_may_fail(builder, expr)));
  may_stray_ = is_guarded && !needs_mask_ && may_stray(builder, expr, outer.space);
  const bool guard_suits = std::ranges::all_of(outer.space.indices, [&](const VariableId& index) {
    return uses(expr, {&index, 1}) || !uses(outer.guard, {&index, 1});
  });
  is_possible_ = reduce_.form <= Form::keyed && indices_.size() <= kernel::kMaxRank &&
                 (!may_stray_ || guard_suits);
  space_.indices = indices_;
  if (is_possible_) find_pattern();
  heed_guard();
}

void ReducePattern::heed_guard() {
  const auto is_safe = [&](const Expr& hazard) { return is_safe_anywhere(builder_, hazard); };
  if (needs_mask_ && pattern_ && !std::ranges::all_of(pattern_->hazards, is_safe)) pattern_.reset();
}

bool ReducePattern::try_counting_gaps() {
  if (!is_possible_ || may_stray_ || !ignores_order()) return false;
  find_background();
  for (const Expr& mask : reduce_.domain.mask)
    pattern_ = only_if(builder_, mask, std::move(pattern_), indices_);
  heed_guard();
  const auto hinders_counting = [&](const Expr& part) {
    return part.op == Op::reduce ||
           (part.op == Op::element && std::ranges::count(leaves_of(*pattern_), part.id, &Expr::id));
  };
  const auto is_hard = [&](const Expr& expr) { return contains(expr, hinders_counting); };
  counts_gaps_ = has_pattern() && std::ranges::none_of(reduce_.domain.mask, is_hard) &&
                 std::ranges::none_of(reduce_.keys, is_hard);
  return has_gaps_ = counts_gaps_;
}

Expr ReducePattern::operands_are_sparse() const {
  Expr all = boolean(true);
  for (const Expr* leaf : pattern_ ? leaves_of(*pattern_) : std::vector<const Expr*>())
    all = both(all, is_stored_sparsely(builder_, array_of(*leaf)));
  return all;
}

Expr ReducePattern::has_few_terms(const tree::Domain& window) const {
  // A listed term takes some hundred times as long as a dense one, and eight results' memory.
  const std::int64_t kTimeOfTerm = threshold<std::int64_t>(256, 2),
                     kMemoryOfTerm = threshold<std::int64_t>(8, 1);
  const Expr memory =
      times_size(builder_, integer(kMemoryOfTerm), lower_space(builder_, window).region);
  const Expr cost = builtin(Builtin::max, memory.type, {memory, as_real(integer(kTimeOfTerm))});
  Expr are_few = operands_are_sparse();
  for (const Expr* leaf : leaves_of(*pattern_)) {
    Space all{{}, builder_.program.arrays[array_of(*leaf)].region};
    for (int d = 0; d < all.region.rank(); ++d)
      all.indices.push_back(builder_.new_local("", Type::integer()));
    const Expr element = builder_.at_index(array_of(*leaf), all);
    Expr count{.op = Op::reduce, .type = Type::integer(), .span = expr_.span};
    count.reduce = {
        {.reduction = builder_.count,
         .domain = {all.indices,
                    builder_.read(all.region.variable),
                    {apply(Op::not_equal, Type::boolean(), {element, zero(element.type)})}},
         .inputs = {integer(1)}}};
    are_few = both(are_few, apply(Op::less, Type::boolean(),
                                  {apply(Op::multiply, cost.type, {as_real(count), cost}),
                                   times_size(builder_, integer(1), all.region)}));
  }
  return are_few;
}

void ReducePattern::find_pattern() {
  pattern_ = mask_pattern(builder_, reduce_.domain, indices_);
  if (is_sum_) {
    auto of_terms = nonzero_pattern(builder_, reduce_.inputs[0], indices_);
    for (const Expr& mask : reduce_.domain.mask)
      of_terms = only_if(builder_, mask, std::move(of_terms), indices_);
    pattern_ = in_both(pattern_, of_terms);
  }
  if (pattern_ || !reduce_.domain.mask.empty() || (reduce_.form == Form::keyed && !ignores_order()))
    return;
  find_background();
  for (std::size_t k = 0; pattern_ && k < reduce_.keys.size(); ++k) {
    const auto background = background_of(builder_, reduce_.keys[k], indices_, Signs::ignored);
    pattern_ = background ? in_either(pattern_, background->pattern) : std::nullopt;
    if (background) key_of_gaps_.push_back(background->value);
  }
  has_gaps_ = has_pattern();
  if (pattern_ || !(is_sum_ || is_library_sum())) return;
  pattern_ = pattern_by_trial(builder_, reduce_.inputs[0], indices_);
}

void ReducePattern::find_background() {
  background_.clear();
  pattern_ = Pattern{};
  for (std::size_t i = 0; pattern_ && i < reduce_.inputs.size() - sees_index_; ++i) {
    const VariableId input = builder_.program.source.reductions[reduce_.reduction].inputs[i];
    const Signs signs = builder_.shows_zero_sign.contains(input) ? Signs::kept : Signs::ignored;
    const auto background = background_of(builder_, reduce_.inputs[i], indices_, signs);
    pattern_ = background ? in_either(pattern_, background->pattern) : std::nullopt;
    if (background) background_.push_back(background->value);
  }
}

bool ReducePattern::is_library_sum() const {
  const tree::Program& source = builder_.program.source;
  const tree::Reduction& steps = source.reductions[reduce_.reduction];
  return steps.name == "sum" && source.sources[steps.span.file].library && steps.inputs.size() == 1;
}

bool ReducePattern::ignores_order() const {
  return builder_.program.source.reductions[reduce_.reduction].commutative && !sees_index_;
}

}  // namespace tessel::lower
