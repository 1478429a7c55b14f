#include "comm/transport/placement.h"

#include <cstdint>
#include <unordered_map>

namespace tessel::transport {

Placement::Placement(const std::vector<int>& machine_of_rank) {
  std::unordered_map<int, int> numbers;
  for (const int name : machine_of_rank) {
    const auto [entry, is_new] = numbers.try_emplace(name, machines());
    if (is_new) ranks_.emplace_back();
    std::vector<int>& ranks = ranks_[entry->second];
    seat_.push_back(static_cast<int>(ranks.size()));
    ranks.push_back(workers());
    machine_.push_back(entry->second);
  }
}

Placement Placement::even(int workers, int machines) {
  std::vector<int> machine_of_rank(workers);
  for (Rank rank = 0; rank < workers; ++rank)
    machine_of_rank[rank] = static_cast<int>(std::int64_t{rank} * machines / workers);
  return Placement(machine_of_rank);
}

}  // namespace tessel::transport
