// Keeps the error of reading outside an array, when a pass takes the read away.
#pragma once

#include <optional>

#include "compiler/ir/program.h"

namespace tessel::passes {

/// A read of the array that is made at every index. The kernel itself checks all others.
std::optional<ir::Expr> sure_read(const ir::Task& task, ir::ArrayId array);

/// Statements that fail if the region reaches outside the array, just as `read` would. They declare
/// the array afresh, so they do not need its values.
ir::Block fail_if_outside(ir::Program& program, ir::Procedure& procedure, const ir::Region& region,
                          const ir::Expr& read);

}  // namespace tessel::passes
