#pragma once

#include "cluster/checkpoint/copy.h"

namespace tessel::checkpoint {

/// One checkpoint of a copy, in memory, where a running job cannot overwrite it. It has no optional
/// parts, and any number of threads may read it. Null unless all the rest was intact.
std::unique_ptr<CopyReader> freeze(CopyReader& copy, const CheckpointId& checkpoint);

}  // namespace tessel::checkpoint
