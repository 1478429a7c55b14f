#pragma once

#include <algorithm>
#include <chrono>

namespace tessel::transport {

using Clock = std::chrono::steady_clock;

/// Decides how a worker waits: it spins, then yields, then sleeps.
///
/// Sleep comes late. A virtual processor that halts may take milliseconds to get back from its
/// host; the others then wait long enough to sleep too, and every round pays again.
///
/// But a busy process of another program (a *stranger*) keeps the core for a whole time slice after
/// a yield. So when yields have been giving away most of its time, a worker is *wary* for a while,
/// and for longer if the stranger is then still there. It moves to another core if it can, and
/// otherwise sleeps instead of yielding, since a sleeper that is woken gets its core back sooner.
class WaitPolicy {
 public:
  enum class Way { spin, yield, sleep };

  /// `threads_per_core` is rounded up.
  explicit WaitPolicy(int threads_per_core)
      : threads_per_core_(threads_per_core), long_yield_(kLongYield * (1 + threads_per_core) / 2) {}

  /// For a wait that began at `start`, and came back from its latest yield (or began) at `resumed`.
  /// It spins between yields, since system calls take more from a core's other hardware thread.
  Way way(Clock::time_point start, Clock::time_point resumed, Clock::time_point now) const {
    const bool has_core = threads_per_core_ <= 1;
    if (has_core && now - resumed < kSpin) return Way::spin;
    const bool is_early = now - start < (has_core ? kYieldAlone : kYieldInCrowd);
    const bool must_sleep = is_wary(now) && !has_moved_;
    return is_early && !must_sleep ? Way::yield : Way::sleep;
  }

  /// Whether to look for strangers at all. With more than four threads to a core, our own workers
  /// make yields long, and waking them all is slow.
  bool minds_strangers() const { return threads_per_core_ <= 4; }
  bool is_wary(Clock::time_point now) const { return now < wary_until_; }
  /// Says whether a wary worker has found another core.
  void note_move(bool has_moved) { has_moved_ = has_moved; }
  bool is_long(Clock::duration yield) const { return yield >= long_yield_; }

  /// Says that a long yield let another thread have the core from `before` until `after`.
  void note_absence(Clock::time_point before, Clock::time_point after) {
    lost_ -= std::clamp<Clock::duration>(before - std::max(back_at_, wary_until_), {}, lost_);
    if (lost_ == Clock::duration()) wariness_ = {};
    lost_ = std::min<Clock::duration>(lost_ + (after - before), kMostLost);
    back_at_ = after;
    if (lost_ < kMostLost) return;
    wariness_ = std::clamp(4 * wariness_, kLeastWariness, kMostWariness);
    wary_until_ = after + wariness_;
  }

 private:
  using Microseconds = std::chrono::microseconds;
  static constexpr Microseconds kSpin{20}, kYieldAlone{200'000}, kYieldInCrowd{20'000};
  static constexpr Microseconds kLongYield{1000}, kMostLost{48'000};
  static constexpr Microseconds kLeastWariness{30'000}, kMostWariness{2'000'000};

  int threads_per_core_;
  Microseconds long_yield_, wariness_{};
  Clock::duration lost_{};  // To strangers, less the time that the worker has had between.
  bool has_moved_ = false;
  Clock::time_point back_at_, wary_until_;
};

}  // namespace tessel::transport
