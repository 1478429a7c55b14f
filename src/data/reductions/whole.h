#pragma once

#include <optional>
#include <vector>

#include "base/buffer.h"
#include "base/ids.h"
#include "comm/collectives/team.h"
#include "data/reductions/operation.h"

namespace tessel::reductions {

/// A whole reduction, from the sweep that fills its tiles' states to the round that combines them.
/// It lasts as long as the job, and must not move between `end` and `finish`.
///
/// Calls that name different tiles may run on different threads, each with a context of its own.
class WholeReduction {
 public:
  /// `parts` has the operation of each of its strands.
  WholeReduction(collectives::Team& team, Operation operation, std::vector<Operation> parts = {});

  /// Makes the state of each of this worker's tiles the identity. If the sweep is `replicated`,
  /// every worker gives all the elements to its first tile, and no round is needed.
  void begin(bool replicated = false);

  char* state(TileId tile) { return states_.data() + (tile - first_tile_) * stride_; }
  /// The Accumulate stage.
  void add(const kernel::Context& context, TileId tile, const Elements& elements);
  /// Appends the state of the elements that come next, such as those of a slab's closed lanes.
  void append(const kernel::Context& context, TileId tile, const char* state);

  /// The tiles' states are complete, and will ride in the team's next round.
  void end();
  /// The Round step: waits for that round, which it starts if nobody has, and finalizes the result
  /// into the frame. So of several reductions that have all ended, only the first costs a round.
  /// It does nothing to one that has not begun, because the program took another branch.
  ///
  /// Returns whether a step may have failed since `end`, which is the same on every worker. The
  /// trap itself is in the context of whoever ran that step.
  bool finish();

 private:
  /// Only the worker that combines two states sees that fail. So that the others need no second
  /// round to ask, such a state is followed by a byte that says whether it came of a failure.
  bool has_flag() const { return operation_.plan->can_fail && parts_.empty(); }
  /// The states' bytes from `offset` on, as `count` states of `part`.
  collectives::Field field_of(const Operation& part, std::size_t offset, std::size_t count);

  collectives::Team* team_;
  Operation operation_;
  std::vector<Operation> parts_;
  TileId first_tile_;
  std::size_t stride_;
  Buffer states_;
  bool replicated_ = false, has_begun_ = false;
  std::optional<collectives::Team::Ticket> ticket_;
};

}  // namespace tessel::reductions
