// A reduction's steps are checked once for each combination of types that it is used with.
#pragma once

#include "front/check/binding.h"

namespace tessel::check {

/// One that gives a state leaves out `finalize`.
enum class Gives {
  result,
  state,
  kept_state,       // Its `index` is an input like any other.
  state_of_states,  // Its only input is a state.
};
tree::ReductionId instantiate(Context& context, ReductionName reduction, const CallBinding& binding,
                              Span use, Gives gives = Gives::result);

/// A call of a new pure function that does one step, and gives the state or the result. Apart from
/// `identity` it takes a state, and then the inputs or the right state.
enum class Step { identity, accumulate, combine, finalize };
Expr call_step(Context& context, ReductionName reduction, const CallBinding& binding, Step step,
               const std::vector<Expr>& parameters, std::vector<Expr> arguments, Span use);

/// The result for the elements of all the `states`, which are folds that give theirs, in order.
Expr combine_states(Context& context, ReductionName reduction, const CallBinding& binding,
                    std::vector<Expr> states, Span use);

/// A new instance, with variables of its own, that is not added to the program.
tree::Reduction check_steps(Context& context, ReductionName reduction, const CallBinding& binding,
                            Span use);

/// Makes one instance of a reduction that nothing uses, so that its laws can still be tested.
void check_unused(Context& context, ReductionName reduction);

}  // namespace tessel::check
