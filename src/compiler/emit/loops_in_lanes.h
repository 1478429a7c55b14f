// A function whose loop makes as many trips as its arguments need, such as Newton's method, keeps
// the loop over indices from vectorising. So several calls run side by side, until all have
// finished:
//
//   for each lane: what comes before the loop
//   while any lane is active
//     for each lane: one trip, whose results only an active lane keeps
//   for each lane: what comes after the loop
#pragma once

#include "compiler/emit/writer.h"

namespace tessel::emit {

/// The code of a call that `ir::can_loop_in_lanes`, for each position `x` of a row. `arguments` is
/// code that computes the call's operands at `x`. The results go in the C++ array `results`.
std::string call_in_lanes(Writer& writer, const Expr& call, const std::string& arguments,
                          const std::string& results);

/// Scalar code that runs in lanes. It is made straight, if GCC would not vectorise it as it is.
std::string straight_block(Writer& writer, const tree::Block& code);

}  // namespace tessel::emit
