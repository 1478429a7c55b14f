// The one party that gives a job's staged files (stage.h) to their user.
//
// Workers only ever add files to their stage, and say so. So a worker that repeats a write, or that
// wakes after it was replaced, can change nothing of the user's. The publisher takes the writes in
// their order, once a save covers them, and replaces each destination in three steps:
//
//   1. make the new file, the **candidate**, in the stage, and sync it (often it is the staged
//   file)
//   2. add an entry that names the candidate to the log, and sync that
//   3. rename the candidate to its destination, and sync the directory
//
// Only the log's last entry can be in doubt, and it counts if and only if its candidate has gone
// and the old file has too.
// So after a kill or a power cut no write is published twice, none over a later one, and none is
// lost.
//
// It owns no file and no thread. tests/unit/files/publisher_test.cpp cuts its power at every step.
#pragma once

#include <chrono>
#include <limits>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/errors.h"
#include "base/job/held_writes.h"
#include "base/job/outputs.h"

namespace tessel::files {

/// For a message: the first few, and how many more there are.
std::string name_several(const std::vector<std::string>& names, std::size_t most = 20);

/// One step in making a candidate. Only an HDF5 file takes several.
struct Placing {
  const job::Output* write = nullptr;
  /// If not, it only takes the place that an earlier write of its series would have taken. So the
  /// file's bytes do not depend on which writes were passed over.
  bool has_values = true;
};

struct Candidate {
  job::StagedFile file;
  std::uint64_t stamp = 0;  // As `Destinations::Look` will have it once this is published.
  /// A second, visible name for the file that it replaces (hdf5/turn.h), and that file's
  /// stamp.
  std::string aside;
  std::uint64_t old_stamp = 0;
  bool keeps_aside = false;
  bool was_changed = false;  // It is an input, and not as the job read it. So it stays aside.
  TESSEL_FIELDS(file, stamp, aside, old_stamp, keeps_aside, was_changed)
};

/// The disks of a job's outputs. Whatever fails throws a UserError or a WorldError.
class Destinations {
 public:
  struct Look {
    std::int64_t bytes = 0;
    std::uint64_t stamp = 0;
  };
  struct Request {
    std::vector<Placing> steps;
    std::uint64_t own_stamp = 0;  // Of the last that the job has put at this path.
    bool keeps_old = false;       // The file there is new, and is to be set aside.
    bool may_use_up = false;      // No worker will read the staged file again.
  };

  virtual ~Destinations() = default;

  virtual bool has(const job::StagedFile& file) = 0;
  virtual std::optional<Look> look_at(const std::string& path) = 0;
  /// Whether the destination holds what that write wrote. It reads it.
  virtual bool holds(const job::Output& write) = 0;
  /// Whether the staged file has other values than were written. It reads it.
  virtual bool is_damaged(const job::Output& /*write*/) { return false; }
  /// Whether that HDF5 file names a piece of its own that is not beside it.
  virtual bool lacks_pieces(const std::string& /*path*/) { return false; }

  /// The candidate and its name are synced. `settle` always follows.
  virtual Candidate prepare(const Request& request) = 0;
  virtual void rename(const Candidate& candidate) = 0;
  /// Syncs the destination's directory, whether or not the rename was made, and lets others in.
  virtual void settle(const Candidate& candidate) = 0;

  // As in counts.h.
  virtual std::string folder_of(const std::string& path);
  virtual std::optional<std::int64_t> count_in(const std::string& folder, const std::string& job);
  virtual bool set_count(const std::string& folder, const std::string& job, std::int64_t count);

  // These two only tidy up, and report nothing.
  virtual void remove(const job::StagedFile& file) = 0;
  /// `is_last` says that the job will write no more.
  virtual void remove_old_pieces(const job::Output& write, bool is_last) = 0;
};

/// Of a write that has been published.
struct Mark {
  std::int64_t number = 0;
  std::uint64_t hash = 0;
  std::string name;
  std::int64_t iteration = 0;
  static Mark of(const job::Output& write) {
    return {write.number, write.hash, write.file.name, write.iteration};
  }
  job::Output write_to(const std::string& path, const std::string& dataset) const {
    return {
        .file = {path}, .dataset = dataset, .hash = hash, .iteration = iteration, .number = number};
  }
  TESSEL_FIELDS(number, hash, name, iteration)
};

/// A job that nobody can take over needs none, and uses this one as it is.
class PublishingLog {
 public:
  virtual ~PublishingLog() = default;
  /// The writes that were in place before the first entry.
  virtual std::vector<job::Output> standing() { return {}; }
  /// The results of each earlier end of a job that has gone on.
  virtual std::vector<job::Output> earlier_results() { return {}; }
  virtual std::vector<std::string> read() { return {}; }
  /// Both are synced when they return.
  virtual void append(const std::string& /*entry*/) {}
  virtual void keep_first(std::size_t /*count*/) {}
  /// Where a path in an entry that has been read is now (relocation.h).
  virtual std::string present_path(const std::string& path) const { return path; }
};

/// The job has finished, but a staged file is gone, and was never published.
struct LostOutput : WorldError {
  using WorldError::WorldError;
};

/// A dataset cannot be put in its HDF5 file.
struct RefusedWrite : UserError {
  RefusedWrite(const std::string& message, std::int64_t number)
      : UserError(message), number(number) {}
  std::int64_t number;
};

class Publisher {
 public:
  /// For `saved`, in a job that never goes back.
  static constexpr std::int64_t kAll = std::numeric_limits<std::int64_t>::max();

  /// Adding to an HDF5 file copies it, so that is put off while it would copy much else.
  enum class Merging { when_due, now };

  Publisher(Destinations& destinations, PublishingLog& log)
      : destinations_(destinations), log_(log) {}

