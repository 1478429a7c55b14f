// Notices bits that flip in memory, in the data that a loop does not change.
//
// A **seal** is the hash of one version of an array's elements, its sorted entries or its operator.
// A **check** hashes all that data again. Checks come at the same iterations on all workers, since
// each one holds up the others, and take about a hundredth of the time:
//
//   a job that saves      at every save if it can afford that, and otherwise at some, and at a stop
//   any other job         at some iterations, and at every restart point
//   every job             when its outermost loop is left, so before its last outputs are written
//
// The clock decides how far apart they are. That is safe, because a check changes no value.
// See journal/checking-memory.md.
#pragma once

#include <chrono>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/job/host.h"
#include "runtime/instances.h"

namespace tessel::runtime {

struct Worker;

/// What a check throws. It may be a member's, so only `Seals::report` knows what follows from it.
struct BrokenSeal {
  std::string array;
};

/// All workers make the same calls in the same order, but for `check`.
class Seals {
 public:
  explicit Seals(Worker& worker);

  /// Before each step.
  void come_to(plan::StepId step) {
    if (!is_in_loop_[step.value]) pass_outside_loops();
  }
  void end_iteration(const plan::Iteration& iteration) {
    ++ticks_in_loop_;
    if (++ticks_ >= due_) check_if_unsaved(&iteration);
  }
  /// The copies of outer arrays outlast a member.
  void end_member() {
    if (++ticks_ >= due_) check_if_unsaved(nullptr);
  }
  /// Makes the save wait for a check, if one is due. That comes after the host has copied the
  /// pieces, so that it vouches for those too.
  void cover(job::Snapshot& snapshot, const plan::Iteration& iteration);

  /// Until the loop is left, results come from copies that other threads check at their own pace.
  void note_members() { awaits_members_ = true; }
  /// Comes before a line is printed. Rank 0 may be ahead of a worker that is still checking.
  void await_checks();
  void note_write(const std::string& path);

  /// Sends nothing.
  void check();
  /// For an error that all workers have met, before the program is blamed for it. Collective.
  void rule_out_damage();
  /// Throws the `Damage`.
  [[noreturn]] void report(const BrokenSeal& broken) const;

 private:
  using Clock = std::chrono::steady_clock;
  using Seconds = std::chrono::duration<double>;
  struct Data;
  /// No other data has had it in this worker.
  using Key = std::pair<Form, std::uint64_t>;
  struct Seal {
    std::uint64_t hash = 0, bytes = 0;
    Seconds cost{};  // The least so far, since other programs may have interrupted the rest.
  };
  /// What has left this worker since the last check.
  struct Unchecked {
    std::int64_t iteration = 0, first_line = 0;
    std::vector<std::string> files;  // The first few.
    bool has_more_files = false, has_save = false;
  };

  bool is_member() const;
  std::vector<Data> all_data() const;
  Seal hash(const Data& data) const;
  void verify(const Data& data, Seal& seal) const;
  /// Seals what seems to last, and drops the seals of what is no longer needed.
  void renew(const plan::Iteration* iteration);
  void pace(bool has_new_seals);
  Seconds cost() const;
  void check_if_unsaved(const plan::Iteration* iteration);
  void pass_outside_loops();
  void vouch();
  bool has_unchecked_lines() const;
  std::string describe_outputs() const;

  Worker& worker_;
  std::vector<bool> is_in_loop_;  // By step.
  std::map<Key, Seal> seals_;
  std::set<Key> seen_;  // At the last renewal.
  Unchecked unchecked_;
  bool awaits_members_ = false, may_be_checking_ = false;
  Clock::time_point checked_at_ = Clock::now();

  /// A tick is the end of an iteration or a member, or a save. These are the same on all workers.
  std::int64_t ticks_ = 0, ticks_in_loop_ = 0, due_ = 0, stride_ = 0, renewals_ = 0;
  std::int64_t ticks_when_paced_ = 0;
  Clock::time_point paced_at_ = Clock::now();
};

}  // namespace tessel::runtime
