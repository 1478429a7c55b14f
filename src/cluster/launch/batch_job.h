// Under Slurm a job's command is given by a script, and again after each requeue. Its owner can
// only give commands elsewhere, as on a login node.
#pragma once

#include "cluster/launch/request.h"

namespace tessel::launch {

/// For a command that names no machines, outside any allocation. If its directory holds a job that
/// is running under Slurm, this makes it a request to attach to that, and returns true.
bool join_batch_job(Request& request);

/// A requeued command repeats the values with which it was submitted. This takes out of the request
/// those that the job has had before, so that they undo no later change.
void keep_changes_if_requeued(Request& request);

}  // namespace tessel::launch
