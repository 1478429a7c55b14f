// Stores to single elements of a sparse array wait in lists, and are sorted into it only when it is
// next read. So building a matrix in a loop costs about one sort.
#pragma once

#include <span>
#include <vector>

#include "data/sparse/sorted.h"

namespace tessel::sparse {

enum class Collisions : std::int64_t {
  last_wins,  // By their turns.
  add,        // In an order that depends only on the tiles. Single precision is rounded once.
};

/// The stores that one tile has made. Positions are row-major.
struct UpdateList {
  /// Takes the values whose positions are not negative. A store's *turn* is its number in the
  /// program's order, counted over all tiles, with skipped stores too. The first of these has
  /// `turn`, and the others follow it.
  void add(std::int64_t turn, std::span<const std::int64_t> more, const char* their_values,
           std::size_t bytes);

  LargeVector<std::int64_t> positions;
  LargeVector<std::byte> values;
  /// No other store has its turn among those of a run.
  struct Run {
    std::int64_t first_turn, end_turn;
    std::size_t end;  // In the list.
  };
  std::vector<Run> runs;
};

struct Updates {
  Collisions collisions = Collisions::last_wins;  // From turn 0.
  std::int64_t turns = 0;                         // On all tiles.
  std::vector<UpdateList> tiles;                  // This worker's.

  std::vector<std::int64_t> switches;  // The turns from which the other kind takes over.

  Collisions collisions_at(std::int64_t turn) const;
  /// `later` has no switches.
  void append(Updates later);

  /// One tile's share as plain bytes, and back.
  std::size_t image_bytes(int tile) const;
  void write_image(int tile, const ByteSink& sink) const;
  void add_tile_from(std::span<const std::byte> image, std::size_t element_bytes);
};

/// Collective.
Sorted apply_updates(collectives::Team& team, Sorted old, Updates updates, Zeros zeros);

}  // namespace tessel::sparse
