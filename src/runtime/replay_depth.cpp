#include "runtime/replay_depth.h"

#include <algorithm>
#include <utility>

namespace tessel::runtime {
namespace {

constexpr std::int64_t kTripsInPeriod = 6;  // Whole cycles of any depth, and of a deferred update.
constexpr std::int64_t kLongestWait = 64;
constexpr int kDecisiveLead = 2;
constexpr double kClearLoss = 1.15;
constexpr double kHopelessLoss = 1.25;  // A trial that is so slow ends after its first cycle.

}  // namespace

int ReplayDepth::for_trip(Clock::time_point now, bool begins_cycle) {
  const std::int64_t trip = trips_++, period = trip / kTripsInPeriod;
  // Periods follow the count of trips, however the cycles fall, so that workers stay in step.
  const bool is_overdue = period > period_ && trips_ % kTripsInPeriod == 0;
  if (trip == 0) {
    cycle_began_ = now;
  } else if (begins_cycle || is_overdue) {
    paces_.push_back((now - std::exchange(cycle_began_, now)) /
                     (trip - std::exchange(first_of_cycle_, trip)));
    if (period > period_ || (is_trial_ && paces_.front() > last_pace_ * kHopelessLoss))
      end_period(period);
  }
  return is_trial_ ? rival_ : depth_;
}

/// The median leaves out a cycle that had a save, or a branch that is seldom taken.
void ReplayDepth::end_period(std::int64_t next) {
  std::ranges::sort(paces_);
  const Clock::duration pace = paces_[(paces_.size() - 1) / 2];
  paces_.clear();
  if (is_trial_) judge(pace);
  last_pace_ = pace;
  period_ = next;
  is_trial_ = period_ == next_trial_;
}

/// A save or another program may have slowed either period, so no one trial decides.
void ReplayDepth::judge(Clock::duration pace) {
  lead_ += pace < last_pace_ ? 1 : -1;
  std::int64_t wait = pace > last_pace_ * kClearLoss ? 8 : 2;
  if (std::abs(lead_) == kDecisiveLead) {
    if (std::exchange(lead_, 0) > 0) std::swap(depth_, rival_);
    const int other = 2 * depth_ - rival_;
    if (1 <= other && other <= kDeepest) rival_ = other;
    wait = wait_ = std::min(4 * wait_, kLongestWait);
  }
  next_trial_ += wait;
}

}  // namespace tessel::runtime
