#pragma once

#include "cluster/launch/ledger.h"

namespace tessel::launch {

/// Throws a Refusal if the directory is a copy of one that is still where the job last ran. Stores
/// are named after the job's keys, so the two would overwrite each other's checkpoints.
void require_no_original(const Ledger& ledger, const Json& description);

}  // namespace tessel::launch
