// tessel-simulator SEED            replays one schedule, and prints all that happens
// tessel-simulator FIRST COUNT     runs many, and prints those that break a promise
// tessel-simulator lives ...       the same with lives.h in place of schedule.h
// tessel-simulator histories ...   the same with histories/histories.h
// tessel-simulator interim ...     the same schedules, with saves between iterations too
// tessel-simulator uneven ...      the same schedules, with disks that need stand-ins
#include <fmt/format.h>

#include <iostream>
#include <map>

#include "simulator/histories/histories.h"
#include "simulator/lives.h"
#include "simulator/schedule.h"

int main(int count, char** words) {
  const std::string_view kind = count > 1 ? words[1] : "";
  const bool plays_commands = kind == "lives" || kind == "histories";
  using tessel::simulator::Saves;
  const std::map<std::string_view, Saves> ways{{"interim", Saves::also_between},
                                               {"uneven", Saves::uneven}};
  const bool has_kind = plays_commands || ways.contains(kind);
  count -= has_kind;
  if (count != 2 && count != 3) {
    fmt::print(stderr, "usage: {} [lives | histories | interim | uneven] SEED [COUNT]\n", words[0]);
    return 2;
  }
  words += has_kind;
  const auto play = kind == "lives" ? tessel::simulator::run_life : tessel::simulator::run_history;
  const Saves saves = ways.contains(kind) ? ways.at(kind) : Saves::at_iterations;
  const std::uint64_t first = std::stoull(words[1]), many = count == 3 ? std::stoull(words[2]) : 1;
  tessel::simulator::Totals totals;
  std::uint64_t violations = 0;
  for (std::uint64_t seed = first; seed < first + many; ++seed) {
    std::ostream* trace = count == 2 ? &std::cout : nullptr;
    const auto violation =
        plays_commands ? play(seed, trace) : run_schedule(seed, totals, trace, saves);
    if (violation) std::cout << "seed " << seed << ": " << *violation << std::endl;
    violations += violation.has_value();
  }
  if (plays_commands) {
    std::cout << fmt::format("{} {}, {} violations\n", many, kind, violations);
    return violations > 0;
  }
  std::cout << fmt::format(
      "{} schedules, {:.0f} simulated hours: {} finished, {} failures, {} resumptions, {} pauses, "
      "{} stragglers, {} violations\n",
      many, totals.simulated_s / 3600, many - violations, totals.failures, totals.resumptions,
      totals.pauses, totals.stragglers, violations);
  return violations > 0;
}
