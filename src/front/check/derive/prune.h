// Derived code is first written by rules that see one statement. This tidies it.
#pragma once

#include "front/check/derive/derivation.h"

namespace tessel::check::derive {

/// Drops the statements that neither have an effect nor bear on the values of the `wanted` names at
/// the end. Gives the names whose values at the start still matter.
NameSet prune(Context& context, Block& code, NameSet wanted);

/// After `a = b`, where both are like adjoints, reads `b` in place of `a` for as long as both stay
/// the same. The compiler cannot do that for a read at a shift.
void forward_copies(Context& context, Block& code);

}  // namespace tessel::check::derive
