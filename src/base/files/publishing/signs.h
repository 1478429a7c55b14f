// `.tessel-JOB-sign` says that a directory is the submitter's own, and no copy of it. So workers
// can tell where to put their files while the submitter is away.
#pragma once

#include <string>

namespace tessel::files {

class Signs {
 public:
  explicit Signs(std::string job) : job_(std::move(job)) {}

  /// Does nothing if the directory cannot be written.
  void sign(const std::string& directory) const;
  /// Whether it has the very file that `sign` made.
  bool has_sign(const std::string& directory) const;
  /// Also true if one above it in the same mount has.
  bool is_signed(const std::string& directory) const;
  void unsign(const std::string& directory) const;

 private:
  std::string path_in(const std::string& directory) const;

  std::string job_;
};

}  // namespace tessel::files
