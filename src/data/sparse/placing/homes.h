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

/// A bin for each of this worker's entries: home, on the tile that owns its position on `side`.
/// But if that would overload some tile, its excess goes to tiles with room. So a heavy
/// row or column is cut, and never gathered in one place. Collective.
Bins send_home(collectives::Team& team, const Sorted& matrix, Side side,
               const dense::Layout& layout);

}  // namespace tessel::sparse
