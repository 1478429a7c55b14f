#include "cluster/node/blockage.h"

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <sstream>

#include "base/file.h"

namespace tessel::node {
namespace {

long long running_time_ns(const std::filesystem::path& thread) {
  return std::atoll(read_or_nothing(thread / "schedstat").c_str());
}

long long family_running_time_ns(pid_t pid) {
  long long sum = 0;
  for (const std::filesystem::path& thread : paths_in("/proc/" + std::to_string(pid) + "/task")) {
    sum += running_time_ns(thread);
    std::istringstream children(read_or_nothing(thread / "children"));
    for (pid_t child = 0; children >> child;) sum += family_running_time_ns(child);
  }
  return sum;
}

}  // namespace

int Blockage::look_for_idlers(std::span<const int> pids) {
  constexpr long long kWorkNs = 20'000'000;  // Less is only some thread's polling.
  std::map<int, Idler> idlers;
  int most = 0;
  for (const int pid : pids) {
    Idler& now = idlers[pid] = {running_time_ns("/proc/" + std::to_string(pid)),
                                family_running_time_ns(pid)};
    const auto before = idlers_.find(pid);
    // A kernel that keeps no such times gives 0.
    if (before != idlers_.end() && now.ran_ns > 0 && now.ran_ns == before->second.ran_ns &&
        std::abs(now.helpers_ran_ns - before->second.helpers_ran_ns) < kWorkNs)
      now.looks = before->second.looks + 1;
    most = std::max(most, now.looks);
  }
  idlers_ = std::move(idlers);
  return most;
}

int Blockage::look(std::span<const int> pids) {
  std::map<std::string, Sleeper> sleepers;
  for (const int pid : pids) add_sleepers(pid, sleepers);
  sleepers_ = std::move(sleepers);
  int most = 0;
  for (const auto& [thread, sleeper] : sleepers_) most = std::max(most, sleeper.looks);
  return most;
}

void Blockage::add_sleepers(pid_t pid, std::map<std::string, Sleeper>& sleepers) const {
  for (const std::filesystem::path& thread : paths_in("/proc/" + std::to_string(pid) + "/task")) {
    // The HDF5 library runs in a child.
    std::istringstream children(read_or_nothing(thread / "children"));
    for (pid_t child = 0; children >> child;) add_sleepers(child, sleepers);

    const std::string status = read_or_nothing(thread / "stat");
    const std::size_t end_of_name = status.rfind(')');
    long user = 0, system = 0;
    if (end_of_name == status.npos ||
        std::sscanf(&status[end_of_name], ") D %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %ld %ld",
                    &user, &system) != 2)
      continue;
    const auto before = sleepers_.find(thread);
    const bool is_still =
        before != sleepers_.end() && before->second.processor_ticks == user + system;
    sleepers[thread] = {user + system, is_still ? before->second.looks + 1 : 1};
  }
}

}  // namespace tessel::node
