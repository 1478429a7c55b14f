#pragma once

#include <cstddef>
#include <cstdint>

#include "base/kernel/abi.h"
#include "comm/scatter/moves.h"
#include "compiler/plan/plan.h"

namespace tessel::reductions {

/// One use of a declared reduction, and the context in which its steps run. All must outlive it.
struct Operation {
  const plan::Reduction* plan = nullptr;
  const kernel::Reducer* reducer = nullptr;
  const kernel::Context* context = nullptr;

  std::size_t state_bytes() const { return plan->state_bytes; }

  void identity(char* states, std::int64_t count = 1) const {
    reducer->identity(context, states, count);
  }
  void combine(char* left, const char* right, std::int64_t count = 1) const {
    reducer->combine(context, left, right, count);
  }
  void finalize(const char* states, char* results, std::int64_t count = 1) const {
    reducer->finalize(context, states, results, count);
  }
  scatter::Combiner combiner() const {
    return {state_bytes(), std::bind_front(&Operation::combine, *this),
            std::bind_front(&Operation::identity, *this)};
  }
};

/// Consecutive elements of a reduction's inputs: a column for each input.
struct Elements {
  kernel::Reducer::Inputs inputs = nullptr;
  std::int64_t count = 0;
};

}  // namespace tessel::reductions
