#pragma once

#include "cluster/node/spawning/zygote.h"

namespace tessel::node {

/// The main function of a node's worker. It starts with an encoded `job::Job`, and is then called
/// to one epoch after another (worker_pool.h). A call brings three descriptors: of a `WorkerOrder`,
/// the board and the transport's memory.
///
/// Those, the endpoint and its secret are new in each epoch. Only a `runtime::Retained` and the
/// `transport::KeptLinks` pass from one to the next. On any doubt the process exits instead.
void run_worker(WorkerStart start);

}  // namespace tessel::node
