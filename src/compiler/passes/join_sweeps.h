#pragma once

#include "compiler/ir/effects.h"

namespace tessel::passes {

/// Adds the one task of `next` to `sweep`, if some pipeline of them gives what doing them one after
/// the other does. Returns false, having changed nothing, if none does.
bool join(const ir::Program& program, ir::EffectAnalysis& effects, ir::Sweep& sweep,
          const ir::Sweep& next);

/// A stage's skew and seams decide how its reductions group their elements, and so does the place
/// of a loop along lines. This gives those of an unfused program the grouping that they have in its
/// `fused` self, and so the same bits.
void group_as_in(const ir::Program& fused, ir::Program& program);

}  // namespace tessel::passes
