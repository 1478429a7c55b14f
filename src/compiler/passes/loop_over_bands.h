#pragma once

#include <set>

#include "compiler/ir/program.h"

namespace tessel::passes {

/// The sweeps that `loop_over_bands` would now put in loops.
std::set<const ir::Statement*> sweeps_in_bands(const ir::Program& program);

}  // namespace tessel::passes
