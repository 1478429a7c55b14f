// What makes a job the same job, so that a checkpoint is never resumed by a different one.
#pragma once

#include "cluster/launch/events.h"

namespace tessel::launch {

/// The contents of job.json.
Json describe(const Request& request);

/// Fills in the processes and tiles that the user left open. Throws a UserError if the numbers
/// cannot work.
///
/// `earlier` describes the job that is to go on, if there is one. A Refusal names each difference
/// from it that could change the answer. The workers check the inputs' hashes as they read them.
void settle(Request& request, const std::optional<Json>& earlier);

}  // namespace tessel::launch
