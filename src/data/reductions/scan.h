#pragma once

#include <vector>

#include "comm/collectives/team.h"
#include "data/dense/array.h"
#include "data/reductions/operation.h"

namespace tessel::reductions {

/// As plan::Scan. All the arrays have one layout.
struct Scan {
  Operation operation;
  std::vector<const dense::Array*> inputs;
  const dense::Array* mask = nullptr;
  std::vector<int> dimensions;
  dense::Array* target = nullptr;
};

/// Elements stay where they are: only a state for each run of them travels, in O(log P) steps.
/// Fills every copy of a replicated target.
void scan(collectives::Team& team, const Scan& scan);

}  // namespace tessel::reductions
