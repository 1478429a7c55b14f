#pragma once

#include "base/job/host.h"
#include "cluster/launch/request.h"
#include "comm/transport/endpoint.h"

namespace tessel::launch {

/// Runs a job on this machine, with no node and no open port. The workers die with this
/// process, and all are gone when it returns.
///
/// `door` is the directory's, and is released once the job's state is written.
Outcome run_locally(const Request& request, FileDescriptor door = {}, std::int64_t shown_bytes = 0);

/// The same for a job without a directory, whose workers do this in place of `runtime::run`. They
/// are forked, so they see all of this process's memory.
using Work = std::function<void(const job::Job&, transport::Endpoint&, job::Host&)>;
Outcome run_locally(const Request& request, const Work& work);

}  // namespace tessel::launch
