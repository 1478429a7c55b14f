// A layout cuts a region's positions into T boxes, the tiles.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/ids.h"
#include "data/dense/box.h"

namespace tessel::dense {

/// The tiles are the leaves of a k-d tree, from left to right, so tiles with near numbers lie near
/// one another and every query takes logarithmic time. A tile may be empty.
class Layout {
 public:
  /// The first `left_tiles` tiles get the positions below `position` in `dimension`.
  struct Cut {
    std::int64_t position = 0;
    std::int32_t dimension = 0, left_tiles = 0;
    bool operator==(const Cut&) const = default;
  };
  /// Chooses a cut of `box`, which `tiles` (at least 2) tiles from `first_tile` on will share. It
  /// gives each side a tile at least, and is called for a node, then its left side, then its right.
  using Cutter = std::function<Cut(const Box& box, TileId first_tile, int tiles)>;

  Layout(const Region& region, int tiles, const Cutter& cutter);

  /// A cut that is not the balanced one for its box. Nodes are numbered as in `cuts()`.
  struct Departure {
    std::int64_t node = 0;
    Cut cut;
  };

  /// Cuts the longest dimension, but counts the last as shorter than it is, and gives up surface
  /// for balance when a dimension is too short to cut evenly.
  static Cut balanced_cut(const Box& box, int tiles);
  /// Nearly equal tiles with small surfaces, which keep rows whole where they can.
  static Layout balanced(const Region& region, int tiles);
  /// Nearly equal tiles whose order is row-major order.
  static Layout in_order(const Region& region, int tiles);
  /// The same, but only so many `owners`, evenly spaced among the tiles, have anything.
  static Layout in_order(const Region& region, int tiles, int owners);
  /// Cuts the first `free_rank` dimensions for as long as that is nearly even, and is balanced
  /// below.
  static Layout in_members(const Region& region, int tiles, int free_rank);
  /// Tile 0 has the whole region, and every other worker holds and computes a copy of it. Whatever
  /// stores into tile 0 alone must then call `replicate` (data/dense/transfer.h).
  static Layout replicated(const Region& region, int tiles);
  /// From the `cuts()` of an earlier layout.
  static Layout from_cuts(const Region& region, const std::vector<Cut>& cuts, bool replicated);
  /// From its `departures()`, unless it was replicated.
  static Layout from_departures(const Region& region, int tiles, const std::vector<Departure>& all);
  /// Cuts another region of the same rank at the same indices as this layout.
  Layout carried_to(const Region& region) const;

  const Region& region() const { return region_; }
  int tiles() const { return static_cast<int>(cuts_.size()) + 1; }
  bool is_replicated() const { return replicated_; }
  /// Whether going through the tiles in turn, each in row-major order, is row-major order.
  bool is_ordered() const { return ordered_; }
  /// The tree: each node, then its left side, then its right side.
  const std::vector<Cut>& cuts() const { return cuts_; }
  /// What to send or save in place of those: few, where most of the tree is balanced.
  std::vector<Departure> departures() const;

  Box box(TileId tile) const;
  /// How many positions the tiles before this one have. It may be the one after the last.
  std::int64_t size_before(TileId tile) const;
  /// The tile that has `position`, or the nearest if it is outside the region.
  TileId owner(const Point& position) const {
    int first = 0;
    for (int node = 0, count = tiles(); count > 1;) {
      const Cut& cut = cuts_[node];
      if (position[cut.dimension] < cut.position) {
        node += 1;
        count = cut.left_tiles;
      } else {
        node += cut.left_tiles;
        first += cut.left_tiles;
        count -= cut.left_tiles;
      }
    }
    return first;
  }
  /// Calls `visit(tile, the positions that it shares with box)` for each tile that shares any, in
  /// tile order.
  void for_each_overlap(const Box& box, const std::function<void(TileId, const Box&)>& visit) const;

  bool operator==(const Layout&) const = default;

 private:
  void build(const Box& box, TileId first_tile, int tiles, const Cutter& cutter);

  Region region_;
  std::vector<Cut> cuts_;
  bool replicated_ = false, ordered_ = true;
};

using SharedLayout = std::shared_ptr<const Layout>;

}  // namespace tessel::dense
