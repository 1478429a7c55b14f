// A job reads its own files back from its stages, which go when it finishes. One with tunables may
// go on from its last checkpoint after that. So the folder `outputs.kept` of its directory has:
//
//   STAGE/     a second name, or else a copy, of each file of a stage that the job may read from
//   finished   the name of the fact `Finished` that they belong to, once all are there
#pragma once

#include "cluster/launch/ledger.h"

namespace tessel::launch {

/// Comes before a finished job's `writes` are published. It keeps nothing if there is no room.
void keep_writes(const Ledger& ledger, const std::vector<job::Output>& writes);
bool has_kept_writes(const Ledger& ledger);
void stage_kept_writes(const Ledger& ledger);

}  // namespace tessel::launch
