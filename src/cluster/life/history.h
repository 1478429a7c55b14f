// How a command takes up a job that is not running. A job only moves forward, on one machine as on
// many: it goes on from its last save, or the command is refused. Every decision and the order of
// every step is here. launch/records.h takes the steps on real disks, and simulator/histories/ on
// pretended ones that may fail between any two. See journal/only-forward.md.
#pragma once

#include "base/files/publishing/publisher.h"
#include "cluster/life/changes.h"
#include "cluster/life/frontier.h"
#include "cluster/life/limit.h"

namespace tessel::life {

enum class Course {
  resume,  // The job has not finished. The others are for one that has.
  show_log,
  repeat_end,  // It goes on from its last save once more.
};

/// A finished job's last save or restart point. A job that never saved has its start.
struct LastSave {
  job::Point point;
  /// The numbers of the earlier writes whose files it keeps, to read back or to publish.
  std::set<std::int64_t> kept_writes;

  bool can_repeat(const job::Output& write) const {
    return write.iteration >= point.next_end() || kept_writes.contains(write.number);
  }
};

/// A finished job's last write to each file and dataset.
struct Results {
  std::vector<job::Output> all;
  std::vector<job::Output> missing;  // Those that their files no longer hold.
};

/// A finished job lacks results that it cannot make again. The exit status is `mistake`.
struct MissingResults : UserError {
  using UserError::UserError;
};

/// All of a job but its facts: the rest of its directory, its outputs and its checkpoints. Whatever
/// is changed is synced.
class Records {
 public:
  virtual ~Records() = default;

  virtual Frontier& frontier() = 0;
  virtual Values first_values() = 0;
  virtual void shorten_log(const Lasting& length) = 0;
  /// Throws a Refusal unless the job's inputs allow that.
  virtual void require_inputs(Course course) = 0;
  /// Whether all that the job has read is still there, and unchanged.
  virtual bool has_all_inputs() { return true; }
  virtual void say(const std::string& text) = 0;

  // The rest is for a job that has finished.

  /// True if outputs were left to publish, and now are.
  virtual bool publish_the_rest() = 0;
  /// Those that `are_fresh` have only just been published, and need not be read.
  virtual Results results(bool are_fresh) = 0;
  /// Whether its lines and its summary are there.
  virtual bool has_whole_log() = 0;
  /// Nothing if that has been removed.
  virtual std::optional<LastSave> last_save() = 0;
  /// Lets the publisher begin anew from that save, with the `standing` writes as published.
  virtual void reopen(const std::vector<job::Output>& standing) = 0;
};

struct Command {
  Values values;  // What it sets tunables to.
  Limits limits;
  std::set<std::string> tunables_in_trips;  // Those that the job's iterations read.
};

/// Records the command's values as a change, and says how the job goes on. The caller holds the
/// directory's door and the keeper's lock. A Refusal or MissingResults leaves the job as it was.
Course take_up(const Book& book, Records& records, const Command& command);

/// The first place at which a job can make a change that is asked for now.
job::Place beyond_all_shown(const Frontier& frontier, files::Publisher& publisher);

}  // namespace tessel::life
