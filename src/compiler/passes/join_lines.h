// Reductions along the same lines share one inner loop, and with it their loads and whatever else
// their inputs have in common. Each keeps its own states, lanes and target, and so its bits.
//
//   [i] ax = sum[j](pull(i, j) * (x[j] - x[i]))       for i, for j:  t = pull(i, j)
//   [i] ay = sum[j](pull(i, j) * (y[j] - y[i]))         accumulate ax (t * (x[j] - x[i]))
//                                                       accumulate ay (t * (y[j] - y[i]))
#pragma once

#include "compiler/ir/effects.h"

namespace tessel::passes {

/// Whether the task can be one more member of the sweep's loop, and gains by it. Both are placed
/// alike.
bool can_join_lines(const ir::Program& program, ir::EffectAnalysis& effects, const ir::Sweep& sweep,
                    const ir::Task& task);

/// Sets ir::Reduction::joint_bytes, once all have joined.
void weigh_joint_states(ir::Program& program);

}  // namespace tessel::passes
