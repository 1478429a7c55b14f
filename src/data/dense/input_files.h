#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/files/location.h"
#include "base/files/originals.h"
#include "base/files/writers_watch.h"
#include "base/job/host.h"
#include "comm/collectives/team.h"

namespace tessel::dense {

/// Makes sure that every input is the same on every machine, and stays so for the job's whole life.
/// Every call is collective, and fails alike on all workers.
///
/// An input is hashed when it is first read, at each start of the workers, and when it is read
/// again. The workers share that work if they see one file. If their machines have copies, each
/// machine hashes the whole of its own.
class InputFiles {
 public:
  /// Paths on this machine, by names that are the same on all.
  using Libraries = std::map<std::string, std::string>;

  InputFiles(collectives::Team& team, const job::Job& job, job::Host& host)
      : team_(team), host_(host), guests_(job.guests), originals_(job.name, job.secret) {}

  /// Comes first. Throws `files::Changed` if anything has changed that the job is known to have
  /// read: before the checkpoint that lists `saved`, or after it.
  void start(job::Inputs saved, Libraries libraries);

  /// To be called before each reading, which takes about `bytes`. `called` is as in job::Input.
  /// Returns where the input's original is on this machine.
  files::Location open(const files::Location& location, const std::string& called = "",
                       double bytes = 0);
  /// A job that is never saved needs no hashes itself, but a command that attaches to it does. This
  /// reports one for the input that was opened last, unless that has been done.
  void report();
  /// For rank 0 of such a job, before each write, lest that command blame it on somebody else.
  void report_write(const std::string& path);
  /// To be called after each reading. Throws a WorldError if the file was changed in between.
  void close();

  const job::Inputs& all() const { return inputs_; }

 private:
  struct Stamps;
  /// An input's last check.
  struct Check {
    std::uint64_t stamps = 0;
    double bytes_read_since = 0;
  };

  std::string path_here(const job::Input& input) const;
  Stamps stamps_of(const std::function<std::string()>& path);
  bool is_linked(const files::Location& location);
  void check(const job::Input& input, double bytes);
  void compare(const job::Input& input, const std::string& path, const Stamps& stamps);
  std::uint64_t hash_as_one(const job::Input& input, const std::string& path);
  std::uint64_t hash_each_copy(const job::Input& input, const std::string& path);

  collectives::Team& team_;
  job::Host& host_;
  job::Guests guests_;
  files::Originals originals_;
  files::WritersWatch writers_;
  Libraries libraries_;
  job::Inputs inputs_;
  std::map<std::string, Check> checks_;  // By name.
  std::map<std::string, bool> linked_;
  std::set<std::string> opened_;  // The paths that rank 0 has found to lead where they should.
  std::multimap<std::string, std::string> reported_;  // Inputs' paths, by the files that hold them.
  std::set<std::string> names_reported_;              // As in job::Input::called.
  std::optional<job::Input> open_;
  std::string open_path_;
};

}  // namespace tessel::dense
