// What all the ways to run a plan::PrivateLoop do with its arrays.
#pragma once

#include "runtime/worker.h"

namespace tessel::runtime {

/// Whether the loop stores to this array under another name.
bool is_alias_of_stored(Worker& worker, const plan::PrivateLoop& step, const plan::Rows& rows);
/// Whether it is dense, or small enough to be written out.
bool can_be_dense(Worker& worker, const plan::Rows& rows);
/// Whether a tile may have copies of this size, beside its share of the loop's arrays.
bool copies_fit(double copied_bytes, double held_bytes, double spare_bytes = 1 << 28);

const dense::Patch& patch_at_home(Worker& worker, const plan::Rows& rows, TileId tile);
kernel::View view_of(const dense::Patch& patch);
void mark_stored(dense::Array& array, const dense::Box& window);

/// The failure that a kernel has just left in the workspace.
Trap take_trap(const Worker& worker, const plan::PrivateLoop& step, Workspace& workspace);

}  // namespace tessel::runtime
