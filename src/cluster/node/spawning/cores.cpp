#include "cluster/node/spawning/cores.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/file.h>

#include <algorithm>
#include <cstdlib>
#include <map>
#include <optional>
#include <ranges>

#include "base/errors.h"
#include "base/processor.h"

namespace tessel::node {
namespace {

/// The number at the start of one of the files that describe a hardware thread.
std::optional<int> topology_of(int thread, const char* name) try {
  return std::atoi(
      read_file(fmt::format("/sys/devices/system/cpu/cpu{}/topology/{}", thread, name)).c_str());
} catch (const WorldError&) {
  return std::nullopt;
}

/// The hardware threads that this process may use, by core, with each package's cores together.
/// hwloc took a third of a short command's time to say the same (journal/a-quicker-start.md).
std::vector<std::vector<int>> read_cores() {
  const cpu_set_t allowed = allowed_threads();
  std::map<std::pair<int, int>, std::vector<int>> by_package_and_first_thread;
  for (int thread = 0; thread < CPU_SETSIZE; ++thread)
    if (CPU_ISSET(thread, &allowed))
      by_package_and_first_thread[{topology_of(thread, "physical_package_id").value_or(0),
                                   topology_of(thread, "thread_siblings_list").value_or(thread)}]
          .push_back(thread);
  const auto cores = std::views::values(by_package_and_first_thread);
  return {cores.begin(), cores.end()};
}

const std::vector<std::vector<int>>& host_cores() {
  static const std::vector<std::vector<int>> cores = read_cores();
  return cores;
}

/// Hardware threads in the order in which `wanted` of them are best taken.
std::vector<int> candidates(int wanted) {
  const std::vector<std::vector<int>>& cores = host_cores();
  const int depth = cores.empty() ? 0 : (wanted - 1) / std::ssize(cores) + 1;
  std::vector<int> best, rest;
  for (const std::vector<int>& core : cores) {
    for (int i = 0; i < std::ssize(core); ++i) (i < depth ? best : rest).push_back(core[i]);
  }
  best.insert(best.end(), rest.begin(), rest.end());
  return best;
}

// Every user can lock the kernel's own directory for a core, and no file is left behind.
FileDescriptor try_lock(int thread) {
  const std::string path = fmt::format("/sys/devices/system/cpu/cpu{}", thread);
  FileDescriptor lock(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (lock && ::flock(lock.get(), LOCK_EX | LOCK_NB) != 0) lock.close();
  return lock;
}

}  // namespace

cpu_set_t allowed_threads() {
  cpu_set_t allowed;
  CPU_ZERO(&allowed);
  ::sched_getaffinity(0, sizeof allowed, &allowed);
  return allowed;
}

CoreClaim claim_cores(const CoreRequest& request) {
  const char* setting = std::getenv("TESSEL_PIN");
  const int on_host = std::max(request.workers, request.workers_on_host) * request.threads;
  if ((setting && *setting == '0') || on_host < 2 || on_host > usable_cores()) return {};

  std::vector<int> order = candidates(on_host);
  if (order.empty()) return {};
  std::ranges::rotate(order,
                      order.begin() + request.workers_before * request.threads % order.size());
  CoreClaim claim{.cores = std::vector<std::vector<int>>(request.workers)};
  const int wanted = request.workers * request.threads;
  for (auto next = order.begin(); std::ssize(claim.locks) < wanted; ++next) {
    if (next == order.end()) return {};
    if (FileDescriptor lock = try_lock(*next)) {
      claim.cores[claim.locks.size() / request.threads].push_back(*next);
      claim.locks.push_back(std::move(lock));
    }
  }
  return claim;
}

void pin_to(const std::vector<int>& cores) {
  cpu_set_t set;
  CPU_ZERO(&set);
  for (const int core : cores) CPU_SET(core, &set);
  ::sched_setaffinity(0, sizeof set, &set);
}

}  // namespace tessel::node
