#pragma once

namespace tessel::life {

/// Who starts the nodes.
enum class Launcher {
  none,       // There are none: the job runs on this machine.
  simulated,  // Tessel, all on this host.
  ssh,
  slurm,
  user,  // Anyone, with `tessel node --join`.
};

}  // namespace tessel::life
