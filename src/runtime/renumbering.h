// Runs a plan::Renumber. Whether and how a mesh is renumbered follows from its lists and the number
// of tiles. The numberings are arrays like any other, so a checkpoint has them.
#pragma once

#include "runtime/worker.h"

namespace tessel::runtime {

/// Collective.
void run_step(Worker& worker, const plan::Renumber& step);

/// Whether some indices are not the program's own just now.
bool is_renumbered(Worker& worker);

/// Puts every array in the program's own order, in a worker that will take no more steps.
/// Collective.
void undo_renumbering(Worker& worker);

}  // namespace tessel::runtime
