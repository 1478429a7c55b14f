// When workers take a snapshot, and when they wait.
//
// Workers agree on the iteration to save without talking: the news that one checkpoint is saved
// names the next. None can have passed it, because none goes more than 50 iterations beyond the
// checkpoint before without that news, and the next is never nearer than that.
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
inline constexpr std::int64_t kShortestInterval = (kMaxUnsavedIterations + 1) / 2;

/// What a machine's workers know of the saves, and so how far they may go.
struct Gate {
  std::int64_t saved = 0, next_save = 0;
  bool closed = false;  // While the next save is being named anew.

  /// Whether a worker that has completed `iteration` may not begin another.
  bool holds(std::int64_t iteration) const;
  TESSEL_FIELDS(saved, next_save, closed)
};

/// As the workers measured it, between their last two snapshots.
struct Pace {
  double iteration_s = 0;  // Without waits for saves.
  double save_s = 0;       // From a snapshot to the news that it was saved. 0 if not yet known.
  double period_s = 0;     // All the time between the two.
  /// A save at the end of an outer loop's pass may be much smaller. See job::Passes.
  std::int64_t into_pass = 0, pass_length = 0;  // In iterations, at the snapshot; 0 if unknown.
  double share_at_pass_end = 0;                 // Of the bytes of a save elsewhere; 0 if unknown.
  TESSEL_FIELDS(iteration_s, save_s, period_s, into_pass, pass_length, share_at_pass_end)

  /// Takes the worse of each.
  void merge(const Pace& other);
};

/// Chooses how many iterations lie between one checkpoint and the next.
///
/// A save can be hidden behind iterations by starting it early, which means saving up to twice as
/// often. Or the workers can stop for it every 50, and leave it the cores and the memory. Which is
/// faster depends on how much the two get in each other's way, so it tries both and times them.
class Pacer {
 public:
  /// Called at each save, with what was measured up to its snapshot.
  std::int64_t next_interval(const Pace& pace);

 private:
  enum Way { hidden, stopped };

  /// The last few of some measurement, of which some may have been disturbed.
  struct Recent {
    void add(double value);
    /// The mean of all but the greatest third. 0 if there are none.
    double typical() const;
    std::deque<double> values;
  };
  Way next_way();
  std::int64_t interval_of_best_way(const Pace& pace);

  Recent costs_[2];    // For each way, the seconds an iteration, saves included.
  Recent lengths_[2];  // And how many iterations a save lasts.
  Way last_way_ = hidden, way_before_ = hidden, best_ = hidden;
  std::int64_t last_interval_ = 0;
  bool last_was_unusual_ = false;
  std::int64_t until_trial_ = 20, trial_gap_ = 0, trial_left_ = 0;  // In saves.
};

}  // namespace tessel::protocol
