// Finds the nests that may be recurrences (plan::RecurrenceOf). All that is asked here is that
// their bounds and subscripts be affine in their counters. The runtime computes the dependences.
#pragma once

#include "compiler/lower/builder.h"

namespace tessel::lower {

/// Takes one loop whose names are those of the IR, and emits what the step needs to know
/// beforehand.
std::optional<PrivateLoop> as_recurrence(Builder& builder, tree::Stmt loop);

}  // namespace tessel::lower
