#pragma once

#include <algorithm>
#include <atomic>
#include <chrono>

namespace tessel::transport {

using Clock = std::chrono::steady_clock;

/// Whether busy processes of other programs (*strangers*) are taking a machine's cores.
///
/// All workers wait for one that has lost its core, so they share this judgement. Once they have
/// lost over a third of one core between them, the machine is *wary* for a while, and for longer if
/// the strangers are then still there. It lies in shared memory and begins as zeros. Workers update
/// it without a lock, since a lost update changes only the timing.
class Wariness {
 public:
  bool is_wary(Clock::time_point now) const { return now < until_.load(); }

  /// The job's own threads will be taking cores until then, to send a checkpoint.
  void excuse_until(Clock::time_point end) { excused_ = end; }

  /// Says that another thread had a worker's core for so long, until `now`.
  void note_absence(Clock::duration absence, Clock::time_point now) {
    const Clock::duration last = length_;
    const bool was_just_wary = now - until_.load() < kLeast + last / 4;
    if (is_wary(now) || (now < excused_.load() && !was_just_wary)) return;
    const Clock::time_point forgiven = std::max(forgiven_.load(), now - absence) + 3 * absence;
    forgiven_ = std::min(forgiven, now + kMostGrudge);
    if (forgiven < now + kMostGrudge) return;
    length_ = was_just_wary ? std::clamp(4 * last, kLeast, kMost) : kLeast;
    until_ = now + length_.load();
  }

 private:
  static constexpr Clock::duration kMostGrudge = std::chrono::milliseconds(12),
                                   kLeast = std::chrono::milliseconds(30),
                                   kMost = std::chrono::seconds(2);

  std::atomic<Clock::time_point> until_{}, forgiven_{};  // When all absences will be forgotten.
  std::atomic<Clock::time_point> excused_{};
  std::atomic<Clock::duration> length_{};  // Of the latest wariness.
};

}  // namespace tessel::transport
