// A long halo message to another machine is cut into instalments, in the order in which a sweep
// computes its elements. All but the last can then travel while the sweep goes on.
#pragma once

#include <span>
#include <vector>

#include "comm/collectives/tiles.h"
#include "data/dense/layout.h"

namespace tessel::dense {

constexpr int kInstalments = 8;

struct TileBox {
  TileId tile;
  Box box;
};

struct Portion {
  std::size_t of;  // Which of the message's boxes it is cut from.
  Box box;
  int instalment;
};

/// Cuts up the boxes of one message, from the worker that has `tiles`. Instalment k is complete
/// once a sweep has done k + 1 eighths of that worker's blocks. Those that would be short join
/// later ones. A short message is not cut at all, and has no portions.
std::vector<Portion> cut_into_instalments(const Layout& layout, TileRun tiles,
                                          std::span<const TileBox> boxes,
                                          std::size_t element_bytes);

}  // namespace tessel::dense
