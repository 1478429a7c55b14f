#pragma once

#include <functional>

#include "compiler/plan/support.h"
#include "data/dense/box.h"
#include "runtime/frame.h"

namespace tessel::runtime {

/// One tile's share of a sweep that has a support.
struct SupportedShare {
  struct Operand {
    const kernel::View* view;  // Null if its elements are not in memory.
    Type::Kind type;
  };
  const plan::Support& support;
  const Frame& frame;
  const dense::Region& region;
  std::vector<Operand> operands;
  dense::Box box;
  std::int64_t most_in_block;
};

/// Visits blocks that cover all the positions where the support may hold or fail, each once. It
/// halves the share as a k-d tree would, and stops if `visit` gives false.
void for_each_supported(const SupportedShare& share,
                        const std::function<bool(const dense::Box&)>& visit);
/// Whether a large part of the share would be visited, as far as a fixed sample of blocks shows.
bool skips_little(const SupportedShare& share);

}  // namespace tessel::runtime
