#pragma once

#include "front/interpret/laws.h"
#include "tools/cli/program.h"

namespace tessel::cli {

/// Throws a UserError with a counter-example if one of the user's reductions breaks its laws. The
/// verdict is cached with the kernels.
void require_lawful_reductions(const LoadedProgram& program, interpret::Inputs inputs);

}  // namespace tessel::cli
