// Under Slurm a job's command is given by a script, and again after each requeue. Its owner can
// only give commands elsewhere, as on a login node.
#pragma once

#include "cluster/launch/request.h"

namespace tessel::launch {

/// For a command that names no machines, outside any allocation. If its directory holds a job that
/// is running under Slurm, this makes it a request to attach to that, and returns true.
bool join_batch_job(Request& request);

/// A requeued command repeats the values with which it was submitted. This takes out of the request
/// those of a command that the same Slurm job gave before its requeue, so that they undo no later
/// change. Throws a Refusal if it would give the result of a later command of the same script.
void keep_changes_if_requeued(Request& request);

/// Notes that this Slurm job has given the request's values. Expects them to be in the directory.
void note_batch_values(const Request& request, bool has_joined);

}  // namespace tessel::launch
