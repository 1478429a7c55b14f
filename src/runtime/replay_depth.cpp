#include "runtime/replay_depth.h"

#include <algorithm>
#include <utility>

namespace tessel::runtime {
namespace {

constexpr std::int64_t kTripsInPeriod = 6;  // Whole cycles of any depth, and of a deferred update.
constexpr std::int64_t kLongestWait = 64;
constexpr int kDecisiveLead = 2;
constexpr double kClearLoss = 1.15;

}  // namespace

int ReplayDepth::for_trip(Clock::time_point now) {
  if (trips_ % kTripsInPeriod == 0) {
    const Clock::duration period = now - std::exchange(period_began_, now);
    if (is_trial_) judge(period);
    last_period_ = period;
    is_trial_ = trips_ / kTripsInPeriod == next_trial_;
  }
  ++trips_;
  return is_trial_ ? rival_ : depth_;
}

/// A save or another program may have slowed either period, so no one trial decides.
void ReplayDepth::judge(Clock::duration trial) {
  lead_ += trial < last_period_ ? 1 : -1;
  std::int64_t wait = trial > last_period_ * kClearLoss ? 8 : 2;
  if (std::abs(lead_) == kDecisiveLead) {
    if (std::exchange(lead_, 0) > 0) std::swap(depth_, rival_);
    const int other = 2 * depth_ - rival_;
    if (1 <= other && other <= kDeepest) rival_ = other;
    wait = wait_ = std::min(4 * wait_, kLongestWait);
  }
  next_trial_ += wait;
}

}  // namespace tessel::runtime
