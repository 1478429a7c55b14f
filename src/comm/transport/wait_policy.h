#pragma once

#include <algorithm>
#include <chrono>

#include "comm/transport/wariness.h"

namespace tessel::transport {

/// Decides how a worker waits: it spins, then yields, then sleeps.
///
/// Sleep comes late. A virtual processor that halts may take milliseconds to get back from its
/// host; the others then wait long enough to sleep too, and every round pays again.
///
/// But while its machine is wary, sleep comes early. Whoever is waited for has then probably lost
/// its core to another program, and the kernel gives it a new one only when some core falls idle.
class WaitPolicy {
 public:
  enum class Way { spin, yield, sleep };

  /// `threads_per_core` is rounded up.
  WaitPolicy(int threads_per_core, const Wariness& wariness)
      : threads_per_core_(threads_per_core), wariness_(wariness) {}

  /// For a wait that began at `start`, and came back from its latest yield (or began) at `resumed`.
  /// It spins between yields, since system calls take more from a core's other hardware thread.
  Way way(Clock::time_point start, Clock::time_point resumed, Clock::time_point now) const {
    if (wariness_.is_wary(now)) return now - start < kYieldWary ? Way::yield : Way::sleep;
    const bool has_core = threads_per_core_ <= 1;
    if (has_core && now - resumed < kSpin) return Way::spin;
    return now - start < (has_core ? kYieldAlone : kYieldInCrowd) ? Way::yield : Way::sleep;
  }

  /// Whether to look for strangers at all. With more than four threads to a core, our own workers
  /// make yields long, and waking them all is slow.
  bool minds_strangers() const { return threads_per_core_ <= 4; }
  bool is_long(Clock::duration yield) const {
    return yield >= kLongYield * (1 + threads_per_core_) / 2;
  }

 private:
  using Microseconds = std::chrono::microseconds;
  static constexpr Microseconds kSpin{20}, kYieldAlone{200'000}, kYieldInCrowd{20'000};
  static constexpr Microseconds kYieldWary{300}, kLongYield{1000};

  int threads_per_core_;
  const Wariness& wariness_;
};

}  // namespace tessel::transport
