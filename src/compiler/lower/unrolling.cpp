#include "compiler/lower/unrolling.h"

#include <algorithm>

#include "base/kernel/ranges.h"
#include "compiler/ir/constants.h"
#include "compiler/ir/reduction_traits.h"
#include "compiler/lower/derived_reductions.h"

namespace tessel::lower {
namespace {

bool has_return(const tree::Block& block) {
  bool found = false;
  for_each_statement(block, [&](const tree::Stmt& stmt) { found |= std::holds_alternative<tree::Return>(stmt.node); });
  return found;
}

/// The reduction whose step takes the inputs of so many elements, in turn.
tree::ReductionId taking_several(tree::Program& program, tree::Reduction steps, std::int64_t count) {
  const std::vector<VariableId> inputs = std::exchange(steps.inputs, {});
  const tree::Block step = std::exchange(steps.accumulate, {});
  for (std::int64_t k = 0; k < count; ++k) {
    tree::Block copy = step;
    for (const VariableId input : inputs) {
      steps.inputs.push_back(program.variables.add(tree::Variable(program.variables[input])));
      rewrite(copy, [&](Expr& part) {
        if (is_variable(part, input)) part.id = steps.inputs.back().value;
      });
    }
    // The branch gives its variables a scope.
    steps.accumulate.push_back({tree::If{boolean(true), std::move(copy)}, steps.span});
  }
  steps.accumulate_run.reset();
  steps.sees_index = false;
  return program.reductions.add(std::move(steps));
}

}  // namespace

KnownValues::KnownValues(const tree::Program& program) {
  std::set<VariableId> varying;
  for (const tree::Parameter& parameter : program.parameters) varying.insert(parameter.variable);
  tree::for_each_node<tree::Assign>(program, [&](const tree::Assign& assign, Span) { varying.insert(root_of(assign.target)); });
  tree::for_each_node<tree::DeclareArray>(program, [&](const tree::DeclareArray& declare, Span) {
    regions_of_arrays_.emplace(declare.array, declare.region);
  });
  tree::for_each_node<tree::Declare>(program, [&](const tree::Declare& declare, Span) {
    if (!declare.value || varying.contains(declare.variable)) return;
    Expr value = *declare.value;
    simplify(value);
    if (value.type.kind == Type::Kind::region)
      regions_.emplace(declare.variable, std::move(value));
    else if (is_whole_constant(value) || is_constant_table(value))
      values_.emplace(declare.variable, std::move(value));
  });
}

void KnownValues::simplify(Expr& expr) const {
  const auto named = [&](const Expr& part) {
    const auto found = values_.find(VariableId(part.id));
    return part.op == Op::variable && found != values_.end() ? &found->second : nullptr;
  };
  rewrite(expr, [&](Expr& part) {
    const Span span = part.span;
    std::vector<Expr>& sides = part.operands;
    if (named(part) && is_whole_constant(*named(part))) {
      part = *named(part);
      part.span = span;
    } else if (part.op == Op::small_element && named(sides[0]) && constant_of(sides[1])) {
      sides[0] = *named(sides[0]);
    } else if (is_lazy(part) && constant_of(sides[0])) {
      part = part.op == Op::select ? select(sides[0], sides[1], sides[2])
                                   : (part.op == Op::logical_and ? both : either)(sides[0], sides[1]);
    }
    fold_constants(part);
  });
}

std::optional<kernel::Range> KnownValues::range(const Expr& region, int dimension) const {
  if (region.op == Op::variable && regions_.contains(VariableId(region.id)))
    return range(regions_.at(VariableId(region.id)), dimension);
  if (region.op == Op::region_of && regions_of_arrays_.contains(tree::ArrayId(region.id)))
    return range(regions_of_arrays_.at(tree::ArrayId(region.id)), dimension);
  if (region.op == Op::axis) return range(region.operands[0], int(region.id));
  if (region.op == Op::product)
    for (const Expr& factor : region.operands) {
      if (dimension < factor.type.length) return range(factor, dimension);
      dimension -= int(factor.type.length);
    }
  if (region.op != Op::range) return std::nullopt;
  Expr bounds = region;
  simplify(bounds);
  const auto low = constant_of(bounds.operands[0]), high = constant_of(bounds.operands[1]);
  return low && high ? std::optional(kernel::range_make(*low, *high)) : std::nullopt;
}

Expr with_dimension(const Expr& region, int dimension, const std::optional<Expr>& range) {
  std::vector<Expr> ranges;
  for (int d = 0; d < region.type.length; ++d) {
    if (d != dimension) ranges.emplace_back(apply(Op::axis, Type::region(1), {region})).id = d;
    else if (range) ranges.push_back(*range);
  }
  return ranges.size() == 1 ? ranges[0] : apply(Op::product, Type::region(int(ranges.size())), ranges);
}

CopyAt::CopyAt(tree::Program& program, const KnownValues& known, VariableId index, std::int64_t value)
    : program_(program), known_(known), replacements_{{index, integer(value)}} {}

void CopyAt::rename(std::vector<VariableId>& indices) {
  for (VariableId& index : indices) {
    if (!replacements_.contains(index))
      replacements_[index] = {.op = Op::variable, .type = Type::integer(),
                              .id = program_.variables.add(tree::Variable(program_.variables[index])).value};
    index = VariableId(replacements_[index].id);
  }
}

Expr CopyAt::operator()(Expr expr) {
  rewrite(expr, [&](Expr& part) {
    for (tree::Reduce& inner : part.reduce) rename(inner.domain.indices);
  });
  rewrite(expr, [&](Expr& part) {
    const auto found = replacements_.find(VariableId(part.id));
    if (part.op == Op::variable && found != replacements_.end()) part.span = std::exchange(part, found->second).span;
  });
  known_.simplify(expr);
  return expr;
}

std::optional<Expr> unroll_fold(tree::Program& program, const KnownValues& known, Expr fold, int dimension) {
  tree::Reduce& use = fold.reduce[0];
  tree::Domain& domain = use.domain;
  const tree::Reduction steps = program.reductions[use.reduction];
  const auto range = known.range(domain.region, dimension);
  const VariableId index = domain.indices[dimension];
  const bool adds = is_sum(steps) && fold.type.is_number() && use.inputs[0].type == fold.type &&
                    (domain.indices.size() == 1 || total_type(program, steps) == fold.type);
  const bool keeps_order = steps.commutative || dimension + 1 == std::ssize(domain.indices);
  const bool has_own_mask = !domain.mask.empty() && (uses(domain.mask[0], {&index, 1}) || domain.indices.size() == 1);
  if (use.form != tree::Reduce::Form::fold || !range || range->count == 0 || range->count > kMostUnrolled || !keeps_order ||
      (!adds && (has_own_mask || has_return(steps.accumulate) || !has_flat_state(program, steps))))
    return std::nullopt;

  if (has_own_mask) use.inputs[0] = select(std::exchange(domain.mask, {})[0], use.inputs[0], zero(fold.type));
  const std::vector<Expr> inputs = std::exchange(use.inputs, {});
  for (std::int64_t k = 0; k < range->count; ++k)
    std::ranges::transform(inputs, std::back_inserter(use.inputs), CopyAt(program, known, index, range->first + k));
  if (adds) {
    Expr total = zero(total_type(program, steps));
    for (const Expr& term : use.inputs) total = apply(Op::add, total.type, {total, converted(term, total.type)});
    if (domain.indices.size() == 1) return converted(std::move(total), fold.type);
    use.inputs = {std::move(total)};
  } else {
    use.reduction = taking_several(program, steps, range->count);
  }
  if (domain.indices.size() == 1) {
    domain.region = apply(Op::range, Type::region(1), {integer(0), integer(1)});
  } else {
    domain.indices.erase(domain.indices.begin() + dimension);
    domain.region = with_dimension(domain.region, dimension, std::nullopt);
  }
  return fold;
}

}  // namespace tessel::lower
