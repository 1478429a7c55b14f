#pragma once

#include <functional>

#include "compiler/plan/support.h"
#include "data/dense/box.h"
#include "runtime/frame.h"

namespace tessel::runtime {

/// Visits boxes of at most `most` positions that cover all those of `box` where the support may
/// hold or fail, each once, until `visit` gives false. It halves the box as a k-d tree would.
void for_each_supported(const plan::Support& support, const Frame& frame,
                        const dense::Region& region, const dense::Box& box, std::int64_t most,
                        const std::function<bool(const dense::Box&)>& visit);

}  // namespace tessel::runtime
