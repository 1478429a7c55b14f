// What keeps an operation that can fail or hang from running where the program does not ask for it.
//
//   if n > 0 { [i in R where x > 0] y = if k != 0 then 5 div k else 0 }
//
// The check of `k` is under four guards: the branch of the `if`, the indices of R, the mask, and
// the condition `k != 0`. Lowering ends by giving it a mark, which names that list. A mark travels
// with every copy of its bearer, so after any pass the verifier can see whether one has left a
// guard. More guards do no harm, and an operation may disappear.
#pragma once

#include <optional>
#include <string>

#include "compiler/ir/program.h"

namespace tessel::ir {

/// Marks all that is Effects::needs_guard() or visible, and names each mask and condition.
void mark_guards(Program& program);

/// For copies that a pass runs elsewhere, under a flag that is set only where the originals were
/// reached.
void forget_guards(Block& copies);

/// Describes the first operation that is no longer under all of its guards.
std::optional<std::string> find_escape(const Program& program);

/// A select that takes the place of the task's mask, and so guards what that did.
Expr select_by_mask(const Task& task, Expr mask, Expr if_true, Expr if_false);

}  // namespace tessel::ir
