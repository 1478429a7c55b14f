#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/fields.h"
#include "base/files/originals.h"
#include "base/files/temporary.h"
#include "base/files/writer.h"
#include "base/job/host.h"

namespace tessel::dense {

/// The files that a job has written. Only rank 0's is in use, and nothing here is collective.
///
/// After a recovery a job must find each file as it was at the checkpoint, though the lost
/// iterations may have replaced it. If the job had not yet written it, that is its original, and
/// otherwise a version, which goes once no recovery can need it (files/originals.h). Both are kept
/// for the files that the job may read, and for HDF5 files, since a write keeps the other datasets.
///
/// All of that lies in the submitter's directories. Where this machine does not share one, a file
/// is made in a private folder, delivered, and removed.
class WrittenFiles {
 public:
  struct File {
    std::string path;
    job::Version version;
    std::int64_t iteration = 0;  // Of the last write.
    std::int64_t writes = 0;
    bool may_be_read = false;
    std::map<std::string, job::Output> contents;  // By dataset, if the job `hashes`.
    TESSEL_FIELDS(path, version, iteration, writes, may_be_read, contents)
  };
  /// What a snapshot holds. Paths are as the program spelt them, since links may lead elsewhere on
  /// another machine or day.
  struct State {
    std::vector<File> files;  // In the order in which they were first written.
    std::multimap<std::int64_t, job::OldVersion> superseded;  // By when that happened.
    std::set<std::string> read;                               // As inputs.
    std::map<std::string, std::string> linked;  // Read through a link in this HDF5 file.
    TESSEL_FIELDS(files, superseded, read, linked)
  };

  WrittenFiles(const job::Job& job, job::Host& host)
      : job_(job), host_(host), originals_(job.name, job.secret) {}

  const State& snapshot(std::int64_t iteration);
  /// Throws `files::Changed` if its versions are not as it left them.
  void restore(State state, std::int64_t iteration);

  bool has_written(const std::string& path) const {
    return !numbers_.empty() && numbers_.contains(files::entry_of(path));
  }
  /// Where to read what the job wrote to that file, until `end_read`.
  std::string begin_read(const files::Location& location);
  void end_read() { folder_.reset(); }

  /// Whether the file is there only because lost iterations wrote it.
  bool is_from_lost_iterations(const std::string& path) const;
  void note_input(const files::Location& location);
  /// Of a dataset that is read, and lies in `file` on this machine. `note_input` includes this.
  void note_links(files::Location location, const std::string& file);
  bool was_input(const std::string& path) const { return read_.contains(files::entry_of(path)); }

  /// These go round each write. `may_be_read` says whether any step might read that path.
  files::DraftOptions begin_write(const std::string& path, std::uint64_t outline, bool may_be_read,
                                  const job::Inputs& inputs, std::int64_t iteration);
  /// Of the write that has begun. Nothing if the directory is not the submitter's.
  const std::optional<std::string>& fence() const { return fence_; }
  /// `dataset` is empty unless the file is HDF5. False if the write must be made again.
  [[nodiscard]] bool end_write(const std::string& dataset, bool is_in_pieces);

  /// Fills in what concerns the outputs.
  void summarise(job::Summary& summary) const;

 private:
  std::string find_intact(const File& file, const std::vector<std::string>& datasets);
  bool is_intact(const File& file, const std::string& kept,
                 const std::vector<std::string>& datasets);
  std::optional<std::string> claim(const std::string& path);
  bool hashes() const;
  std::string private_path(const std::string& path);
  std::string before_publishing(const std::string& draft);
  void note_contents(File& file, const std::string& dataset, bool is_in_pieces);

  const job::Job& job_;
  job::Host& host_;
  files::Originals originals_;
  State state_;
  std::int64_t last_snapshot_ = 0;
  std::set<std::string> links_followed_;         // By dataset.
  std::map<std::string, std::uint64_t> stamps_;  // Of the versions that were hashed, by path.

  // The state's paths, by their `files::entry_of`.
  std::map<std::string, std::size_t> numbers_;
  std::map<std::string, std::string> read_, linked_;

  // The write or reading in progress.
  job::Write write_;
  bool is_ahead_ = false;  // As in job::Base.
  std::string ahead_;      // The version that such a write left, until it has been made once more.
  std::int64_t iteration_ = 0;
  std::optional<std::string> fence_;
  std::optional<files::PrivateFolder> folder_;
};

}  // namespace tessel::dense
