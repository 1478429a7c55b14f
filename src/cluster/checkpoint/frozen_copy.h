#pragma once

#include "cluster/checkpoint/copy.h"

namespace tessel::checkpoint {

/// Those of inputs, which can also be read from their files.
enum class OptionalParts : std::uint64_t { dropped, kept_if_intact };

/// One checkpoint of a copy, in memory, where a running job cannot overwrite it. Any number of
/// threads may read it. Null unless all but its optional parts was intact.
std::unique_ptr<CopyReader> freeze(CopyReader& copy, const CheckpointId& checkpoint,
                                   OptionalParts optional);

}  // namespace tessel::checkpoint
