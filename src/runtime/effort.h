// Splits an iteration that is long, so that the period of saves holds inside any loop.
//
// A replay must repeat the numbers of iterations, since outputs are published by them. So no clock
// may decide. Each worker adds up the same rough prices of the steps, for one tile: their effort.
// An error of eight times either way does no harm. The period then still has an iteration's end in
// it, and 50 iterations still last about a period.
#pragma once

#include "runtime/worker.h"

namespace tessel::runtime {

/// Takes note of a step that has just run.
void add_effort(Worker& worker, const plan::Step& step);

/// Ends an iteration here if the one under way has become long, and if so little is live that a
/// save would cost a small part of it. Returns whether it did.
bool split_long_iteration(Worker& worker, const plan::Iteration& step);

}  // namespace tessel::runtime
