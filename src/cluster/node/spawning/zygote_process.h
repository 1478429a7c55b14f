// The inside of the zygote's process, and what passes between it and its parent.
#pragma once

#include "base/encoding.h"
#include "cluster/node/spawning/zygote.h"

namespace tessel::node {

/// Kills all workers and starts `count` new ones. It carries the shared descriptors, and the next
/// frame is the order. Each worker is answered with "#PID" and its channel, or with what failed.
struct ZygoteRequest {
  int batch = 0, count = 0;
  std::vector<std::vector<int>> cores;
  TESSEL_FIELDS(batch, count, cores)
};

struct ZygoteReport {
  int batch = 0;
  WorkerEnd end;
  TESSEL_FIELDS(batch, end.index, end.pid, end.kind, end.message)
};

/// This process is killed when its parent dies, even after an exec.
void die_with(pid_t parent);

/// Serves requests from `control`, and writes a report to `ends` for each worker that ends.
[[noreturn]] void run_zygote(pid_t parent, int control, int ends, const Zygote::Main& main);

}  // namespace tessel::node
