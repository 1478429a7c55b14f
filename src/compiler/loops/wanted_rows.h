#pragma once

#include <optional>
#include <span>

#include "compiler/ir/program.h"

namespace tessel::loops {

/// The one condition under which a stage's tasks use a product's result, if there is such, and it
/// can be evaluated before all of them.
std::optional<ir::Expr> wanted_rows(const ir::Program& program, std::span<const ir::Task> tasks,
                                    ir::ProductId product);

}  // namespace tessel::loops
