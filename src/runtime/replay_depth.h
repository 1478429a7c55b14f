#pragma once

#include <chrono>
#include <cstdint>
#include <vector>

namespace tessel::runtime {

/// Chooses how many trips of a loop share one storing of their arrays (replay.h).
///
/// A replay trades traffic for arithmetic, which pays only while the machine's memory is saturated.
/// So this tries a neighbouring depth now and then, and keeps the faster. No bit depends on it.
/// All workers try at the same trips, and time whole trips, so they nearly always agree.
class ReplayDepth {
 public:
  static constexpr int kDeepest = 3;
  using Clock = std::chrono::steady_clock;

  /// To be called as each trip begins. A dry trip is cheap and a later one pays for it, so only
  /// whole cycles are timed. The caller says which trips begin one.
  int for_trip(Clock::time_point now, bool begins_cycle);

 private:
  void end_period(std::int64_t next);
  void judge(Clock::duration pace);

  int depth_ = 1, rival_ = 2;
  int lead_ = 0;  // The rival's wins less its losses.
  bool is_trial_ = false;
  std::int64_t trips_ = 0, first_of_cycle_ = 0;
  std::int64_t period_ = 0, next_trial_ = 2, wait_ = 2;  // These count periods.
  Clock::time_point cycle_began_;
  std::vector<Clock::duration> paces_;  // The time for a trip, in each cycle of this period.
  Clock::duration last_pace_{};         // Their median in the last.
};

}  // namespace tessel::runtime
