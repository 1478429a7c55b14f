#pragma once

#include "compiler/lower/components.h"

namespace tessel::lower {

/// Stores an array of records as one array for each field, if an `iterate` loop passes each element
/// through a function, as it does a kept state:
///
///   [c in R] s = f(s, x)   becomes   [c in R] t = f((s0, s1, ...), x);  [R] s0 = t.0;  ...
///
/// Fusion leaves `t` in registers. The C++ compiler makes no vectors of records of five fields, and
/// shuffles those of four, so running moments take a quarter of the time.
void split_into_fields(tree::Program& program, const std::set<tree::ArrayId>& may_be_sparse,
                       SplitArrays& made);

}  // namespace tessel::lower
