// How a command takes up a job that is not running, on one machine or on many, so that the job
// keeps to one history. Every decision and the order of every step is here. launch/records.h takes
// the steps on real disks, and simulator/histories/ on pretended ones that may fail between any
// two. See journal/one-history.md.
#pragma once

#include "cluster/life/changes.h"
#include "cluster/life/limit.h"
#include "cluster/life/saved_outputs.h"

namespace tessel::life {

/// Which of a finished job's outputs are no longer what it wrote.
enum class LostOutputs {
  none,
  last,     // Only some that it wrote after its last iteration, so any checkpoint will bring them.
  earlier,  // It must run from the start.
};

/// What is left of a finished job's last writes.
struct Results {
  std::vector<job::Output> standing;  // Those that their files still hold.
  LostOutputs lost = LostOutputs::none;

  /// Of a job of so many iterations.
  static Results of(const std::vector<job::Output>& writes, const std::vector<job::Output>& gone,
                    std::int64_t iterations);
};

/// Whether the value, after those changes, gives the same as if the job had begun with it.
bool is_raised_limit(const Limits& limits, const Values& first,
                     std::span<const job::Change> changes, const std::string& name,
                     const std::string& value);

enum class Course {
  resume,  // The job has not finished. The others are for one that has.
  show_log,
  repeat_end,
  from_the_start,
};

/// All of a job but its facts: the rest of its directory, its outputs and its checkpoints. Whatever
/// is changed is synced.
class Records {
 public:
  virtual ~Records() = default;

  virtual Frontier& frontier() = 0;
  virtual Attic& attic() = 0;
  virtual files::Destinations& destinations() = 0;
  virtual files::PublishingLog& published() = 0;
  virtual Values first_values() = 0;
  virtual void set_first_values(const Values& values) = 0;
  virtual void shorten_log(const Lasting& length) = 0;
  /// Throws a Refusal unless the job's inputs allow that.
  virtual void require_inputs(Course course) = 0;
  /// Whether all that the job has read is still there, and unchanged.
  virtual bool has_all_inputs() { return true; }
  virtual bool has_restart_point() = 0;
  virtual void say(const std::string& text) = 0;

  // The rest is for a job that has finished.

  /// True if outputs were left to publish, and now are.
  virtual bool publish_the_rest() = 0;
  /// Those that `are_fresh` have only just been published, and need not be read.
  virtual Results results(bool are_fresh) = 0;
  virtual bool has_whole_log() = 0;
  virtual bool may_have_checkpoint() = 0;
  /// Lets the publisher begin anew, from the last checkpoint or with none. No earlier write may
  /// then replace one of the `standing`.
  virtual void reopen(Course course, const std::vector<job::Output>& standing) = 0;
  /// For a message: why results are lost.
  virtual std::string word_of_loss() = 0;
};

struct Command {
  Values values;  // What it sets tunables to.
  Limits limits;
  bool is_on_one_machine = false;
  std::set<std::string> tunables_in_trips;  // Those that might mend one that has failed.
};

struct Verdict {
  Course course = Course::resume;
  /// The changes that keep their places have them from a history with other limits, so the job may
  /// end before it comes to one. It must then repeat that end.
  bool may_end_early = false;
};

/// Records the command's values, and takes back whatever they must come before. The caller holds
/// the directory's door and the keeper's lock. A Refusal leaves the history as it was.
Verdict take_up(const Book& book, Records& records, const Command& command);

/// The first place at which a job with checkpoints can make a change that is asked for now. A job
/// on one machine raises its frontier for files too, since some are published after it is killed.
job::Place beyond_all_shown(const Frontier& frontier, files::Publisher& publisher);

/// For a directory that is given to another job. Its latest values become its first.
void forget_history(const Book& book, Records& records);

}  // namespace tessel::life
