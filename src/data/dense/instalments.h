// A halo message to another machine is cut into instalments, in the order in which a sweep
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

/// Whether a worker's sweep of so many elements takes long enough to hide a message.
bool can_hide_a_message(std::int64_t elements);

/// Cuts up the boxes of one message, from the worker that has `tiles`. Instalment k is complete
/// once a sweep has done k + 1 eighths of that worker's blocks. Those that would be short join
/// later ones. But among many `machines`, what is ready before the last eighth does not wait for
/// it: a machine then has neighbours on most sides, and its tiles' faces would all queue for its
/// link. A message that cannot go ahead at all has no portions.
std::vector<Portion> cut_into_instalments(const Layout& layout, TileRun tiles,
                                          std::span<const TileBox> boxes, std::size_t element_bytes,
                                          int machines);

}  // namespace tessel::dense
