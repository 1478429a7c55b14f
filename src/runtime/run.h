#pragma once

#include "base/job/host.h"
#include "base/job/job.h"
#include "comm/transport/endpoint.h"

namespace tessel::runtime {

/// Runs this worker's share of a job to its end, from the host's saved images if it has any. Every
/// worker of `endpoint` calls it, on the thread that made the endpoint.
///
/// A program's own error is a UserError with the same text on every worker. One that a single
/// worker can see, such as a damaged part of a file, may be thrown by that worker alone. Trouble in
/// the world is a WorldError.
void run(const job::Job& job, transport::Endpoint& endpoint, job::Host& host);

class Retained;

/// The same, in a process that may serve another epoch. It uses what is `retained`, and leaves
/// there what it can if this epoch ends too soon.
void run_retaining(const job::Job& job, transport::Endpoint& endpoint, job::Host& host,
                   Retained& retained);

}  // namespace tessel::runtime
