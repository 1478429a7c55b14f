#pragma once

#include "cluster/launch/request.h"

namespace tessel::launch {

/// Runs a job on this machine, with no node and no open port. The workers die with this
/// process, and all are gone when it returns.
Outcome run_locally(const Request& request);

}  // namespace tessel::launch
