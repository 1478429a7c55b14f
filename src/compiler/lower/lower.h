#pragma once

#include "compiler/ir/program.h"

namespace tessel::lower {

/// Turns a checked program into IR that is right but slow: calls are inlined unless they recurse,
/// each parallel statement is a sweep of its own, and each reduction has a round of its own.
///
/// This is where it is decided which tile runs which index, and so in what order each reduction
/// takes its elements. The passes keep those decisions, which is why they change no bit.
[[nodiscard]] ir::Program lower(tree::Program program);

}  // namespace tessel::lower
