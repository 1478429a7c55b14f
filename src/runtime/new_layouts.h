// Lays regions out again, when a matrix that the program has built makes that pay.
#pragma once

#include "runtime/worker.h"

namespace tessel::runtime {

/// Replaces the layouts of the matrix's sides if others would be much better, and moves all arrays
/// that had them. Returns whether it did; whatever else was planned for the old ones is then stale.
///
/// The decision rests on the matrix, the registry and the number of the iteration. A snapshot has
/// all three, and fusion changes none. Collective.
bool lay_out_again(Worker& worker, Instance& matrix);

}  // namespace tessel::runtime
