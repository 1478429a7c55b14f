#include "protocol/pacing.h"

#include <sched.h>
#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>
#include "base/knob.h"

#include <algorithm>
#include <cmath>

namespace tessel::protocol {

bool Gate::holds(std::int64_t iteration) const {
  return iteration >= saved + max_unsaved_iterations;
}

std::int64_t Pacer::next_interval(const Pace& pace) {
  if (KNOB("XV", 0)) return KNOB("XV", 0);
  // The first two periods of a window are shaped by the way before.
  constexpr int window = 6, unsettled = 2;
  if (++saves_in_window_ > unsettled && pace.period_s > 0) {
    Timing& timing = hiding_ ? hidden_ : stopped_;
    timing.seconds = 0.9 * timing.seconds + pace.period_s;
    timing.iterations = 0.9 * timing.iterations + last_interval_;
  }
  if (saves_in_window_ == window) begin_window();

  // A save that lasts L iterations is hidden if it starts L before the limit. If that is hardly any
  // sooner, there is nothing to choose. If L is over the limit, most of it would show anyway.
  constexpr double margin = 1.05, negligible = 5;
  double lasts = pace.save_s / pace.iteration_s;
  if (!(lasts > 0)) return last_interval_ = shortest_interval;
  if (lasts > max_unsaved_iterations || (!hiding_ && lasts > negligible)) {
    return last_interval_ = max_unsaved_iterations;
  }
  auto overlap = static_cast<std::int64_t>(std::ceil(margin * lasts));
  return last_interval_ = std::max(shortest_interval, max_unsaved_iterations - overlap);
}

/// Takes the faster way, but ever more seldom gives the other another trial.
void Pacer::begin_window() {
  saves_in_window_ = 0;
  hiding_ = hidden_.seconds * stopped_.iterations <= stopped_.seconds * hidden_.iterations;
  if (++windows_ < next_trial_) return;
  next_trial_ = 3 * windows_ + 2;
  hiding_ = !hiding_;
  (hiding_ ? hidden_ : stopped_) = {};
}

}  // namespace tessel::protocol
