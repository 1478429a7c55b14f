// The last steps in making the code of an ir::PrivateLoop: borders, checks, and strips.
#pragma once

#include "compiler/lower/one_index.h"

namespace tessel::lower {

/// Says whether a subscript is known to be inside its array.
using IsTested = std::function<bool(const Expr&)>;

/// The code in which a read outside an array gives its border or fails, and a store there fails.
tree::Block with_borders(
    Builder& builder, const PrivateLoop& loop, tree::Block code,
    const IsTested& is_tested = [](const Expr&) { return false; });

/// That code for one index at a time. An innermost loop tests its subscripts once in each trip. The
/// index's one element of an array over the region is kept in a variable.
tree::Block one_at_a_time(Builder& builder, const PrivateLoop& loop, tree::Block code);

/// The same, for a strip of indices that share their loops. A step of one index waits for its step
/// before, but not for the others', so they fill the processor's pipeline or its vectors.
/// Subscripts that they share are tested once for all. Nothing if a local would outlive a loop
/// across the strip.
std::optional<tree::Block> in_strips(Builder& builder, const PrivateLoop& loop,
                                     const OneIndex& one);

}  // namespace tessel::lower
