// Splits an iteration that is long, so that the period of saves holds inside any loop.
//
// A replay must repeat the numbers of iterations, since outputs are published by them. So no clock
// may decide. Each worker adds up the same rough prices of the steps, for one tile: their effort.
// An error of eight times either way does no harm. The period then still has an iteration's end in
// it, and 50 iterations still last about a period.
#pragma once

#include <chrono>

#include "runtime/worker.h"

namespace tessel::runtime {

/// Takes note of a step that has just run.
void add_effort(Worker& worker, const plan::Step& step);

/// Ends an iteration here if the one under way has become long, and if so little is live that a
/// save would cost a small part of it. Returns whether it did.
bool split_long_iteration(Worker& worker, const plan::Iteration& step);

bool heeds_the_clock(const Progress& progress, const plan::Iteration& step);
/// Where the clock is not heeded for the sake of a change, a save that keeps the way back will do.
bool may_take_shortcut(const Progress& progress, const plan::Iteration& step);

/// Not if more is live than a period's work is worth, since a large history may not even fit in
/// scratch. That is left to splits, unless extern functions hide the work from those.
bool may_save_by_the_clock(Worker& worker, const plan::Iteration& step);

/// Nobody can price an extern function, or a loop whose trips the data decide. So the workers also
/// confer after some trips of each inner loop, and make an interim save if rank 0's host says that
/// one is overdue.
class OverdueWatch {
 public:
  /// Collective, and the same on all workers.
  bool is_save_overdue(Worker& worker);

 private:
  std::int64_t trips_ = 1, trips_left_ = 0;  // From one conference to the next.
  std::chrono::steady_clock::time_point last_conference_;
};

}  // namespace tessel::runtime
