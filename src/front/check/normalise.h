#pragma once

#include "front/tree/program.h"

namespace tessel::check {

/// Gives every domain indices of its own, and drops conversions that change nothing.
///
/// This comes last so that the rest of the checker may copy expressions and domains freely.
void normalise(tree::Program& program);

}  // namespace tessel::check
