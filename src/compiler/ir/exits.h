// Which branches of a test end a loop or a call, and so are not taken on a usual trip.
#pragma once

#include <span>

#include "compiler/ir/program.h"

namespace tessel::ir {

bool leaves(const Block& branch);

/// Whether statements that begin with a test leave if its condition is as `holds` says. It may be a
/// later test that leaves, as after the first operand of `or` in `if a or b { break }`.
bool leads_out(std::span<const Statement> statements, bool holds);

}  // namespace tessel::ir
