// The elements of dense arrays as the roots of a scatter plan.
#pragma once

#include "base/ids.h"
#include "comm/scatter/scatter.h"
#include "data/dense/array.h"

namespace tessel::dense {

/// Finds the roots of arrays with one layout and format. A root's index is how many elements it
/// lies after its tile's first in memory, ghosts included, so tiles are read and written where they
/// lie.
class RootFinder {
 public:
  /// A replicated array's roots are those of tile 0, or of the tile that has the `copy` to be read.
  RootFinder(const Layout& layout, Format format, int copy = 0);

  scatter::Root operator()(const Point& position) {
    if (!box_.contains(position)) find_tile(position);
    return {tile_, scatter::Index(stored_.offset_of(position) - first_)};
  }
  /// For a row-major position. There is no root outside the region.
  scatter::Root operator()(std::int64_t position) {
    if (position < 0 || position >= size_) return {};
    return (*this)(whole_.position_at(position));
  }

 private:
  void find_tile(const Point& position);

  const Layout& layout_;
  Format format_;
  TileId copy_;
  Box whole_;
  std::int64_t size_;

  TileId tile_;  // The last that was found.
  Box box_, stored_;
  std::int64_t first_ = 0;  // Where it starts among what is stored.
};

/// Where a tile's root 0 lies.
inline char* first_root(const Tile& tile) { return tile.patch.at(tile.box.low); }

/// Does a fetch's `begin`, `put` and `start`.
void start_fetch(scatter::Fetch& fetch, const Array& source);

}  // namespace tessel::dense
