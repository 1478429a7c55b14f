#pragma once

#include "compiler/emit/writer.h"

namespace tessel::emit {

/// Nothing for a statement whose time depends on no size, or that is not one step.
std::optional<plan::Effort> effort_of(Writer& writer, const Statement& statement);

/// Drops the efforts that no split could come to weigh.
void drop_unweighed_efforts(plan::Plan& plan);

}  // namespace tessel::emit
