#pragma once

#include <cstdint>
#include <vector>

#include "comm/collectives/team.h"
#include "data/reductions/operation.h"

namespace tessel::reductions {

/// A scan's elements, in the order in which it takes them: line after line, each scanned by itself.
struct ScanLines {
  std::int64_t elements = 0, length = 0;
};

/// Some runs of a scan's elements, none of which crosses from one line to the next.
struct Runs {
  std::vector<std::int64_t> starts;
  std::vector<char> states;
};

/// Replaces the state of each run by that of all earlier elements of its line. `runs` has an entry
/// for each of this worker's tiles, and the runs of all workers must hold each element once.
///
/// If `in_order`, going through the tiles and their runs in turn is the order of the scan.
/// Otherwise the states are first dealt out to the tiles so that it is.
void find_carries(collectives::Team& team, const Operation& operation, ScanLines lines,
                  bool in_order, std::vector<Runs>& runs);

}  // namespace tessel::reductions
