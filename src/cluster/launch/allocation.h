// What Slurm has given the job that this process is in.
#pragma once

#include <string>
#include <vector>

namespace tessel::launch {

struct AllocatedNode {
  std::string name;  // Empty if Slurm's commands will not say.
  int cores = 1;     // Not hardware threads.
  int part = 0;      // Of a heterogeneous job.
};

/// Empty outside an allocation. Slurm is asked once.
const std::vector<AllocatedNode>& slurm_allocation();

/// The most processes of so many threads that fit on any `count` of those nodes.
int processes_that_fit(int count, int threads);

/// Tells each node how many processes fit on it, as in "n0=6,n1=1". Empty if they are all alike.
inline constexpr char kRoomVariable[] = "TESSEL_ROOM";
std::string list_of_room(int threads);
/// For the node of that name, by that variable; or 0.
int room_of(const std::string& node);

}  // namespace tessel::launch
