#pragma once

#include <filesystem>

#include "base/job/job.h"

namespace tessel::node {

/// The file `inputs` in a job's directory: a line for each input that the job has read. Rank 0 adds
/// to it, in whatever copy of the directory its machine has, and the keeper completes it at the
/// end.
class InputList {
 public:
  explicit InputList(const std::filesystem::path& job_directory)
      : path_(job_directory / "inputs") {}

  /// Leaves out any line that was torn.
  job::Inputs read() const;
  /// Does nothing if the directory cannot be written: checkpoints list the inputs too.
  void add(const job::Input& input) const;
  void sync() const;
  void clear() const;

 private:
  std::filesystem::path path_;
};

}  // namespace tessel::node
