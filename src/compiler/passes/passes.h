// The passes over the IR. None changes a bit of any result.
#pragma once

#include <functional>
#include <string_view>

#include "compiler/ir/program.h"

namespace tessel::passes {

/// Is shown the IR after each pass.
using Observer = std::function<void(std::string_view pass, const ir::Program&)>;

/// Runs the passes in order, verifying the IR after each. Without `fuse`, only those that a plan
/// cannot do without.
void optimise(ir::Program& program, bool fuse, const Observer& observer = {});

/// A change to a tunable at a split waits for the trip's end, so this bars the splits where that
/// would show: if the rest of the trip uses a tunable, or if no trip's end is sure to follow. It
/// also says where the clock may save. It comes first, while each use stands where it was written.
void bar_splits(ir::Program& program);

/// Computes the positions of a look-up or scatter in a loop only once, if they cannot change. The
/// runtime then knows without a round that its plan still serves. It moves declarations of arrays,
/// so it runs before layouts are chosen.
void keep_subscripts(ir::Program& program);

/// Reads operators first, so that they can choose the layouts of their sides, and settles every
/// other layout just before its first use. A matrix that is built may replace layouts. It runs
/// before any pass that moves or removes a use.
void choose_layouts(ir::Program& program);

/// Moves a whole reduction from behind `and`, `or` or a test that leaves, to beside the reduction
/// in that test, so that they can share a round.
void hoist_tests(ir::Program& program);

/// Copies into both versions of a look-up or a scatter the stores that feed only it, and those that
/// follow and read its results, so that they can share its pass.
void widen_versions(ir::Program& program);

/// Computes an array's elements where they are used, if it is used once, or if recomputing it
/// costs less than a trip to memory; and only those that are used, if that is at a stride. Leaves
/// the original store for `drop_dead_stores`.
void substitute_arrays(ir::Program& program);

/// Removes stores whose values nothing reads, keeps in registers those that only their own sweep
/// reads, and removes the arrays that this leaves unused.
void drop_dead_stores(ir::Program& program);

/// Turns `a = b` into an exchange of their storage, if b's values are not needed again.
void swap_instead_of_copying(ir::Program& program);

/// Lets what follows `a = f(a@north)` read the new values before they are swapped into `a`, so that
/// it can share their pass.
void delay_swaps(ir::Program& program);

/// Moves an element-wise update from the end of a loop's trip to the start of the next, where it
/// can share a pass with the sweep that reads it. Conjugate gradients end with such an update.
void rotate_loops(ir::Program& program);

/// Finds A^T (w (A x)), so that the operator can be read once for both products.
void fuse_normal_products(ir::Program& program);

/// Lets two neighbouring products with one matrix, such as A r and A p, share a reading of it and
/// an exchange.
void pair_products(ir::Program& program);

/// Reorders each block into as few rounds as its dependences allow, and then into few sweeps.
///
/// A round is about ten hops at 1,000 processes however few bytes it carries, and a sweep is a trip
/// to memory however little it computes. Leaves a remark on each round that says why it is there.
/// Rounds first come out of their branches, as branch_rounds.h says.
void schedule(ir::Program& program);

/// Lets a masked store cover its array, with the old values, if its own stage reads it again.
void unmask_stores(ir::Program& program);

/// Stores a new array over an input that the same index reads for the last time, as in leapfrog's
/// `next = 2 * now - before + ...`. The loop then cycles two buffers, and not three.
void overwrite_dying_arrays(ir::Program& program);

/// Declares before a loop the temporaries that it swaps with other arrays, so that their storage
/// keeps its border from trip to trip.
void keep_spare_arrays(ir::Program& program);

/// Makes an update such as `x += alpha * p` on every second trip only, for both trips, if the next
/// trip's sweep reads that `p` anyway. Then x comes from memory half as often. Reductions of x, and
/// what stores their results, come a trip late with it. It changes the skew of those reductions.
void defer_updates(ir::Program& program);

/// Gives each array the ghosts that its shifts need.
void size_ghosts(ir::Program& program);

/// Part of that: notes the shifts and windows that are long, or are known only at launch.
void find_far_shifts(ir::Program& program);

/// Starts each halo exchange as soon as its values are known, so that it overlaps with rounds.
void start_halos_early(ir::Program& program);

/// Says what each iteration must save, frees arrays after their last use, and spares new arrays
/// their zeros where it can.
void mark_lifetimes(ir::Program& program);

/// Lets the job be saved after any loop's trip, should an iteration be long. It comes after all
/// that moves statements, so as not to stand in their way.
void offer_saves(ir::Program& program);

/// Says where a save can be smaller: at the end of an outer loop's trip rather than of an inner
/// loop's last; and which arrays make it large. Expects lifetimes to be marked.
void plan_saves(ir::Program& program);

/// Lets a sweep keep in cache the arrays that only pass between its stages, as `q` does in
/// `q = f(u@north); u += q@south`. In a loop it may also leave its stores to its next run, which
/// makes them again on its way, or put several trips off and run them together. Expects ghosts to
/// be sized.
void plan_windows(ir::Program& program);

/// Finds the arrays between Fourier transforms that need not be transposed back. It comes last,
/// since the other passes take equal regions to have one layout.
void stay_transposed(ir::Program& program);

/// Puts neighbouring sweeps with an axis in common into one loop over bands of it, and shrinks the
/// arrays that live only there (ir/bands.h). No other pass knows such loops, so it follows them
/// all.
void loop_over_bands(ir::Program& program);

}  // namespace tessel::passes
