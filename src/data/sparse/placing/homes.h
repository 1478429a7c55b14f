#pragma once

#include <cstdint>
#include <vector>

#include "data/dense/layout.h"
#include "data/sparse/placing/weighted_layout.h"
#include "data/sparse/sorted.h"

namespace tessel::sparse {

/// A tile holds nonzeros in two bins. Those at `home` lie at positions that the tile owns, on the
/// operator's home side. `displaced` ones lie elsewhere, and need slots on both sides.
enum Bin : std::uint32_t { kHome, kDisplaced, kBinsPerTile };

inline std::uint32_t bin_of(std::uint32_t tile, Bin bin) { return tile * kBinsPerTile + bin; }

struct Homes {
  Bins bins;  // For each of this worker's entries.
  /// Whether each displaced nonzero lodges (heavy_lines.h), so that a product has no more exchanges
  /// in a row than it would have without them.
  bool all_lodge = false;
};

/// Sends each entry home, to the tile that owns its position on `side`, but for those of heavy
/// lines. If some tile would still be overloaded, its excess goes to any tiles with room instead.
/// So a heavy row or column is cut, and never gathered in one place. Collective.
Homes send_home(collectives::Team& team, const Sorted& matrix, Side side,
                const dense::Layout& layout, const dense::Layout& of_other_side);

}  // namespace tessel::sparse
