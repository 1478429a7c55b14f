#pragma once

#include <set>
#include <string>

#include "base/job/job.h"
#include "cluster/node/job_folder.h"

namespace tessel::node {

/// The file `places` in a job's directory, or in a machine's copy of it. It lists the directories
/// in which the job may have left hidden files.
class OutputPlaces {
 public:
  explicit OutputPlaces(JobFolder folder) : folder_(std::move(folder)) {}

  /// It is only for tidying up, so this does nothing if the list cannot be written.
  void add(const std::string& directory);
  /// With those that are known before the job runs.
  std::set<std::string> all(const job::Job& job) const;

 private:
  JobFolder folder_;
  std::optional<std::set<std::string>> listed_;  // As far as this process knows.
};

}  // namespace tessel::node
