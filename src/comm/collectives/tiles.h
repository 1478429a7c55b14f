#pragma once

#include <cstdint>

#include "base/ids.h"

namespace tessel::collectives {

/// Of the members of a group, which are ranks, seats or machines.
using Run = RunOf<int>;

/// Who owns which tiles: consecutive runs in rank order, whose lengths differ by at most one.
class Ownership {
 public:
  /// Throws a UserError if there are fewer tiles than workers, so every worker has a tile.
  Ownership(int tiles, int workers);

  int tiles() const { return tiles_; }
  int workers() const { return workers_; }
  TileRun tiles_of(Rank rank) const { return {first_tile(rank), first_tile(rank + 1)}; }
  TileRun tiles_of(Run ranks) const { return {first_tile(ranks.begin), first_tile(ranks.end)}; }
  Rank owner_of(TileId tile) const {
    return Rank(((tile + std::int64_t{1}) * workers_ - 1) / tiles_);
  }

 private:
  TileId first_tile(std::int64_t rank) const { return TileId(rank * tiles_ / workers_); }

  int tiles_, workers_;
};

}  // namespace tessel::collectives
