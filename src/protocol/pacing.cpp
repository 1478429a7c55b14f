#include "protocol/pacing.h"

#include <algorithm>
#include <cmath>

namespace tessel::protocol {

bool Gate::holds(std::int64_t iteration) const {
  return iteration >= saved + max_unsaved_iterations;
}

// A save that lasts L iterations and starts after an interval I overlaps 50 - I of them, so an
// iteration costs 1 + max(0, L - (50 - I)) / I. That is least at I = 50 - L while L < 50, and at
// I = 50 beyond. Saving twice as often also doubles the copying, so the switch comes a bit sooner.
std::int64_t choose_interval(const Pace& pace) {
  constexpr double margin = 1.2, longest_worth_hiding = 0.8 * max_unsaved_iterations;
  double lasts = pace.save_s / pace.iteration_s;
  if (!(lasts > 0 && lasts < longest_worth_hiding)) return max_unsaved_iterations;
  auto overlap = static_cast<std::int64_t>(std::ceil(margin * lasts));
  return std::max(shortest_interval, max_unsaved_iterations - overlap);
}

}  // namespace tessel::protocol
