#pragma once

#include <set>
#include <string>

#include "base/job/job.h"
#include "base/job/tenure.h"
#include "cluster/node/job_folder.h"

namespace tessel::node {

/// Two files in a job's directory, or in a machine's copy of it:
///
///   places   the directories in which the job may have left hidden files
///   writer   the latest tenure that the submitter knows to have written outputs
class OutputPlaces {
 public:
  explicit OutputPlaces(JobFolder folder) : folder_(std::move(folder)) {}

  /// It is only for tidying up, so this does nothing if the list cannot be written.
  void add(const std::string& directory) const;
  /// With those that are known before the job runs.
  std::set<std::string> all(const job::Job& job) const;

  job::Tenure latest_writer() const;
  /// Synced. Throws a WorldError if it cannot be.
  void set_latest_writer(const job::Tenure& tenure) const;

 private:
  JobFolder folder_;
};

}  // namespace tessel::node
