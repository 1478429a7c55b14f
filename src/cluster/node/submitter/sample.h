// What the submitter saw of the job's inputs when it handed the job in. While it is away, that may
// prove that it has no other copy of an input, and spare the job from waiting for it.
#pragma once

#include "base/files/fingerprint.h"
#include "base/job/job.h"

namespace tessel::node {

class InputSample {
 public:
  /// On the submitter. It looks at the bound files and the program's libraries, and at a few in the
  /// input directory.
  static InputSample of(const job::Job& job);

  bool has(const std::string& path) const { return bound_.contains(path); }
  /// On any machine: the submitter had the very same file at that path, or can have had none.
  bool rules_out_other_copy(const std::string& path) const;

  TESSEL_FIELDS(directory_, has_directory_, bound_, inside_)

 private:
  using Stamps = std::map<std::string, files::Stamp>;  // By path.

  /// Reached from the input directory through no link, and on its file system.
  bool lies_inside(const std::string& path) const;

  std::string directory_;
  bool has_directory_ = true;
  /// A machine that sees any one of the files `inside_` sees the same directory.
  Stamps bound_, inside_;
};

}  // namespace tessel::node
