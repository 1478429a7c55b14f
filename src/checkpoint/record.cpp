#include "checkpoint/record.h"

#include <algorithm>

namespace tessel::checkpoint {

std::optional<int> first_gap(std::vector<TileRun> runs, int tiles) {
  std::ranges::sort(runs);
  int covered = 0;
  for (const TileRun& run : runs) {
    if (run.begin > covered) break;
    covered = std::max(covered, run.end);
  }
  return covered < tiles ? std::optional(covered) : std::nullopt;
}

void Record::settle() {
  auto& councils = membership.councils;
  if (!councils.empty()) councils.erase(councils.begin(), councils.end() - 1);
  settled = true;
}

void Record::advance(const CheckpointId& committed) {
  if (committed.epoch != epoch) return;
  checkpoint = std::max(checkpoint, committed);
  settle();
}

}  // namespace tessel::checkpoint
