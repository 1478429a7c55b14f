#pragma once

#include <array>
#include <chrono>
#include <cstdint>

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

  /// To be called as each trip begins.
  int for_trip(Clock::time_point now);

 private:
  void judge(Clock::duration trial);

  int depth_ = 1, rival_ = 2;
  int lead_ = 0;  // The rival's wins less its losses.
  bool is_trial_ = false;
  std::int64_t trips_ = 0, next_trial_ = 2, wait_ = 2;  // The last two count periods.
  Clock::time_point period_began_;
  Clock::duration last_period_{};
};

}  // namespace tessel::runtime
