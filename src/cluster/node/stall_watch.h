#pragma once

#include <optional>
#include <vector>

#include "cluster/node/blockage.h"
#include "cluster/node/workers/board.h"
#include "cluster/protocol/reports.h"

namespace tessel::node {

/// Finds the workers that have been in one step for some seconds, and those that sleep there.
class StallWatch {
 public:
  /// To be called each second, with the same workers in the order of their ranks. `plan` gives the
  /// job's, encoded, and is called only once, when the first is stalled. Without their `pids`, no
  /// sleep is seen.
  std::vector<protocol::Stall> look(int first_rank, std::span<const Board::Vitals> workers,
                                    std::span<const int> pids,
                                    const std::function<std::string()>& plan);

 private:
  struct Seen {
    std::int64_t moment = 0;
    int seconds = 0;
  };
  std::vector<Seen> seen_;
  std::vector<std::string> lines_;  // By step.
  std::vector<bool> uses_files_;    // Likewise.
  Blockage blockage_{Blockage::Spins::count_as_work};
};

}  // namespace tessel::node