  /// From now on it keeps counts (counts.h) under that name. The output directory gets its own at
  /// once, so that any later backup has one. Counts that `are_lasting` outlive a failure, so a
  /// directory that has the job's files and no count is from another part of its life.
  void keep_counts(const std::string& job, const std::string& output_directory, bool are_lasting);
  void remove_counts();

  /// Writes may be repeated, or left out if a later one of their series comes with them.
  void hear(std::vector<job::Output> writes);
  /// Of an interim save. `publish` takes those too, if it is given that point's iteration.
  void note_held(const job::HeldWrites& held) { held_ = held; }

  // After an error, any of these may be called again.

  /// Reads the log, and settles its last entry. The others do that too, when they need to.
  void recover();
  /// Publishes the writes that came before that iteration's end, but for those that wait.
  /// After a shortcut the job may go back to its base, so all that it could read back stays.
  void publish(job::Point point, Merging merging = Merging::when_due);
  /// For a job that cannot resume, and ends early: the same for all.
  void publish_unsaved();
  /// Those that it has heard of, and that no save covers.
  std::vector<job::Output> unsaved_writes();
  /// For one that has finished, with its whole list. If it throws `LostOutput`, it has published
  /// all that it could, but replaced no input.
  void finish(const std::vector<job::Output>& writes);
  /// Whether that is bound to throw `LostOutput`.
  bool has_lost(const std::vector<job::Output>& writes);

  /// After an error that ends the job at that write: neither it nor a later one is tried again.
  void give_up_from(std::int64_t number);

  std::size_t logged_entries();
  /// As far as the log tells of them. The last may not have been renamed yet.
  std::vector<job::Output> published_writes();
  /// The first iteration that ends after all the writes that have been published.
  std::int64_t beyond_published();

  bool has_put_off(const std::string& path) const { return put_off_.contains(path); }
  bool has_published(const job::Output& write);
  /// After `finish`: a sentence about the outputs that are gone or overwritten, or nothing.
  std::string describe_missing(const std::vector<job::Output>& writes);

 private:
  using Clock = std::chrono::steady_clock;
  using Counts = std::map<std::string, std::int64_t>;  // By directory.
  struct Entry {
    Candidate candidate;
    std::map<std::string, Mark> marks;  // By dataset.
    bool is_copy = false;               // The candidate is none of the staged files.
    Counts counts;
    TESSEL_FIELDS(candidate, marks, is_copy, counts)
  };
  struct Series {
    job::Output latest;
    /// A worker may remove `latest` before the next is heard of, but never an HDF5 series' first.
    std::optional<job::Output> first;
  };
  struct File {
    std::map<std::string, Mark> published;  // By dataset.
    std::uint64_t stamp = 0;
    std::map<std::int64_t, Series> pending;
    std::map<std::string, std::int64_t> replaced_bytes;  // What those supersede, by dataset.
    std::map<std::string, job::Output> kept;             // For reading back, by dataset.
    std::int64_t turn = 0;                               // Its key in `queue_`, or 0.
    bool waits = false;
    /// Of the file that it waits to replace, in a job that does not check its inputs by hashes.
    std::optional<std::uint64_t> awaited_stamp;
    /// Between two of the job's merges. Its earlier datasets may then be missing from the later
    /// one.
    int touches = 0;
    bool was_removed = false;
    bool predates_log = false;  // So it may have been touched unseen before the first merge.
    Clock::duration last_merge{};
  };

  void bring_forward_those_before(const job::Output& write);
  void read_log();
  void resolve_doubt();
  void believe(const Entry& entry);
  void admit_before(std::int64_t iteration);
  void admit_held();
  void admit(const job::Output& write);
  bool is_wanted(const File& file, const job::Output& write);
  void enqueue(File& file, const job::Output& write);
  void release(File& file, const job::Output& write);
  static bool is_needed(const File& file, const job::Output& write);
  std::vector<std::string> strays(const std::vector<job::Output>& writes);
  void work(Merging merging);
  bool is_due(const std::string& path, const File& file);
  std::vector<Placing> steps_for(const File& file, std::int64_t before = kAll);
  void begin_count();
  bool is_counted_in(const std::string& directory, const std::string& path) const;
  bool is_put_back(const std::string& directory) const;
  Counts raise_counts(const std::string& path) const;
  bool is_missing(const job::Output& write);
  std::string word_of_put_back(const std::vector<job::Output>& last_writes);
  bool finds_in_place(const job::Output& write);
  void replace_inputs();
  void publish_file(File& file);
  void replace(File& file, const std::vector<Placing>& steps);

  Destinations& destinations_;
  PublishingLog& log_;
  std::string counted_job_, output_directory_;
  Counts counts_;
  std::int64_t highest_count_ = 0;
  bool has_recovered_ = false, is_finishing_ = false, are_counts_lasting_ = false;
  std::size_t entries_ = 0;  // Those of the log that are beyond doubt.
  std::optional<Entry> in_doubt_;

  std::multimap<std::int64_t, job::Output> unsaved_;  // By iteration, and then as they were heard.
  std::int64_t highest_heard_ = 0, saved_ = 0;
  std::int64_t whole_after_ = -1;  // Up to this iteration, some writes may not have been heard of.
  std::int64_t whole_from_ = 0;    // The same, by their numbers.
  job::HeldWrites held_;
  std::map<std::string, File> files_;
  std::set<std::pair<std::int64_t, std::string>> queue_;  // By the number of a file's last write.
  std::map<std::string, Clock::time_point> put_off_;      // Since when.
  std::vector<job::Output> superseded_;                   // Were kept, and go with the next save.
};

}  // namespace tessel::files
