#include "cluster/protocol/suspects.h"

#include <vector>

namespace tessel::protocol {

std::map<int, int> suspects(const Waits& waits) {
  std::map<int, int> weights;  // 1, and 1 more for each seat that waits for it.
  for (const auto& [seat, awaited] : waits) {
    weights.try_emplace(seat, 1);
    for (int other : awaited) ++weights.try_emplace(other, 1).first->second;
  }

  std::map<int, int> left = weights;
  std::vector<int> cleared;
  for (auto [seat, weight] : left) {
    if (weight == 1) cleared.push_back(seat);
  }
  for (std::size_t i = 0; i < cleared.size(); ++i) {
    if (!waits.contains(cleared[i])) continue;
    for (int other : waits.at(cleared[i])) {
      if (--left[other] == 1) cleared.push_back(other);
    }
  }
  // Not every wait names a rank, so a ring may not show.
  if (cleared.size() == weights.size()) return weights;
  for (int seat : cleared) weights.erase(seat);
  return weights;
}

}  // namespace tessel::protocol
