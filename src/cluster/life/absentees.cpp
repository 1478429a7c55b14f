#include "cluster/life/absentees.h"

#include <algorithm>

namespace tessel::life {

using namespace std::chrono_literals;

std::set<std::string> Absentees::due(const std::set<std::string>& present, Time now) {
  constexpr std::chrono::seconds kFirstDelay = 5s, kLongestDelay = 5min, kLasting = 1min;
  std::set<std::string> names;
  for (const std::string& name : present) expect(name);
  for (auto& [name, machine] : machines_) {
    if (present.contains(name)) {
      machine.next_attempt = Time::max();
      continue;
    }
    if (machine.next_attempt == Time::max()) {
      if (now - machine.last_attempt > kLasting) machine.attempts = 0;
    } else if (now >= machine.next_attempt) {
      names.insert(name);
      ++machine.attempts;
      machine.last_attempt = now;
    } else {
      continue;
    }
    machine.next_attempt =
        now + std::min(kFirstDelay * (1 << std::min(machine.attempts, 8)), kLongestDelay);
  }
  return names;
}

}  // namespace tessel::life
