// The rules by which a job keeps to one history, with no clock and no I/O. launch/ finds out how
// things stand, asks here, and does as it is told. See journal/one-history.md.
#pragma once

namespace tessel::life {

/// Which of a finished job's outputs are no longer what it wrote.
enum class LostOutputs {
  none,
  last,     // Only some that it wrote after its last iteration, so any checkpoint will bring them.
  earlier,  // It must run from the start.
};

/// How a command finds a job that has finished.
struct FinishedJob {
  LostOutputs lost = LostOutputs::none;
  bool has_change = false;      // To a tunable, and yet to be made.
  bool is_change_late = false;  // It concerns a loop that was left before the last iteration.
  bool may_have_checkpoint = false;
};

enum class Rerun { show_log, repeat_end, from_the_start };

/// A job whose results all stand computes nothing unless it is changed.
constexpr Rerun rerun_of(const FinishedJob& job) {
  if (job.lost == LostOutputs::none && !job.has_change) return Rerun::show_log;
  return job.may_have_checkpoint && !job.is_change_late && job.lost != LostOutputs::earlier
             ? Rerun::repeat_end
             : Rerun::from_the_start;
}

}  // namespace tessel::life
