// Takes the indices of a private loop to the rows that they pick, and brings them back.
//
// Rays that are listed by event pick the times of every station, so each tile would need them all.
// Dealt out again by station, the rays of a tile pick only a few. An **errand** is one index on its
// way: its position, and then its own row of each operand.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "comm/collectives/setup.h"
#include "data/dense/patch.h"

namespace tessel::runtime {

/// Shares out indices evenly among the tiles, in the order of their keys.
class Deal {
 public:
  /// How many indices have each key, on all workers.
  Deal(std::span<const std::int64_t> counts, int tiles);

  /// The keys of its indices are among these: a first and an end.
  std::pair<std::int64_t, std::int64_t> keys_of(TileId tile) const;
  TileId tile_of(std::int64_t key, std::int64_t position) const;

 private:
  std::vector<std::int64_t> starts_;  // By key, and last their end.
  std::int64_t per_tile_ = 1;
};

/// The loop's region has one dimension. `set_out` and `come_back` are collective.
class Errands {
 public:
  /// An operand that has a row for each index.
  struct Load {
    dense::Box first_row;  // That of position 0.
    int dimension = 0;     // Which the index follows.
    std::size_t element_bytes = 0;
    bool writes = false;
  };
  /// Where the rows lie on a tile whose own indices they are.
  using Home = std::function<const dense::Patch&(TileId, std::size_t load)>;
  struct Errand {
    std::int64_t key, position;
    TileId home, tile;
  };

  Errands(collectives::Team& team, std::vector<Load> loads, Home home);

  static std::size_t bytes_of_each(std::span<const Load> loads);

  void set_out(std::span<const Errand> errands);
  /// Those that have come to one of this worker's tiles, by their keys.
  std::span<Errand* const> at(TileId tile) const;
  dense::Patch patch_of(Errand& errand, std::size_t load) const;
  void come_back();

 private:
  dense::Box row_of(const Errand& errand, std::size_t load) const;
  void for_each_in(std::span<std::byte> records, const std::function<void(Errand&)>& visit) const;

  collectives::Team& team_;
  std::vector<Load> loads_;
  Home home_;
  std::vector<std::size_t> offsets_;  // Of each row from its errand, and last of the next errand.
  std::vector<collectives::Parcel> here_;
  std::vector<Errand*> sorted_;
};

}  // namespace tessel::runtime
