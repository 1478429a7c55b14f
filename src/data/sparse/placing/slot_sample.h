#pragma once

#include <functional>
#include <vector>

#include "data/sparse/placing/weighted_layout.h"
#include "data/sparse/sorted.h"

namespace tessel::sparse {

inline std::int64_t position_of(Key key, Side side) {
  return side == Side::rows ? key.row : key.column;
}

/// Foretells the slots that a placement would need on one side, without moving the nonzeros. It
/// follows all the entries of a few positions, some hundreds or thousands for each tile.
class SlotSample {
 public:
  struct Slot {
    std::int64_t position, tile;
    auto operator<=>(const Slot&) const = default;
  };
  /// Where an entry would go, given its key and its number among this worker's.
  using TileOf = std::function<TileId(Key, std::size_t)>;

  SlotSample(const Sorted& matrix, Side side, int tiles);

  Side side() const { return side_; }
  /// How many slots each of the sample's stands for.
  std::int64_t rate() const { return rate_; }
  /// The sample's slots on this worker's tiles. Collective.
  std::vector<Slot> slots(collectives::Team& team, const TileOf& tile_of) const;

 private:
  Side side_;
  std::int64_t rate_;  // A power of 2.
  std::vector<std::pair<Key, std::size_t>> entries_;
};

}  // namespace tessel::sparse
