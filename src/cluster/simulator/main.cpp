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
  std::int64_t violations = 0, finished = 0, failures = 0, resumptions = 0, pauses = 0,
               stragglers = 0;
  double simulated_s = 0;
  for (std::uint64_t seed = first; seed < first + many; ++seed) {
    auto verdict = tessel::simulator::run_schedule(seed, count == 2 ? &std::cout : nullptr);
    if (!verdict.violation.empty()) {
      std::cout << "seed " << seed << ": " << verdict.violation << std::endl;
      ++violations;
    }
    finished += verdict.finished;
    failures += verdict.failures;
    resumptions += verdict.resumptions;
    pauses += verdict.pauses;
    stragglers += verdict.stragglers;
    simulated_s += verdict.simulated_s;
  }
  std::cout << fmt::format(
      "{} schedules, {:.0f} simulated hours: {} finished, {} failures, {} resumptions, {} pauses, "
      "{} stragglers, {} violations\n",
      many, simulated_s / 3600, finished, failures, resumptions, pauses, stragglers, violations);
  return violations > 0;
}
