#pragma once

#include <map>
#include <optional>
#include <set>

#include "cluster/protocol/messages.h"

namespace tessel::protocol {

/// Merges the reports that meet at one place in an epoch's tree.
class ReportMerger {
 public:
  explicit ReportMerger(int reporters = 0) : reporters_(reporters) {}

  /// The merged report, once every reporter has sent one for its stage and point.
  std::optional<Report> add(int seat, Report report);

 private:
  struct Partial {
    std::set<int> seats;
    Report merged;
  };
  int reporters_;
  std::map<std::tuple<Milestone, job::Point, RecordVersion>, Partial> partials_;
};

}  // namespace tessel::protocol
