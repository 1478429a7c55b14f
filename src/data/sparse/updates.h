// Stores to single elements of a sparse array wait in lists, and are sorted into it only when it is
// next read. So building a matrix in a loop costs about one sort. Each element takes its stores
// and sums in the program's order, as a dense array's would, so no bit depends on when that is.
#pragma once

#include <span>
#include <vector>

#include "data/sparse/sorted.h"

namespace tessel::sparse {

/// The stores that one tile has made. Positions are row-major.
struct UpdateList {
  LargeVector<std::int64_t> positions;
  LargeVector<std::byte> values;
  /// A store's *turn* is its number in the program's order, counted over all tiles, with skipped
  /// stores too. No other store has its turn among those of a run.
  struct Run {
    static constexpr std::int64_t kStores = -1;

    std::int64_t first_turn, end_turn;
    std::size_t end;             // In the list.
    std::int64_t sum = kStores;  // If its statement adds, the turn at which that starts.
  };
  std::vector<Run> runs;
};

/// What one statement stores or adds, and then what the statements that are appended do.
struct Updates {
  bool adds = false;              // Whether any of them does.
  std::int64_t turns = 0;         // On all tiles.
  std::vector<UpdateList> tiles;  // This worker's.

  /// Gives the one statement the values whose positions are not negative. The first of them all has
  /// `turn`, and the others follow it. Different tiles may do so at once.
  void take(int tile, std::int64_t turn, std::span<const std::int64_t> more,
            const char* their_values, std::size_t bytes);
  void append(Updates later);

  /// One tile's share as plain bytes, and back.
  std::size_t image_bytes(int tile) const;
  void write_image(int tile, const ByteSink& sink) const;
  void add_tile_from(std::span<const std::byte> image, std::size_t element_bytes);
};

/// The terms that one statement has for an element are summed in 64 bits, in an order that depends
/// only on the tiles. The total is rounded, and then added to the element. Collective.
Sorted apply_updates(collectives::Team& team, Sorted old, Updates updates, Zeros zeros);

}  // namespace tessel::sparse
