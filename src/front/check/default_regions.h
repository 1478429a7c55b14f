// The default of a generic region, as in `fn lsqr<R = region_of(apply(x)), ...>(..., b: [R] T)`.
#pragma once

#include "front/check/binding.h"

namespace tessel::check {

/// Makes each number that is given for such a `b`, or for a part of it, fill what the default says.
/// The default's calls are checked, but not made.
void fill_default_regions(Context& context, const FunctionName& function, Arguments& arguments);

}  // namespace tessel::check
