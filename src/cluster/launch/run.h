#pragma once

#include "cluster/launch/request.h"

namespace tessel::launch {

/// Starts the job, or resumes it, or attaches to it if it is running, and shows its printed lines
/// and progress until it ends. Call it before any thread has started, because it forks.
///
/// Throws a UserError or a Refusal if the job does not get as far as starting.
Outcome run(Request request);

}  // namespace tessel::launch
