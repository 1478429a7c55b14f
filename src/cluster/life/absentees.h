#pragma once

#include <chrono>
#include <map>
#include <set>
#include <string>

namespace tessel::life {

/// Says when to start a lost machine's node again: soon at first, and twice as late after each
/// attempt that has not lasted. It has no clock of its own.
class Absentees {
 public:
  using Time = std::chrono::steady_clock::time_point;

  /// Notes that the job has had this machine, or should have.
  void expect(const std::string& name) { machines_.try_emplace(name); }
  /// Those that are to be started now, of all that are expected and not `present`.
  std::set<std::string> due(const std::set<std::string>& present, Time now);

 private:
  struct Machine {
    int attempts = 0;
    Time last_attempt;
    Time next_attempt = Time::max();  // While it is missing.
  };
  std::map<std::string, Machine> machines_;
};

}  // namespace tessel::life
