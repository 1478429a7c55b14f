// What a job's files were before it replaced them.
//
// A job that recovers runs some steps again, and must then read what they read the first time. So
// it keeps hidden files beside each file that it may read, or that it writes only a part of:
//
//   .tessel-JOB-original-*-NAME   a hard link to the user's file, if there was one
//   .tessel-JOB-*-NAME            a **version**: a hard link to what one write left
//   .tessel-JOB-record-*-NAME     names the original, and lists the hash of each write
//
// They are on the submitter's disk, and not in a checkpoint, so they hold however far back the job
// goes. A record counts only if nobody but this user has written it, and the other files only
// if a record or a checkpoint has their names, which cannot be guessed.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/errors.h"
#include "base/job/job.h"
#include "base/job/outlet.h"

namespace tessel::files {

/// Something that the job depends on has changed. That is no mistake in the program: the job is
/// refused until that is undone.
struct Changed : UserError {
  using UserError::UserError;
  explicit Changed(const job::Input& input, const std::string& where = "")
      : UserError(job::refusal_of(input, where)) {}
  /// Of a file that the job wrote, and may read back.
  static Changed since_written(const std::string& path);
};

/// The file that `path` leads to, spelt alike however it was reached. It need not exist. Throws
/// a WorldError if the disk will not say.
std::string entry_of(const std::string& path);

/// Those in which these paths' files lie, as far as that can be told. For tidying up.
std::set<std::string> directories_of(const std::vector<std::string>& paths);

/// How the paths of all of a job's hidden files in `directory` start.
std::string hidden_prefix(const std::string& job, const std::string& directory);

class Originals {
 public:
  /// `job` is a name that no other job has. The `secret` keeps other users from foreseeing a
  /// record's name, and taking it.
  Originals(std::string job, std::string secret)
      : job_(std::move(job)), secret_(std::move(secret)) {}

  /// Where the file is as the job found it: its original, or else `path` itself.
  std::string as_found(const std::string& path) const;
  /// Whether there was no such file until the job wrote it.
  bool is_made_by_job(const std::string& path) const;
  /// Whether the job has replaced the file, and somebody else has since changed that.
  bool is_displaced(const std::string& path) const;

  /// For a version of the file. It has the same ending.
  std::string new_name(const std::string& path, const std::string& tag = "") const;
  /// Empty if there is no such regular file.
  static std::string find_version(const std::string& path, const std::string& name);

  // A write calls these three in turn. They do nothing if it keeps no version.

  /// Keeps the original, and returns the file that a write which merges is to build on.
  /// That is the file as it is now, unless lost iterations were the last to change it. Throws
  /// `Changed` rather than replace an input that somebody else has changed.
  job::Base prepare(const job::Write& write) const;
  /// Comes just before the rename. Returns the second name that the file is to have.
  std::string announce(const job::Write& write) const;
  static void remove_obsolete(const job::Write& write);

 private:
  struct Record;
  std::string record_path(const std::string& entry) const;
  std::optional<Record> record_of(const std::string& entry) const;
  void add_to_record(const std::string& entry, const std::string& line) const;
  job::Base choose_base(const job::Write& write, const std::optional<Record>& earlier) const;
  Record keep_original(const job::Write& write, std::uint64_t hash) const;

  std::string job_, secret_;
};

/// The originals of files in `directory` that some job has replaced, and which it has not finished
/// with.
std::vector<std::string> originals_left_in(const std::string& directory);

/// Removes every file whose path starts with `prefix`, in the directory that it names, but for the
/// paths that are `spared`.
void remove_prefixed(const std::string& prefix, const std::set<std::string>& spared = {});
/// Makes sure that a power cut brings none of them back. The directory need not exist.
void sync_removals(const std::string& directory);

}  // namespace tessel::files
