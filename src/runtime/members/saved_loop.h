// An `each` that is under way, as pieces of the tiles' images, and back.
//
// Tile 0 has the position, and the report of each batch that waits for its turn. Each tile has its
// own parcels of those. A worker's first tile has its part of the members that it is running. Only
// the position and those members ever change, so nothing else is stored twice.
#pragma once

#include "runtime/members/loop.h"

namespace tessel::runtime::members {

void add_loop(job::Snapshot& snapshot, Worker& worker, const Loop& loop);

/// Collective.
Loop::State restore_loop(Worker& worker, std::span<const job::SavedImage> images);

}  // namespace tessel::runtime::members
