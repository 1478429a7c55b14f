// A loop under a prefix whose indices do not depend on one another need not run in step. Each index
// can run all of its trips at once, in a function, which spares a pass and a round for each trip.
#pragma once

#include "front/check/context.h"

namespace tessel::check {

/// Emits `code` or its equal. It declares the array of `in_loop`, makes that true under the
/// domain's mask, and then loops with all its statements masked by it.
void emit_independently_if_possible(Context& context, const Domain& domain, const Expr& in_loop,
                                    tree::Block code, Span span);

/// Does the same for the loop just emitted, in which all indices make the same trips. Such trips
/// are well served by vector passes, unless they look values up, each index in its own rows.
void outline_last_loop_if_it_pays(Context& context, Span span);

}  // namespace tessel::check
