#pragma once

#include <set>

#include "front/tree/program.h"

namespace tessel::lower {

/// Commutative, with a small state and steps that can stand one after another.
bool can_share_a_loop(const tree::Program& source, const tree::Reduction& steps);

/// Puts into one expression the reductions that neighbouring statements take along the same lines
/// of an array. `lower_sibling_reductions` then gives them one loop.
///
///   [i] a = sum[j](x);  [i] b = max[j](x)   becomes
///   [i] both = (sum[j](x), max[j](x));  a = both.0;  b = both.1
void gather_siblings(tree::Program& program, const std::set<tree::ArrayId>& may_be_sparse);

}  // namespace tessel::lower
