// Nothing is fused across a branch, so a reduction inside one would take a round of its own. But a
// Round or a Deliver passes over the reductions that have not begun, so it can stand outside:
//
//   if c { A; Round a; S } else { B; Round b; T }
//
//   if c { A } else { B };  Round a, b;  if c { S } else { T }
//
// No code runs that would not have, and the scheduler can join that round to its neighbours.
// A version that is a product is cut likewise, between the start of its exchange and the wait.
#pragma once

#include "compiler/ir/program.h"

namespace tessel::passes {

/// Does that to the block's branches, if it has several rounds. Expects the branches' own blocks to
/// be scheduled, so that the last round of each is one that nothing else inside could join.
void take_rounds_out_of_branches(ir::Program& program, ir::Block& block);

}  // namespace tessel::passes
