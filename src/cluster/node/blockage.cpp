#include "cluster/node/blockage.h"

#include <algorithm>
#include <cstdio>
#include <sstream>

#include "base/file.h"

namespace tessel::node {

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
