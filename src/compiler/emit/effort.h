#pragma once

#include "compiler/emit/writer.h"

namespace tessel::emit {

/// Nothing for a statement whose time depends on no size, or that is not one step.
std::optional<plan::Effort> effort_of(Writer& writer, const Statement& statement);

/// Says which Iteration steps may split, and drops the efforts that no split could come to weigh.
///
/// A finished job takes a change to its tunables at its last iteration, which must be a trip's end.
/// So with tunables there is no split unless such an end is sure to follow.
void choose_splits(plan::Plan& plan);

}  // namespace tessel::emit
