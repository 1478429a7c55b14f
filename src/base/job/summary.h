// What a job reports about its work.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/fields.h"
#include "base/job/members_progress.h"
#include "base/job/outputs.h"
#include "base/job/tuning.h"

namespace tessel::job {

/// The cost of one step of the plan.
struct StepProfile {
  std::string kind, file;
  std::vector<int> lines;
  std::vector<std::string> source;     // The text of each of those lines.
  std::vector<std::string> elsewhere;  // Lines of other files, each as "file:line".
  std::int64_t calls = 0;
  double mean_s = 0, max_s = 0, waiting_s = 0;  // Over processes; `waiting_s` is a mean.
  std::int64_t messages = 0, sent_bytes = 0;    // Of all processes.
  TESSEL_FIELDS(kind, file, lines, source, elsewhere, calls, mean_s, max_s, waiting_s, messages,
                sent_bytes)
};

/// The figures of the `finished` event, taken over all processes.
struct Summary {
  std::int64_t iterations = 0, rounds = 0;
  std::int64_t resumed_from = 0;  // Times and bytes cover only the iterations since this one.
  double setup_s = 0, solve_s = 0;
  std::int64_t sent_bytes = 0, max_received_bytes = 0, peak_memory_bytes = 0;
  std::int64_t network_bytes = 0;  // The part of those sent that went to other machines.
  double nonzero_imbalance = 1;
  double work_imbalance = 1;  // The most processor time that a worker computed for, over the mean.
  /// Of the time of a worker's sweeps, the most that went on those that met subnormal numbers.
  double subnormal_share = 0;
  /// On rank 0, from the end of one iteration to the end of the next, with any wait for a save.
  double median_iteration_s = 0, slowest_iterations_s = 0;  // The latter: the mean of 1%.
  std::vector<StepProfile> steps;                           // If a profile was asked for.
  std::vector<double> busy_s;                               // By rank, if a profile was asked for.
  std::vector<std::string> outputs;                         // The paths written.
  std::vector<Output> contents;                             // The last write of each series.
  bool reads_own_files = false, has_pieces = false;         // Only if it saves.
  std::optional<ClosingLines> closing_lines;                // Only if the job may go on.

  /// A piece is on one machine only, and the last checkpoint can make it again. A tunable job may
  /// go on from there.
  bool needs_checkpoint() const { return has_pieces || closing_lines; }
  TESSEL_FIELDS(iterations, rounds, resumed_from, setup_s, solve_s, sent_bytes, max_received_bytes,
                peak_memory_bytes, network_bytes, nonzero_imbalance, work_imbalance,
                subnormal_share, median_iteration_s, slowest_iterations_s, steps, busy_s, outputs,
                contents, reads_own_files, has_pieces, closing_lines)
};

}  // namespace tessel::job
