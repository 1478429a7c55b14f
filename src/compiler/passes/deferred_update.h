// Finding an update that a loop can put off for a trip. See `defer_updates` in passes.h.
#pragma once

#include <map>
#include <optional>

#include "compiler/ir/effects.h"

namespace tessel::passes {

/// `x = f(x, ...)` in a sweep of a loop's body, with the reductions of x that follow it there.
struct DeferredUpdate {
  ir::ArrayId array;
  std::vector<std::size_t> tasks;  // Of the sweep. The store comes first.
  /// The tasks can run this far ahead, both before all the sweep's stages and after the first
  /// `stages_before` of them.
  plan::Offsets ahead{};
  std::uint32_t stages_before = 0;
  /// The later branches of the body that need the array up to date, or change what it is made from.
  std::vector<std::size_t> branches;
};

/// Gives nothing unless the next trip's sweep finds the inputs of `task` as they were, and has to
/// bring them into cache anyway. `effects` are those of the body's statements.
std::optional<DeferredUpdate> find_deferred_update(const ir::Program& program,
                                                   const ir::Block& body,
                                                   const std::vector<ir::Effects>& effects,
                                                   std::size_t sweep, std::size_t task);

/// The name that an array's values have at statement `to` of a loop's body, if they had the name
/// `array` at statement `from`. The way may lead round the loop, and does if the two are one.
ir::ArrayId name_after_swaps(const ir::Block& body, std::size_t from, std::size_t to,
                             ir::ArrayId array);

}  // namespace tessel::passes
