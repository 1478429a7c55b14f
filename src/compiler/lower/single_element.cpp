// Scalar code reads one element of a distributed array through a reduction, so that the read can
// share its round with other reductions.

#include "compiler/lower/values.h"

namespace tessel::lower {
namespace {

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

Expr lower_single_element(Builder& builder, Expr element) {
  const Site site{builder.space_of_one()};
  normalise_subscripts(builder, element, site);
  const VariableId result = builder.new_variable("element", element.type);
  const ReductionId id =
      builder.program.reductions.add({.declaration = declare_pick(builder, element.type),
                                      .result = result,
                                      .span = element.span,
                                      .picks_element = true});
  builder.emit_sweep(site.space, {Fold{id, {element}}}, element);
  builder.emit(Round{{id}});
  return builder.read(result);
}

}  // namespace tessel::lower
