#pragma once

#include "cluster/node/spawning/zygote.h"

namespace tessel::node {

/// The main function of a node's worker. It is given a `WorkerOrder`, the descriptor of the board
/// and that of the transport's memory. Unless it throws, it runs until its node kills it.
void run_worker(WorkerStart start);

}  // namespace tessel::node
