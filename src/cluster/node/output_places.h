#pragma once

#include <set>
#include <string>

#include "base/job/job.h"
#include "cluster/node/shared_list.h"

namespace tessel::node {

/// The list `places` in a job's directory, or in a machine's copy of it. It lists the directories
/// in which the job may have left hidden files.
class OutputPlaces {
 public:
  explicit OutputPlaces(JobFolder folder, SharedList::Writer writer = SharedList::Writer::keeper)
      : list_(std::move(folder), "places", writer) {}

  /// It is only for tidying up, so this does nothing if the list cannot be written.
  void add(const std::string& directory);
  /// With those that are known before the job runs.
  std::set<std::string> all(const job::Job& job) const;
  bool exists() const { return list_.exists(); }
  void clear() const { list_.clear(); }

 private:
  SharedList list_;
  std::optional<std::set<std::string>> listed_;  // As far as this process knows.
};

}  // namespace tessel::node
