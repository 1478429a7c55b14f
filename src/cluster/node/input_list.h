#pragma once

#include "base/job/job.h"
#include "cluster/node/job_folder.h"

namespace tessel::node {

/// The file `inputs` in a job's directory: a line for each input that the job has read. Rank 0 adds
/// to it, in whatever copy of the directory its machine has, and so does the keeper, which
/// hears of each input ahead of the lines that are printed from it.
class InputList {
 public:
  explicit InputList(JobFolder folder) : folder_(std::move(folder)) {}

  /// Leaves out any line that was torn.
  job::Inputs read() const;
  /// False if the directory cannot be written.
  bool add(const job::Input& input) const;
  void sync() const;
  void clear() const;

 private:
  JobFolder folder_;
};

}  // namespace tessel::node
