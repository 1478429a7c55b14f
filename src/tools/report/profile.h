// A job's costs by source line.
#pragma once

#include <string>
#include <vector>

#include "base/job/summary.h"

namespace tessel::report {

/// Adds up the steps that do the work of the same lines. Statements that were fused share a row,
/// because their times cannot be told apart. A row has the kind and calls of its costliest work.
/// Rows are in source order.
std::vector<job::StepProfile> by_source_line(const job::Summary& summary);

/// Such as "4,7-9".
std::string line_ranges(const std::vector<int>& lines);

/// What `--profile` prints. If `width` leaves no room for the source beside its costs, it goes
/// below.
std::string profile_table(const job::Summary& summary, int width);

}  // namespace tessel::report
