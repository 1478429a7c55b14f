// Which statements of a loop's body must wait if some results come a trip late, and whether they
// can. See `defer_updates` in passes.h.
#pragma once

#include <optional>

#include "compiler/ir/effects.h"

namespace tessel::passes {

struct LateUses {
  /// Places in the body, rising. All can move down to the last, and nothing else in the loop looks
  /// at what they write. They only compute scalars and store them, as into a log.
  std::vector<std::size_t> statements;
  /// Those of their variables that the rest of the loop sets, and that must be kept meanwhile.
  std::set<ir::VariableId> kept;
};

/// The `results` are set by statement `round`. `effects` are those of the body's statements.
std::optional<LateUses> find_late_uses(const ir::Program& program, const ir::Block& body,
                                       const std::vector<ir::Effects>& effects, std::size_t round,
                                       const std::set<ir::VariableId>& results);

}  // namespace tessel::passes
