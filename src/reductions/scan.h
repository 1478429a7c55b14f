#pragma once

#include <vector>

#include "arrays/array.h"
#include "collectives/team.h"
#include "reductions/operation.h"

namespace tessel::reductions {

/// As plan::Scan. All the arrays have one layout.
struct Scan {
  Operation operation;
  std::vector<const arrays::Array*> inputs;
  const arrays::Array* mask = nullptr;
  std::vector<int> dimensions;
  arrays::Array* target = nullptr;
};

/// Elements stay where they are: only a state for each run of them travels, in O(log P) steps.
/// Fills every copy of a replicated target.
void scan(collectives::Team& team, const Scan& scan);

}  // namespace tessel::reductions
