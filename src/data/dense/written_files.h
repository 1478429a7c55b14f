#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/fields.h"
#include "base/files/originals.h"
#include "base/files/writer.h"
#include "base/job/host.h"

namespace tessel::dense {

/// The files that a job has written. Only rank 0's is in use, and nothing here is collective.
///
/// After a recovery a job must find each file as it was at the checkpoint, though the lost
/// iterations may have replaced it. If the job had not yet written it, that is its original
/// (files/originals.h). Otherwise it is a **version**: a hidden hard link that is made with each
/// write, and goes once no recovery can need it. Both are kept for the files that the job may read,
/// and for HDF5 files, since a write to one keeps its other datasets.
class WrittenFiles {
 public:
  struct Version {
    std::string path;  // Empty if none is kept.
    std::int64_t iteration = 0;
    std::uint64_t stamp = 0;
    TESSEL_FIELDS(path, iteration, stamp)
  };
  /// What a snapshot holds. Files are known by their `files::entry_of`.
  struct State {
    std::string directory;
    std::vector<std::string> paths;  // In the order in which they were first written.
    std::map<std::string, Version> versions;
    std::multimap<std::int64_t, std::string> superseded;  // Versions, by when that happened.
    std::set<std::string> read;                           // As inputs.
    std::map<std::string, std::string> linked;            // Read through a link in this HDF5 file.
    TESSEL_FIELDS(directory, paths, versions, superseded, read, linked)
  };

  WrittenFiles(const job::Job& job, job::Host& host)
      : job_(job), host_(host), originals_(job.name) {}

  /// From now on, no worker of an earlier epoch that wakes up can publish a file.
  void fence_off_earlier_workers();

  const State& snapshot(std::int64_t iteration);
  /// Refuses the job if its versions are not as it left them.
  void restore(State state, std::int64_t iteration);

  /// If the job has written that file, where to read what it wrote.
  std::optional<files::Location> find(files::Location location) const;
  /// Whether the file is there only because lost iterations wrote it.
  bool is_from_lost_iterations(const std::string& path) const;
  void note_input(const files::Location& location);
  /// Of a dataset that is read, and lies in `file` on this machine. `note_input` includes this.
  void note_links(files::Location location, const std::string& file);
  bool was_input(const std::string& path) const {
    return state_.read.contains(files::entry_of(path));
  }

  /// These go round each write. `may_be_read` says whether any step might read that path.
  files::DraftOptions begin_write(const std::string& path, bool may_be_read,
                                  std::int64_t iteration);
  void end_write(const std::string& path);

  const std::vector<std::string>& paths() const { return state_.paths; }
  /// How the paths of the hidden files start.
  std::vector<std::string> hidden_prefixes() const;

 private:
  void expect_to_be_wanted();
  std::string earlier_contents(const std::string& path, const Version* previous);
  [[noreturn]] void refuse(const std::string& why);

  const job::Job& job_;
  job::Host& host_;
  files::Originals originals_;
  State state_;
  std::set<std::string> links_followed_;  // By dataset.
  std::int64_t last_snapshot_ = 0;
  std::string unsaved_version_;  // Superseded by the write in progress, and in no snapshot.
  std::string fence_;  // An empty file, which the next epoch removes, and so does the job's end.
  bool has_asked_ = false;  // Whether it is wanted. From then on the fence tells, if there is one.
};

}  // namespace tessel::dense
