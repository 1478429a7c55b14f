#pragma once

#include <span>

#include "compiler/emit/operands.h"

namespace tessel::emit {

/// Gives neighbouring stages that run on the same boxes one loop (plan::Joint). An update that is
/// put off has a stage on each side of the one that overwrites its input, and apart they would
/// fetch that three times. `out` has the sweep's stages, and `operands` are theirs.
void write_joints(Writer& writer, const Sweep& sweep, std::span<const Operands> operands,
                  plan::Sweep& out);

}  // namespace tessel::emit
