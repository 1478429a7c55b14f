#pragma once

#include "front/check/context.h"

namespace tessel::check {

/// Reports each array, and each region of the top level, whose bounds are computed from a
/// `tunable`. It would keep its size when that changed. Expects the whole program.
void refuse_tunable_sizes(Context& context);

}  // namespace tessel::check
