#pragma once

#include "compiler/ir/effects.h"

namespace tessel::passes {

/// A shift beyond this is fetched like any other box, not kept as ghosts.
constexpr std::int64_t kWidestGhost = 16;

/// Adds the one task of `next` to `sweep`, if doing them index by index gives what doing them one
/// after the other does. If the task reads at a shift what the sweep stores, those stores may
/// become the sweep's lead. Returns false, having changed nothing, if they cannot be joined.
bool join(const ir::Program& program, ir::EffectAnalysis& effects, ir::Sweep& sweep,
          const ir::Sweep& next);

}  // namespace tessel::passes
