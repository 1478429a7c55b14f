#include "cluster/node/blockage.h"

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <sstream>
#include <utility>
#include <vector>

#include "base/file.h"

namespace tessel::node {
namespace {

long long running_time_ns(const std::filesystem::path& thread) {
  return std::atoll(read_or_nothing(thread / "schedstat").c_str());
}

/// The folders of a process's threads, and of its children's.
void add_family(pid_t pid, std::vector<std::filesystem::path>& threads) {
  for (const std::filesystem::path& thread : paths_in("/proc/" + std::to_string(pid) + "/task")) {
    threads.push_back(thread);
    std::istringstream children(read_or_nothing(thread / "children"));
    for (pid_t child = 0; children >> child;) add_family(child, threads);
  }
}

}  // namespace

bool Blockage::has_idled(const std::vector<int>& chain, Idler& idler) const {
  constexpr long long kWorkNs = 20'000'000;  // Less is only some thread's polling.
  std::vector<std::filesystem::path> threads;
  add_family(chain.front(), threads);
  std::map<std::string, Thread> before = std::exchange(idler.family, {});
  bool is_idle = false;
  long long worked_ns = 0;
  for (const std::filesystem::path& folder : threads) {
    auto known = before.extract(folder);
    const int id = std::stoi(folder.filename());
    if (id != chain.back() && std::ranges::count(chain, id) > 0) continue;
    Thread& thread = idler.family[folder] = known ? std::move(known.mapped()) : Thread();
    const long long ran_ns = running_time_ns(folder);
    long long since_ns = ran_ns - std::exchange(thread.ran_ns, ran_ns);
    if (known && since_ns > 0 && spins_ == Spins::count_as_sleep && thread.spin.may_spin(folder))
      since_ns = 0;
    worked_ns += std::abs(since_ns);
    // A kernel that keeps no such times gives 0.
    if (id == chain.back()) is_idle = ran_ns > 0 && since_ns == 0;
  }
  for (const auto& [folder, ended] : before) worked_ns += ended.ran_ns;
  return is_idle && worked_ns < kWorkNs;
}

int Blockage::look_for_idlers(std::span<const int> pids,
                              const std::map<int, std::vector<int>>& working_threads) {
  std::map<int, Idler> idlers;
  int most = 0;
  for (const int pid : pids) {
    Idler& idler = idlers[pid] = std::move(idlers_[pid]);
    std::vector chain{pid};
    if (working_threads.contains(pid))
      std::ranges::copy(working_threads.at(pid), std::back_inserter(chain));
    idler.looks = has_idled(chain, idler) ? idler.looks + 1 : 0;
    most = std::max(most, idler.looks);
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
