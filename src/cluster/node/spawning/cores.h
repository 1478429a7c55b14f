// Pinning workers to cores that no other job on this host has taken.
#pragma once

#include <sched.h>

#include <vector>

#include "base/file.h"

namespace tessel::node {

struct CoreRequest {
  int workers = 1, threads = 1;  // Threads of each worker.
  /// Simulated machines share a host: the job's workers on it, and how many come before these.
  /// Zero means that these are all.
  int workers_on_host = 0, workers_before = 0;
};

/// Cores that no other Tessel process on this host will pin a worker to while this lives.
struct CoreClaim {
  std::vector<std::vector<int>> cores;  // For each worker. Empty if they should not be pinned.
  std::vector<FileDescriptor> locks;
};

/// The hardware threads that the calling thread may run on.
cpu_set_t allowed_threads();

/// Claims a core for every thread, or nothing if there are too few free ones, or if the
/// environment has TESSEL_PIN=0. Whole cores are used before their second hardware threads.
/// Drop an earlier claim before asking again.
CoreClaim claim_cores(const CoreRequest& request);

/// Keeps the calling thread on these cores.
void pin_to(const std::vector<int>& cores);

}  // namespace tessel::node
