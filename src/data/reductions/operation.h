#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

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
  const bool* mask = nullptr;  // If there is one, elements where it is false are left out.
  std::int64_t count = 0;
};

/// Copies the elements that a mask keeps, so that kernels need know nothing of masks.
class Sieve {
 public:
  /// The result has no mask, and is valid until the next call.
  Elements keep(const plan::Reduction& reduction, const Elements& elements);
  /// Where each element that the last call kept was, if that call had a mask.
  const std::int32_t* origins() const { return origins_.data(); }

 private:
  std::vector<std::int32_t> origins_;
  std::vector<std::vector<char>> columns_;
  std::vector<const char*> inputs_;
};

}  // namespace tessel::reductions
