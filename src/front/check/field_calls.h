// Calls under brackets that have a region for each field of a group.
#pragma once

#include "front/check/binding.h"

namespace tessel::check {

/// In `[i in R] y = f(x, i)`, the index is that of one field. So `f` is given that field of each
/// group over a generic region, whether as an argument or by what it, or a function argument, has
/// captured. Throws if the call has only elements at that index, since it could then be meant
/// either way.
void keep_to_own_field(Context& context, FunctionName& callee,
                       std::span<const syntax::Parameter> parameters, Arguments& arguments,
                       Span call);

}  // namespace tessel::check
