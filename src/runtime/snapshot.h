// A worker's state as tile images, and back.
//
// Every image has a header, and pieces for each live array that has been written in that tile (see
// saved_tiles.h). What all workers have alike (the place in the plan,
// the frame, the call stack, the arrays' names and regions, the layouts) is in tile 0's image
// alone, and is broadcast on restoring. Nothing depends on which worker owns a tile.
//
// An array that still has the values that it was read with is in optional pieces (saved_forms.h).
// If the checkpoint lacks any of them, it is read again.
#pragma once

#include <span>

#include "runtime/worker.h"

namespace tessel::runtime {

/// Sends nothing. A trap that this worker has noted and the others
/// have not yet heard of is saved too, so a resumed job ends with the same error.
job::Snapshot take_snapshot(Worker& worker, const plan::Iteration& iteration);

/// Collective, on workers that have run no step. Returns how paths have changed since the save.
files::Relocation restore(Worker& worker, std::span<const job::SavedImage> images);

struct UnreadInput : files::Location {
  std::function<void()> load;  // From the checkpoint's copy, or else from the file. Collective.
};

/// Like `restore`, but only as far as the variables go. The arrays that are still as they were read
/// get no values, and are returned.
using UnreadInputs = std::map<const Instance*, UnreadInput>;
UnreadInputs restore_for_export(Worker& worker, std::span<const job::SavedImage> images);

}  // namespace tessel::runtime
