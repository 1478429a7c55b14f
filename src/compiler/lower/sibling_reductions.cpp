// Reductions along the same lines in one expression, as in  sum[j](w * y) / sum[j](w),  become one
// whose state is a tuple of theirs. They then share a pass, and what their inputs have in common.
// Whole reductions need none of this, since the scheduler joins their sweeps.

#include "compiler/ir/reduction_traits.h"
#include "compiler/lower/derived_reductions.h"
#include "compiler/lower/patterns.h"
#include "compiler/lower/sibling_statements.h"

namespace tessel::lower {
namespace {

/// Lists the reductions along dimensions in `expr` that could share a loop, leaving out any that is
/// under a condition.
void find_candidates(const Builder& builder, Expr& expr, const Site& site,
                     std::vector<Expr*>& found) {
  for (Expr& operand : sure_operands(expr)) find_candidates(builder, operand, site, found);
  const tree::Program& source = builder.program.source;
  if (expr.op == Op::reduce && expr.reduce[0].form == tree::Reduce::Form::fold &&
      uses(expr, site.space.indices) &&
      can_share_a_loop(source, source.reductions[expr.reduce[0].reduction]) &&
      !reads_sparse(builder, expr) && !written_out(builder, expr, site))
    found.push_back(&expr);
}

bool have_the_same_lines(const Expr& first, const Expr& other, const Site& site) {
  const tree::Domain& domain = first.reduce[0].domain;
  const tree::Domain own = with_indices(other, domain.indices).reduce[0].domain;
  return same(domain.region, own.region) && same(domain.mask, own.mask) &&
         std::ranges::all_of(site.space.indices, [&](const VariableId& index) {
           return uses(first, {&index, 1}) == uses(other, {&index, 1});
         });
}

/// One reduction, whose result is the tuple of their states.
Expr together(Builder& builder, const std::vector<Expr*>& siblings, const Type& states) {
  tree::Program& source = builder.program.source;
  // New names, since a `let` that is used twice can put a copy of one sibling inside another.
  std::vector<VariableId> indices = siblings[0]->reduce[0].domain.indices;
  for (VariableId& index : indices) index = builder.new_local("", Type::integer());
  Expr all = with_indices(*siblings[0], indices);
  tree::Reduce& use = all.reduce[0];
  use.inputs.clear();
  tree::Reduction joined{.span = all.span,
                         .commutative = true,
                         .state = builder.new_local("state", states),
                         .right = builder.new_local("right", states),
                         .result = states};
  for (std::uint32_t k = 0; k < siblings.size(); ++k) {
    const tree::Reduce own = with_indices(*siblings[k], use.domain.indices).reduce[0];
    const tree::Reduction steps = source.reductions[own.reduction];
    std::map<VariableId, Expr> names{{steps.state, field(builder.read(joined.state), k)},
                                     {steps.right, field(builder.read(joined.right), k)}};
    for (const VariableId input : steps.inputs)
      names[input] =
          builder.read(joined.inputs.emplace_back(builder.new_local("", builder.read(input).type)));
    const auto append = [&](tree::Block& to, tree::Block step) {
      rewrite(step, [&](Expr& part) {
        if (part.op == Op::variable && names.contains(VariableId(part.id)))
          part = names[VariableId(part.id)];
      });
      to.push_back({tree::If{boolean(true), std::move(step)}});  // A scope for its locals.
    };
    append(joined.identity, steps.identity);
    append(joined.accumulate, steps.accumulate);
    append(joined.combine, steps.combine);
    joined.name += (k == 0 ? "" : " and ") + steps.name;
    use.inputs.insert(use.inputs.end(), own.inputs.begin(), own.inputs.end());
  }
  joined.finalize = {{tree::Return{builder.read(joined.state)}}};
  use.reduction = source.reductions.add(std::move(joined));
  all.type = states;
  return all;
}

}  // namespace

void lower_sibling_reductions(Builder& builder, Expr& expr, const Site& site) {
  constexpr std::size_t kMostStateBytes = 96;  // So that their lanes stay in registers.
  std::vector<Expr*> candidates, siblings;
  find_candidates(builder, expr, site, candidates);
  if (site.is_guarded())
    std::erase_if(candidates,
                  [&](const Expr* use) { return has_settings_to_guard(builder, use->reduce[0]); });
  const tree::Program& source = builder.program.source;
  Type states = Type::tuple({});
  for (Expr* candidate : candidates) {
    const Type& state =
        source.variables[source.reductions[candidate->reduce[0].reduction].state].type;
    if (!have_the_same_lines(*candidates[0], *candidate, site) ||
        size_of(states) + size_of(state) > kMostStateBytes)
      continue;
    states.fields.push_back(state);
    siblings.push_back(candidate);
  }
  if (siblings.size() < 2) return;
  const Expr all = lower_dense_reduce(builder, together(builder, siblings, states), site);
  for (std::uint32_t k = 0; k < siblings.size(); ++k) {
    *siblings[k] = split_off_finalize(builder, *siblings[k]).second;
    siblings[k]->operands = {field(all, k)};
  }
}

}  // namespace tessel::lower
