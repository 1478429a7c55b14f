#include "comm/transport/placement.h"

#include <cstdint>

namespace tessel::transport {

Placement::Placement(const std::vector<int>& workers_on) {
  for (const int count : workers_on) first_ranks_.push_back(Rank(workers() + count));
}

Placement Placement::even(int workers, int machines) {
  const auto before = [&](std::int64_t machine) {
    return static_cast<int>((machine * workers + machines - 1) / machines);
  };
  std::vector<int> workers_on;
  for (int machine = 0; machine < machines; ++machine)
    workers_on.push_back(before(machine + 1) - before(machine));
  return Placement(workers_on);
}

}  // namespace tessel::transport
