#pragma once

#include <cstdint>
#include <vector>

#include "data/dense/array.h"
#include "runtime/reads.h"
#include "runtime/threads.h"

namespace tessel::runtime {

/// The hashes of this worker's elements of a dense array, in blocks of about 256 kB, so that a part
/// can be checked by itself. A block has rows of up to 4 kB, and is as even as may be in the other
/// dimensions: a loop may walk along any. Ghosts are left out, since a halo renews them.
class HashedBlocks {
 public:
  HashedBlocks(const dense::Array& array, Threads& threads);

  /// Whether the blocks that `reads` touches still have their hashes.
  bool match(const dense::Array& array, const Reads& reads, Threads& threads) const;

 private:
  /// The blocks of one tile.
  struct Grid {
    dense::Point extents{};  // Of a block.
    dense::Box numbers;      // Has a position for each block.
    std::vector<std::uint64_t> hashes;
  };

  static std::uint64_t hash(const dense::Tile& tile, const Grid& grid, std::int64_t block);
  static std::vector<std::int64_t> blocks_read(const dense::Tile& tile, const Grid& grid,
                                               const Reads& reads);

  std::vector<Grid> grids_;
};

}  // namespace tessel::runtime
