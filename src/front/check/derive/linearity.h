// Whether a function is linear, by following what each name holds: zero, a constant, a linear
// function of the argument, or something else.
#pragma once

#include "front/check/derive/derivation.h"

namespace tessel::check::derive {

/// Throws unless the flattened code leaves in each of `results` a linear function of `arguments`.
/// If the latter are complex, it must be linear over the complex numbers.
void require_linear(Derivation& derivation, const Block& code, const NameSet& arguments,
                    const NameSet& results, bool is_complex);

}  // namespace tessel::check::derive
