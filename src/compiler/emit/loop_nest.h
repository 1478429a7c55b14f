#pragma once

#include "compiler/emit/operands.h"
#include "compiler/loops/nest.h"

namespace tessel::emit {

/// Whether running the nest can record a trap.
bool can_fail(Writer& writer, const loops::Nest& nest);

/// Spells one of the pipeline's nests as loops over a block, and adds it as a kernel::BlockKernel.
plan::KernelId write_loop_nest(Writer& writer, const Region& region, const Operands& operands,
                               const loops::Pipeline& pipeline, const loops::Nest& nest);

}  // namespace tessel::emit
