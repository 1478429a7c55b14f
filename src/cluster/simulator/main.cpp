// tessel-simulator SEED            replays one schedule, and prints all that happens
// tessel-simulator FIRST COUNT     runs many, and prints those that break a promise
#include <fmt/format.h>

#include <iostream>

#include "cluster/simulator/schedule.h"

int main(int count, char** words) {
  if (count != 2 && count != 3) {
    fmt::print(stderr, "usage: {0} SEED, or {0} FIRST COUNT\n", words[0]);
    return 2;
  }
  const std::uint64_t first = std::stoull(words[1]), many = count == 3 ? std::stoull(words[2]) : 1;
  tessel::simulator::Totals totals;
  std::uint64_t violations = 0;
  for (std::uint64_t seed = first; seed < first + many; ++seed) {
    const auto violation = run_schedule(seed, totals, count == 2 ? &std::cout : nullptr);
    if (violation) std::cout << "seed " << seed << ": " << *violation << std::endl;
    violations += violation.has_value();
  }
  std::cout << fmt::format(
      "{} schedules, {:.0f} simulated hours: {} finished, {} failures, {} resumptions, {} pauses, "
      "{} stragglers, {} violations\n",
      many, totals.simulated_s / 3600, many - violations, totals.failures, totals.resumptions,
      totals.pauses, totals.stragglers, violations);
  return violations > 0;
}
