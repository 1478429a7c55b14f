// Counts a loop's rounds and passes over memory, for `tessel explain` and its JSON form.
#pragma once

#include <set>

#include "compiler/ir/program.h"

namespace tessel::compiler {

struct TripCost {
  int rounds = 0, passes = 0;
  /// A kernel may have failed a check since the last round. Workers must share that news before
  /// they print or touch a file, which then costs a round of its own.
  bool may_have_failed = false;
  std::set<ir::ReductionId> begun;
};

/// The cost of a trip that follows another, and on which no conditional statement runs but what
/// must for the loop to go on. An inner loop counts as one trip.
TripCost cost_of(const ir::Program& program, const ir::Repeat& loop);

}  // namespace tessel::compiler
