#pragma once

#include "front/check/context.h"

namespace tessel::check {

/// For `--trap-nan`: puts a test before each of the user's statements, of the values that it is
/// about to compute. The statement stays as it is, so a sparse product remains one. Expects the
/// whole program.
void trap_nans(Context& context);

}  // namespace tessel::check
