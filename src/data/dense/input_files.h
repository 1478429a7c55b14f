#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/files/fingerprint.h"
#include "base/files/held_file.h"
#include "base/files/location.h"
#include "base/files/writers_watch.h"
#include "base/job/host.h"
#include "base/job/job.h"
#include "comm/collectives/team.h"
#include "data/dense/borrowers.h"
#include "data/dense/siblings.h"

namespace tessel::dense {

/// Makes sure that every input is the same on every machine, and stays so for the job's whole life.
/// Every call is collective, and fails alike on all workers.
///
/// An input is hashed when it is first read, and when it is read again, as it is to restore an
/// array that a checkpoint left in its file. One that the job has done with is never looked at. The
/// workers share that work if they see one file. If their machines have copies, each machine hashes
/// the whole of its own. For the machines that have none, the submitter hashes its file, and lends
/// it.
///
/// One worker of each machine opens the file, and hands it to the others. A file that all see is
/// not read for its hash. That is taken from the bytes as they are read (read_hash.h), or for a
/// sparse .npz from the checksums that it lists, which the reading then tests
/// (`ArrayFiles::test_checksums`).
class InputFiles {
 public:
  /// By names that are the same on all machines.
  struct Libraries {
    std::map<std::string, std::string> paths;
    /// Of those that this worker had loaded before this epoch, as it has them.
    std::map<std::string, std::uint64_t> hashes;
  };

  InputFiles(collectives::Team& team, const job::Job& job, job::Host& host)
      : team_(team),
        host_(host),
        submitters_(job.inputs),
        guests_(job.guests),
        borrowers_(team, job, host) {}

  /// Comes first. Learns what the job has read: before the checkpoint that lists `saved`, or after
  /// it. Throws `files::Changed` if those disagree, or if a library has changed.
  void start(job::Inputs saved, Libraries libraries);
  /// In its place, for a recovery. It leaves the job's directory alone, whose server may hang, and
  /// so `is_behind` on what lost epochs have read. Until `catch_up`, no file may be used.
  void resume(job::Inputs saved, Libraries libraries);
  bool is_behind() const { return is_behind_; }
  void catch_up();

  /// To be called before each reading, which takes about `bytes`. `called` is as in job::Input.
  /// Returns what to read.
  files::Location open(const files::Location& location, const std::string& called = "",
                       double bytes = 0);
  /// A job that is never saved needs no hashes itself, but a command that attaches to it does. This
  /// reports one for the input that was opened last, unless that has been done.
  void report();
  /// Whether a reading may have failed only because somebody was writing to another part of the
  /// file. Then it is to be done again, from `open`.
  bool was_disturbed();
  /// To be called after each reading. Throws if the input was changed in between.
  void close();
  /// In its place, after only a header was read. The hash is then left to the reading that is
  /// likely to follow. If none does, `hash_postponed` calls `again`, which must repeat all from
  /// `open`.
  void close_for_now(std::function<void()> again);
  bool has_postponed() const { return !postponed_.empty(); }
  /// To be called before any line, file or save can rest on such a header.
  void hash_postponed();

  /// Takes in an input that was read without this class. Sends nothing.
  void adopt(const job::Input& input);
  /// The same, for one that a member of an `each` has read on the worker `reader`.
  void adopt_from(Rank reader, const job::Input& input);

  /// Tells the host of a member's input before that member's turn, since a snapshot may already
  /// rest on it. Any one worker may call this.
  void report_early(const job::Input& input);

  const job::Inputs& all() const { return inputs_; }
  /// Without those that only a lost epoch has read so far, since no snapshot rests on them.
  const std::vector<const job::Input*>& in_order_of_reading() const { return order_; }

 private:
  struct Stamps;
  /// Whose copies are compared.
  enum class Against : std::uint8_t { machines, submitter_too };
  /// An input's last check.
  struct Check {
    std::uint64_t stamps = 0;
    double bytes_read_since = 0;
  };

  void learn(job::Inputs saved, const std::function<job::Inputs()>& known_inputs);
  std::string machine_of(Rank rank);
  std::string path_here(const job::Input& input) const;
  Stamps stamps_of(const std::function<std::string()>& path, files::Glance how = {});
  Stamps look_at(const std::function<std::string()>& path, files::Glance how);
  void hand_round();
  job::Input identify(const files::Location& location, const std::string& path);
  files::Acquaintance acquaintance_with(const job::Input& input) const;
  /// Returns whether it is new.
  bool add(const job::Input& input);
  /// Closes the open input's file. Returns whether its hash is still on trust.
  bool let_go();
  void check_libraries();
  void check(const job::Input& input, double bytes);
  void compare(const job::Input& input, const std::string& path, const Stamps& stamps,
               Against against = Against::machines);
  void accept(const job::Input& seen);
  bool submitter_has_other_copy(const job::Input& input);
  void compare_with_submitters(const job::Input& seen);
  std::uint64_t hash_as_one(const job::Input& input, const std::string& path);
  files::ChunkHashes hashes_in_own_share(std::int64_t chunks);
  std::uint64_t hash_each_copy(const job::Input& input, const std::string& path);

  collectives::Team& team_;
  job::Host& host_;
  const job::Inputs& submitters_;
  bool is_behind_ = false;
  job::Guests guests_;
  Borrowers borrowers_;  // Of the open input.
  files::WritersWatch writers_;
  Libraries libraries_;
  job::Inputs inputs_;
  std::vector<const job::Input*> order_;
  std::set<std::string> to_come_;  // The names of the other `inputs_`.
  std::set<std::pair<std::string, std::uint64_t>> reported_early_;  // Names and hashes.
  std::map<std::string, Check> checks_;                             // By name.
  std::set<std::string> opened_;  // The paths that rank 0 has found to lead where they should.
  std::optional<job::Input> open_;
  std::string open_path_;
  std::shared_ptr<files::HeldFile> held_;  // Of the open input, unless it is borrowed.
  std::set<std::string> never_tested_;     // The names of those whose first hash is still on trust.
  bool owes_hash_ = false;                 // Of the open input.
  std::multimap<std::string, std::function<void()>> postponed_;  // By name.
  std::optional<Siblings> siblings_;
};

}  // namespace tessel::dense
