// The file `job.frontier`: how far a job with tunables has shown its history to its user. It is
// raised before a line or a file appears, so that after a kill a change falls beyond those.
#pragma once

#include "base/job/tuning.h"
#include "cluster/node/job_folder.h"

namespace tessel::launch {

class Frontier {
 public:
  static constexpr char kName[] = "job.frontier";

  /// One that is missing or torn is the job's start. The log's synced length is then the bound.
  explicit Frontier(node::JobFolder folder);

  const job::Place& place() const { return place_; }
  void raise(const job::Place& place, Durability durability);
  /// For when all that lay beyond has been taken back.
  void lower(const job::Place& place);

 private:
  void write(const job::Place& place, Durability durability);

  node::JobFolder folder_;
  job::Place place_;
  FileDescriptor file_;
};

}  // namespace tessel::launch
