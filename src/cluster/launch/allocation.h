// What Slurm has given the job that this process is in.
#pragma once

#include <string>
#include <vector>

namespace tessel::launch {

struct AllocatedNode {
  std::string name;        // Empty if Slurm's commands will not say.
  int cores = 1;           // Not hardware threads.
  int part = 0;            // Of a heterogeneous job.
  bool is_hidden = false;  // Slurm will not describe it, so it is taken to be like this machine.
};

/// Empty outside an allocation. Slurm is asked once.
const std::vector<AllocatedNode>& slurm_allocation();

/// Whether this process runs on a machine of its allocation. `salloc` runs its shell where it was
/// typed.
bool is_on_allocated_node();

/// `sbatch` hands a job the environment of whoever submits it, which may be another job. This takes
/// out of this process's what is not true of its own job, and what would narrow the nodes' step.
void drop_foreign_slurm_settings();

/// The most processes of so many threads that fit on any `count` of those nodes.
int processes_that_fit(int count, int threads);

/// Tells each node how many processes fit on it, as in "n0=6,n1=1". Empty if they are all alike.
inline constexpr char kRoomVariable[] = "TESSEL_ROOM";
std::string list_of_room(int threads);
/// For the node of that name, by that variable; or 0.
int room_of(const std::string& node);

}  // namespace tessel::launch
