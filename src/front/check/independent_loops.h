// A loop under a prefix whose indices do not depend on one another need not run in step. Each index
// can run all of its trips at once, in a function, which spares a pass and a round for each trip.
#pragma once

#include "front/check/context.h"

namespace tessel::check {

/// Emits `code` or its equal. It declares the array of `in_loop`, makes that true under the nest's
/// mask, and then loops with all its statements masked by it.
void emit_independently_if_possible(Context& context, const Nest& nest, const Expr& in_loop,
                                    tree::Block code, Span span);

}  // namespace tessel::check
