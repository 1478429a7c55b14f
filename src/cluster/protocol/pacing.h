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
//
// Workers may also agree among themselves on an interim save, between the ends of two iterations.
// It takes the place of the save that was named. They do so when the members of an `each` need one,
// or when the coordinator says that a hastened save is overdue.
#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "base/fields.h"
#include "base/job/point.h"
#include "cluster/protocol/pace.h"

namespace tessel::protocol {

inline constexpr std::int64_t kMaxUnsavedIterations = 50;
/// With this mean interval every iteration may run beside a save, so no shorter one hides more.
inline constexpr std::int64_t kShortestInterval = (kMaxUnsavedIterations + 1) / 2;

/// What a machine's workers know of the saves, and so how far they may go.
struct Gate {
  std::int64_t saved = 0, next_save = 0, limit = 0;
  bool closed = false;             // While the next save is being named anew.
  std::int64_t saved_interim = 0;  // As in job::Point.
  bool is_overdue = false;

  job::Point saved_point() const { return {saved, saved_interim}; }
  /// Whether a worker that has completed `iteration` may not begin another.
  bool holds(std::int64_t iteration) const;
  TESSEL_FIELDS(saved, next_save, limit, closed, saved_interim, is_overdue)
};

/// Chooses how many iterations lie between one checkpoint and the next, from what saves cost.
///
/// A lead lets the workers compute beside a save, but each iteration of lead makes saves more
/// frequent. And the two hinder each other, since they share cores and memory. The pacer measures
/// both effects, and takes the interval with the least cost for each iteration. Until it has
/// measured one it assumes what favours a trial. Failures shorten the interval. See
/// journal/pacing-saves.md.
class Pacer {
 public:
  /// An epoch has failed. `now_s` is on any clock that the caller keeps to.
  void note_failure(double now_s);
  /// The times of the last few, from `now_s`. A successor starts its clock at 0, and recalls them.
  std::vector<double> failures(double now_s) const;
  void recall(const std::vector<double>& failures_s) {
    failures_s_.assign(failures_s.begin(), failures_s.end());
  }
  /// A slow machine is being replaced, so saves will not take as long as they did.
  void note_swap();
  /// Before the first save of a job that starts from nothing.
  Gate first_gate();
  /// Called at each save, with the gate so far and what was measured up to its snapshot.
  Gate next_gate(const Gate& last, std::int64_t saved, const Pace& pace, double now_s);
  /// Whether so much work is unsaved that saving it now would cost next to nothing.
  /// Such a save is hastened, and not named by a gate, since that would shorten the workers' lead.
  bool is_cheap_to_save(double unsaved_s) const;

 private:
  /// The last few of some measurement, of which some may have been disturbed.
  struct Recent {
    void add(double value);
    /// Forgets them if none has come for many saves.
    void grow_older();
    /// 0 if there are none.
    double median() const { return median_with({}); }
    /// `least` until there are three, so that one disturbed trial settles nothing.
    double median_from(double least) const { return median_with({least, least}); }
    double median_with(std::vector<double> more) const;

    std::deque<double> values;
    int age = 0;
  };

  /// What the measurements come to. The workers may be waiting for the next gate, and some eighty
  /// intervals are priced for that, so medians are taken only once.
  struct Estimates {
    double iteration_s = 0, staging_s = 0, slowing = 0, speed = 1;
    std::vector<double> lengths_s;  // Of the recent saves, had the workers stood.
  };

  void learn(const Pace& pace);
  void estimate();
  double iteration_alone_s() const;
  /// In iterations, of a save with `share` of the usual bytes.
  double cost(std::int64_t interval, double share = 1) const;
  /// The last limit allows none below `shortest`.
  std::int64_t cheapest_interval(const Pace& pace, std::int64_t shortest) const;
  std::int64_t longest_safe_interval(std::int64_t saved, double now_s) const;
  std::int64_t least_step() const;
  Gate gate_for(std::int64_t saved, std::int64_t interval, std::int64_t longest_lead);

  Recent iteration_s_, alone_s_, staging_s_;
  std::deque<Pace> saves_;
  Recent slowing_;     // The share of their time that workers lose beside a save.
  Recent save_speed_;  // Beside running workers, over that while they stand.
  Recent stopped_s_;   // A save for which they stand throughout.
  Estimates estimates_;
  std::deque<double> failures_s_;
  std::int64_t ramp_ = kMaxUnsavedIterations;  // Short after a failure, and then doubled.
  int saves_since_failure_ = 0;
};

}  // namespace tessel::protocol
