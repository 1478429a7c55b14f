#pragma once

#include <algorithm>
#include <chrono>

namespace tessel::transport {

using Clock = std::chrono::steady_clock;

/// Decides how a worker waits: it spins, then yields, then sleeps.
///
/// Yielding is best among our own workers, who soon yield back. But a stranger that computes keeps
/// the core for a whole time slice, and a few strangers would then add milliseconds to every round,
/// whereas a sleeper that is woken gets its core back at once. So after two long yields close
/// together, a worker sleeps instead for a while, and for longer if the stranger is then still
/// there.
class Patience {
 public:
  enum class Way { spin, yield, sleep };

  /// `threads_per_core` is rounded up.
  explicit Patience(int threads_per_core)
      : spins_(threads_per_core <= 1),
        long_yield_(threads_per_core > kMostToTellStrangers
                        ? Microseconds(std::chrono::hours(1))
                        : kLongYield * (1 + threads_per_core) / 2) {}

  Way way(Clock::time_point start, Clock::time_point now) const {
    if (spins_ && now - start < kSpin) return Way::spin;
    return now - start < kYield && now >= wary_until_ ? Way::yield : Way::sleep;
  }

  void note_yield(Clock::time_point before, Clock::time_point after) {
    if (after - before < long_yield_) {
      yielded_ += after - before;
      return;
    }
    const bool again = yielded_ < long_yield_;
    wariness_ = again ? std::clamp(4 * wariness_, kLeastWariness, kMostWariness) : Microseconds();
    wary_until_ = after + wariness_;
    yielded_ = {};
  }

 private:
  using Microseconds = std::chrono::microseconds;
  static constexpr Microseconds kSpin{30}, kYield{20'000}, kLongYield{1000};
  static constexpr Microseconds kLeastWariness{30'000}, kMostWariness{2'000'000};
  /// With more to a core, our own workers make yields long, and waking them all is slow.
  static constexpr int kMostToTellStrangers = 4;

  bool spins_;
  Microseconds long_yield_, wariness_{};
  Clock::duration yielded_ = kYield;  // In short yields, since the last long one.
  Clock::time_point wary_until_;
};

}  // namespace tessel::transport
