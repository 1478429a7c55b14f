// A reduction's steps are checked once for each combination of types that it is used with.
#pragma once

#include "check/binding.h"

namespace tessel::check {

tree::ReductionId instantiate(Context& context, ReductionName reduction, const Binding& binding,
                              Span use);

/// The reduction as a pure function of its parameters and of small arrays, `length` long, that hold
/// its inputs.
tree::FunctionId instantiate_serial(Context& context, ReductionName reduction,
                                    const Binding& binding, std::int64_t length, Span use);

/// Makes one instance of a reduction that nothing uses, so that its laws can still be tested.
void check_unused(Context& context, ReductionName reduction);

}  // namespace tessel::check
