#pragma once

#include <chrono>
#include <optional>
#include <vector>

#include "runtime/durations.h"
#include "runtime/subnormal_watch.h"
#include "runtime/worker.h"

namespace tessel::runtime {

/// For each step its first line, as "file:12", or nothing if it has none.
std::vector<std::string> lines_of_steps(const plan::Plan& plan);

/// Measures a worker's run, for the job's summary and profile.
class Meter {
 public:
  using Clock = std::chrono::steady_clock;

  /// `start` is when the worker began to set itself up.
  Meter(Worker& worker, Clock::time_point start);

  /// Reading a clock costs as much as a short step, so without a profile only file steps are timed.
  bool times(plan::StepId step) const { return is_timed_[step.value]; }
  /// For `tessel status`.
  void show(plan::StepId step) {
    if (whereabouts_ != nullptr && spots_[step].file != 0)
      whereabouts_->spot.store(spots_[step], std::memory_order_relaxed);
  }
  void start_step();
  void end_step(plan::StepId step);
  void end_iteration();
  SubnormalWatch& subnormals() { return subnormals_; }

  /// Collective. The profile is complete only on rank 0.
  job::Summary summary();

 private:
  double computing_seconds() const;
  void add_profile(job::Summary& summary);
  void tell_own_profile(Clock::time_point now);

  Worker& worker_;
  const std::int64_t resumed_from_ = worker_.progress.iterations;
  Clock::time_point start_, first_step_, step_start_;
  double earlier_thread_s_, earlier_waiting_s_;  // Before the first step.
  transport::Counters at_step_start_;
  std::vector<bool> is_timed_;
  std::optional<Clock::time_point> last_iteration_;
  Durations iterations_;
  IdVector<plan::StepId, job::SourceSpot> spots_;
  job::Whereabouts* whereabouts_ = worker_.host.whereabouts();
  Clock::time_point next_profile_;
  SubnormalWatch subnormals_{worker_.plan};
};

}  // namespace tessel::runtime
