#pragma once

#include "cluster/launch/request.h"

namespace tessel::launch {

/// Runs a job on this machine, with no node and no open port. The workers die with this
/// process, and all are gone when it returns.
///
/// `door` is the directory's, and is released once the job's state is written.
Outcome run_locally(const Request& request, FileDescriptor door = {});

}  // namespace tessel::launch
