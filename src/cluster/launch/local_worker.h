// A worker of a run on one machine, and what it tells `tessel run`.
#pragma once

#include <variant>

#include "base/job/caller.h"
#include "base/job/job.h"
#include "comm/transport/shared_memory.h"

namespace tessel::launch {

/// Only rank 0 sends these: a printed line, the iterations complete, or the end.
using LocalReport = std::variant<std::string, std::int64_t, job::Summary>;

void run_local_worker(const job::Job& job, const transport::SharedMemory& memory, int rank,
                      int channel, job::Caller* caller);

}  // namespace tessel::launch
