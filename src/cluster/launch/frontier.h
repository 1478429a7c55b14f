#pragma once

#include "cluster/life/frontier.h"
#include "cluster/node/job_folder.h"

namespace tessel::launch {

/// The file `job.frontier`. One that is missing or damaged stands for the job's start, and the
/// log's synced length is then the bound.
class Frontier final : public life::Frontier {
 public:
  static constexpr char kName[] = "job.frontier";

  explicit Frontier(node::JobFolder folder) : folder_(std::move(folder)) {}

  job::Place place() const override;

 private:
  void write(const job::Place& place, Durability durability) override;

  node::JobFolder folder_;
  FileDescriptor file_;
};

}  // namespace tessel::launch
