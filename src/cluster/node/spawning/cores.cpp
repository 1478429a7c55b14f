#include "cluster/node/spawning/cores.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <hwloc.h>
#include <sched.h>
#include <sys/file.h>

#include <algorithm>
#include <cstdlib>

#include "base/processor.h"

namespace tessel::node {
namespace {

/// The hardware threads that this process may use, by core, with neighbouring cores together.
std::vector<std::vector<int>> read_cores() {
  hwloc_topology_t topology;
  if (hwloc_topology_init(&topology) != 0) return {};
  // The x86 back end visits every core in turn, which takes long on a busy machine.
  hwloc_topology_set_components(topology, HWLOC_TOPOLOGY_COMPONENTS_FLAG_BLACKLIST, "x86");
  hwloc_topology_set_cache_types_filter(topology, HWLOC_TYPE_FILTER_KEEP_NONE);
  std::vector<std::vector<int>> cores;
  if (hwloc_topology_load(topology) == 0) {
    const cpu_set_t allowed = allowed_threads();
    hwloc_obj_t thread = nullptr, last_core = nullptr;
    while ((thread = hwloc_get_next_obj_by_type(topology, HWLOC_OBJ_PU, thread))) {
      if (!CPU_ISSET(thread->os_index, &allowed)) continue;
      const auto core = hwloc_get_ancestor_obj_by_type(topology, HWLOC_OBJ_CORE, thread);
      if (!core || core != std::exchange(last_core, core)) cores.emplace_back();
      cores.back().push_back(thread->os_index);
    }
  }
  hwloc_topology_destroy(topology);
  return cores;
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

void preload_cores() { host_cores(); }

}  // namespace tessel::node
