// Keeps the error of reading outside an array, when a pass takes the read away.
#pragma once

#include "compiler/ir/program.h"

namespace tessel::passes {

/// The reads of the array that the kernel leaves to the runtime to check.
std::vector<ir::Expr> unchecked_reads(const ir::Task& task, ir::ArrayId array);

/// Statements that fail if `read`, each of whose subscripts follows one index at most, would. They
/// declare the array afresh, so they do not need its values.
ir::Block fail_if_outside(ir::Program& program, ir::Procedure& procedure, const ir::Region& region,
                          const ir::Expr& read);

}  // namespace tessel::passes
