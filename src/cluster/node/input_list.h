#pragma once

#include "base/job/inputs.h"
#include "cluster/node/shared_list.h"

namespace tessel::node {

/// The list `inputs` in a job's directory: a line for each input that the job has read. Rank 0 adds
/// to it, and so does the keeper, which hears of each input ahead of the lines printed from it.
class InputList {
 public:
  explicit InputList(JobFolder folder, SharedList::Writer writer = SharedList::Writer::keeper)
      : list_(std::move(folder), "inputs", writer) {}

  /// Leaves out any line that was torn.
  job::Inputs read() const;
  /// False if the directory cannot be written.
  bool add(const job::Input& input) const;
  void sync() const { list_.sync(); }
  void clear() const { list_.clear(); }

 private:
  SharedList list_;
};

}  // namespace tessel::node
