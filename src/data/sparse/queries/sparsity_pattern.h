#pragma once

#include <bitset>
#include <cstdint>
#include <map>
#include <vector>

#include "base/derived_seal.h"
#include "data/sparse/sorted.h"

namespace tessel::sparse {

using Dimensions = std::bitset<dense::kMaxRank>;

/// What traversals have worked out about a pattern, whatever the values in it. Arrays with the same
/// keys share one, so its address stands for the pattern. Nothing here communicates.
///
/// Seen along some of its dimensions, a tile's entries fall on fewer positions: the rows that they
/// touch, say. Those are its slots, numbered in row-major order.
class SparsityPattern {
 public:
  struct Slots {
    /// Row-major positions in the box of those dimensions.
    std::vector<std::int64_t> positions;
    /// Each entry's slot; but from `lines`, where each slot's entries end.
    LargeVector<std::uint32_t> numbers;
    TESSEL_FIELDS(positions, numbers)
  };
  struct SlotsOfTiles {
    std::vector<Slots> tiles;
    DerivedSeal seal;
  };

  /// Says which of two was made first, alike on all workers.
  const std::uint64_t serial = next_serial();

  /// For each of this worker's tiles. `entries` are those of any array that has this sparsity
  /// pattern.
  const std::vector<Slots>& slots(const Sorted& entries, Dimensions dimensions);
  /// The same for the first few dimensions, in which a slot's entries are consecutive.
  const std::vector<Slots>& lines(const Sorted& entries, Dimensions dimensions);

 private:
  static std::uint64_t next_serial();

  std::map<unsigned long, SlotsOfTiles> slots_, lines_;
};

/// The distinct positions, and the slot of each one given.
SparsityPattern::Slots number_in_order(std::span<const std::int64_t> positions);

Dimensions column_dimensions(const Shape& shape);

/// The shape's positions, with only 0 left in all but these dimensions.
dense::Box box_along(const Shape& shape, Dimensions dimensions);

}  // namespace tessel::sparse
