// The two ways in which a job takes another name, so that nothing on any machine's disk is its own.
#pragma once

#include "cluster/launch/request.h"

namespace tessel::launch {

/// For a directory that is given to another job.
void forget_keys(const Request& request);

/// The same if its nodes are started by hand. It keeps its keys, so that copies of them stay good,
/// and counts one more restart, or `least_restarts` if the machines know of so many.
void forget_earlier_run(const Request& request, int least_restarts = 0);

}  // namespace tessel::launch
