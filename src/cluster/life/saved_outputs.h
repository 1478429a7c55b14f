// A job that fails publishes all that it wrote, so that its user can see what went wrong. But a
// change to a tunable then takes it back to its last save. So it first keeps the files that those
// writes replace.
#pragma once

#include <map>

#include "base/files/publisher.h"
#include "cluster/life/frontier.h"

namespace tessel::life {

/// Where those files are kept, each under a name of its own, with one record of them.
class Attic {
 public:
  virtual ~Attic() = default;

  /// Returns its name, which is empty if there is no such file.
  virtual std::string keep(const std::string& path) = 0;
  virtual void drop(const std::string& name) = 0;
  /// In one step, and synced. With an empty name it removes the file.
  virtual void restore(const std::string& name, const std::string& path) = 0;
  /// These two are 0 if there is no such file.
  virtual std::uint64_t hash_at(const std::string& path) = 0;
  virtual std::uint64_t hash_of(const std::string& name) = 0;

  virtual std::optional<std::string> read_record() = 0;
  /// It is synced, with all that is kept.
  virtual void write_record(const std::string& bytes) = 0;
  /// The record goes first.
  virtual void clear() = 0;
};

class SavedOutputs {
 public:
  /// The outputs and the frontier as they are now.
  SavedOutputs(Attic& attic, files::Publisher& publisher, const Frontier& frontier);

  /// Comes before the write is published.
  void keep(const job::Output& write);
  /// In place of that, for a job that publishes each write at once. After a kill the write stands.
  void prepare_for(const job::Output& write, Frontier& frontier);
  /// From now on they can be put back. It is called again once all is published.
  void record(bool has_published);
  /// For a job that publishes each write at once. If it has `failed_after` an iteration, a change
  /// must be able to fall there, even if a run that was killed has published a later file.
  void record_end(std::optional<std::int64_t> failed_after);
  /// For when a later save has made them needless.
  void drop() const;

  /// For a job that resumes: puts the outputs, the publisher's log and the frontier back as they
  /// were recorded, if they were, and returns the paths. A file that its user has changed since
  /// stays theirs. But a job that `has_change` cannot go on adding to such an HDF5 file, and is
  /// refused.
  static std::vector<std::string> put_back(Attic& attic, files::PublishingLog& log,
                                           Frontier& frontier, bool has_change);

  struct File {
    std::string old_name;               // Empty if there was none.
    std::optional<std::uint64_t> hash;  // Of what the job left, once that is known.
    bool has_datasets = false;
    bool is_shared = false;  // Others have added datasets since the old one.
    TESSEL_FIELDS(old_name, hash, has_datasets, is_shared)
  };

  struct Record {
    std::map<std::string, File> files;  // By path.
    std::uint64_t logged_entries = 0;
    job::Place frontier;
    TESSEL_FIELDS(files, logged_entries, frontier)
  };

 private:
  Attic* attic_;
  files::Publisher* publisher_;
  Record record_;
  std::map<std::string, int> touches_;  // By path, when each was kept.
};

/// For a job with checkpoints and tunables that has failed. Publishes all that the publisher has
/// heard of, so that what follows the iteration `saved` can be put back.
void publish_after_failure(files::Publisher& publisher, std::int64_t saved, Attic& attic,
                           const Frontier& frontier);

}  // namespace tessel::life
