// When workers take a snapshot, and when they wait.
//
// Workers agree on the iteration to save without talking: the news that one checkpoint is saved
// names the next, and a limit that they may not pass without the next such news. So no worker can
// have passed a save that is named no earlier than the last limit.
//
//   saved               next_save       limit, at most 50 after saved
//     |---------------------|-------------|
//                            <-- lead -->     these iterations run while the save is made
//
// Iterations may be so long that the named one is hours away. Then the coordinator hastens the
// save: every machine holds its workers at the end of the iteration that they are in and says which
// that is, and the furthest becomes the one to save. So no worker ever consults a clock.
#pragma once

#include <cstdint>
#include <deque>

#include "base/fields.h"

namespace tessel::protocol {

inline constexpr std::int64_t kMaxUnsavedIterations = 50;
/// With this interval every iteration may run beside a save, so no shorter one hides more.
inline constexpr std::int64_t kShortestInterval = (kMaxUnsavedIterations + 1) / 2;

/// What a machine's workers know of the saves, and so how far they may go.
struct Gate {
  std::int64_t saved = 0, next_save = 0, limit = 0;
  bool closed = false;  // While the next save is being named anew.

  /// Whether a worker that has completed `iteration` may not begin another.
  bool holds(std::int64_t iteration) const;
  TESSEL_FIELDS(saved, next_save, limit, closed)
};

/// As a machine measured it, between its last two snapshots. 0 is for what is not yet known.
struct Pace {
  double iteration_s = 0;  // Without waits for saves.
  double save_s = 0;       // From the start of a snapshot to the news that it was saved.
  double staging_s = 0;    // The part of that in which the workers took the snapshot.
  double copying_s = 0;    // The processor time of its node, for each core of the workers.
  /// A save at the end of an outer loop's pass may be much smaller. See job::Passes.
  std::int64_t into_pass = 0, pass_length = 0;  // In iterations, at the snapshot.
  double share_at_pass_end = 0;                 // Of the bytes of a save elsewhere.
  TESSEL_FIELDS(iteration_s, save_s, staging_s, copying_s, into_pass, pass_length,
                share_at_pass_end)

  /// Takes the worse of each.
  void merge(const Pace& other);
};

/// Chooses how many iterations lie between one checkpoint and the next, from what saves cost.
///
/// A lead hides the time in which a save only waits for disks and links. It cannot hide the save's
/// own work, and each iteration of lead makes saves more frequent. So a save costs
///
///   max(work, length - lead x iteration)
///
/// and the pacer takes the interval with the least cost for each iteration. That is 50 unless the
/// cores would be idle. Failures shorten it. See journal/pacing-saves.md.
class Pacer {
 public:
  /// An epoch has failed. `now_s` is on any clock that the caller keeps to.
  void note_failure(double now_s);
  /// A slow machine is being replaced, so saves will not take as long as they did.
  void note_swap() { save_s_ = {}; }
  /// Before the first save of a job that starts from nothing.
  Gate first_gate();
  /// Called at each save, with the gate so far and what was measured up to its snapshot.
  Gate next_gate(const Gate& last, std::int64_t saved, const Pace& pace, double now_s);

 private:
  /// The last few of some measurement, of which some may have been disturbed.
  struct Recent {
    void add(double value);
    /// 0 if there are none.
    double median() const;
    std::deque<double> values;
  };

  /// In iterations, of a save with `share` of the usual bytes.
  double cost(std::int64_t interval, double share = 1) const;
  std::int64_t cheapest_interval(const Pace& pace) const;
  std::int64_t longest_safe_interval(double now_s) const;
  Gate gate_for(std::int64_t saved, std::int64_t interval, std::int64_t safe_interval);

  Recent iteration_s_, save_s_, work_s_;
  bool last_was_small_ = false;
  std::deque<double> failures_s_;
  std::int64_t ramp_ = kMaxUnsavedIterations;  // 1 after a failure, and doubled at each save.
};

}  // namespace tessel::protocol
