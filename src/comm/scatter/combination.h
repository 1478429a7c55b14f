// Turns the fixed tree into moves, for tiles that each have only some of the elements.
#pragma once

#include <span>

#include "base/ids.h"
#include "comm/scatter/moves.h"

namespace tessel::scatter {

/// What one node of the fixed tree has of a row of roots, or wants of it.
struct Contribution {
  TileId tile = 0;  // Any tile of the node.
  std::size_t count = 0;
  Selection roots;     // Distinct. Its row is not used.
  Selection elements;  // Where they lie, in the same order.
};

/// What becomes of a root that one half of a node lacks.
enum class Gaps {
  skipped,  // The other half's element is taken as it is.
  zeros,    // It may be added to a zero, which spares most lists. For sums only.
};

/// Adds moves that combine the contributions in register 0, and returns how many roots they reach.
/// With Gaps::zeros the register must start as zeros; otherwise other roots are left alone.
///
/// The contributions are in order of tile, and their roots are below `roots`, which should be few
/// enough for the cache.
std::size_t plan_combination(std::span<const Contribution> contributions, Index roots, Gaps gaps,
                             Moves& moves);

}  // namespace tessel::scatter
