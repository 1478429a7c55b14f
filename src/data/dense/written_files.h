#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/fields.h"
#include "base/files/writer.h"

namespace tessel::dense {

/// The files that a job has written. It is the same on every worker, and part of a snapshot.
///
/// A job that reads a file of its own must, after a recovery, find it as it was at the checkpoint,
/// though the lost iterations may have overwritten it. So each **version** of such a file also gets
/// a hidden name, a hard link, by which it is read. That name goes once no recovery can need it.
class WrittenFiles {
 public:
  /// In the order in which they were first written.
  const std::vector<std::string>& paths() const { return paths_; }

  /// If the job has written that file, where to read what it wrote.
  std::optional<files::Location> find(files::Location location) const;

  static bool is_version(const std::string& path);

  /// Notes a write that is about to be made, and says how its version is to be kept, if it is.
  files::DraftOptions add(const std::string& path, bool keep, std::int64_t iteration);

  /// Forgets the versions that were overwritten before `iteration`. One worker removes them.
  void forget_overwritten(std::int64_t iteration, bool remove);
  std::vector<std::string> current_versions() const;
  std::vector<std::string> all_versions() const;

  TESSEL_FIELDS(paths_, versions_, overwritten_, writes_)

 private:
  std::vector<std::string> paths_;
  std::map<std::string, std::string> versions_;           // By normal path. Empty if none is kept.
  std::multimap<std::int64_t, std::string> overwritten_;  // By iteration.
  std::int64_t writes_ = 0;
};

}  // namespace tessel::dense
