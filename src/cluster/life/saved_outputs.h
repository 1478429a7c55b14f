// A job that fails publishes all that it wrote, so that its user can see what went wrong. But it
// goes on from its last save, perhaps with another input or tunable. So it first keeps the files
// that those writes replace. They become leftovers (files/publisher.h) when it is taken up again.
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
  /// Keeps the file for good, if there is one. False if it cannot.
  virtual bool set_aside(const std::string& path) = 0;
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

/// How far a job's outputs had come at its last save.
struct Save {
  std::uint64_t logged_entries = 0;
  job::Place frontier;
  TESSEL_FIELDS(logged_entries, frontier)
};

class SavedOutputs {
 public:
  /// The outputs and the frontier as they are now.
  SavedOutputs(Attic& attic, files::Publisher& publisher, const Frontier& frontier);

  /// Comes before the write is published.
  void keep(const job::Output& write);
  /// Follows that, in a job that publishes each write at once. After a kill the write stands.
  void let_stand(const job::Output& write, Frontier& frontier);
  /// From now on they can be put back. It is called again once all is published.
  void record(bool has_published);
  /// For a job that publishes each write at once. If it has `failed_after` an iteration, a change
  /// must be able to fall there, even if a run that was killed has published a later file.
  void record_end(std::optional<std::int64_t> failed_after);
  /// For when a later save has made them needless.
  void drop() const;

  /// For a job that resumes: puts the publisher's log and the frontier back as they were recorded,
  /// if they were, and returns the paths of the leftovers. A job that
  /// `has_change` cannot go on adding to an HDF5 file that it cannot take back, and is refused.
  static std::vector<std::string> go_back(Attic& attic, files::Destinations& destinations,
                                          files::PublishingLog& log, Frontier& frontier,
                                          bool has_change);
  /// For `files::PublishingLog`.
  static files::Leftovers leftovers(Attic& attic, const files::PublishingLog& log);
  static bool take_back(Attic& attic, const std::string& path, const files::Leftover& leftover,
                        bool sets_aside);

  struct Record {
    files::Leftovers files;
    std::optional<Save> save;  // Until the job has gone back to it.
    TESSEL_FIELDS(files, save)
  };

 private:
  Attic* attic_;
  files::Publisher* publisher_;
  Save save_;
  files::Leftovers files_;
  std::set<std::string> own_names_;     // In the attic. The others are those of earlier leftovers.
  std::map<std::string, int> touches_;  // By path, when each was kept.
};

/// For a job with checkpoints that has failed. Publishes all that the publisher has
/// heard of, so that what follows the iteration `saved` can be put back.
void publish_after_failure(files::Publisher& publisher, std::int64_t saved, Attic& attic,
                           const Frontier& frontier, bool has_tunables);

}  // namespace tessel::life
