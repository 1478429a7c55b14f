// From row-major positions to tiles and blocks. Set-up asks this about every nonzero, so it keeps
// recent answers and avoids division.
#pragma once

#include <cstdint>
#include <optional>

#include "base/ids.h"
#include "comm/scatter/leaves.h"
#include "data/dense/blocks.h"
#include "data/dense/layout.h"
#include "data/sparse/by_tile.h"
#include "data/sparse/large_vector.h"

namespace tessel::sparse {

/// A position within its tile, as its block times Blocks::kMostElements, plus its offset there.
using Address = std::uint32_t;

/// Throws a UserError if the tile is too large for addresses.
dense::Blocks addressable_blocks(const dense::Layout& layout, TileId tile);

class Locator {
 public:
  explicit Locator(const dense::Layout& layout);

  TileId owner(std::int64_t position) {
    const std::int64_t line = line_of(position);
    Run& run = recent_[line & (recent_.size() - 1)];
    if (!run.contains(position)) find_owner(position, run);
    return run.owner;
  }

  /// The order in which positions travel: the owner is in the upper half, and the address in the
  /// lower.
  std::uint64_t place(std::int64_t position) {
    Run& run = recent_[line_of(position) & (recent_.size() - 1)];
    if (!run.contains(position) || run.address == kUnknown) find_address(position, run);
    return std::uint64_t(run.owner) << 32 | (run.address + Address(position - run.first));
  }

 private:
  static constexpr Address kUnknown = UINT32_MAX;

  /// Consecutive positions with one owner, and if their address is known, in one block.
  struct Run {
    std::int64_t first = 0, end = 0;
    TileId owner;
    Address address = kUnknown;
    bool contains(std::int64_t position) const { return position >= first && position < end; }
  };

  /// Only picks a place among the recent runs, so it need not be exact.
  std::int64_t line_of(std::int64_t position) const {
    return std::int64_t((double(position) + 0.5) * per_line_);
  }
  const dense::Blocks& blocks_of(TileId tile);
  void find_owner(std::int64_t position, Run& run);
  void find_address(std::int64_t position, Run& run);

  const dense::Layout& layout_;
  dense::Box whole_;
  double per_line_;
  LargeVector<Run> recent_;
  TileId last_owner_;
  dense::Box last_box_;
  ByTile<std::optional<dense::Blocks>> blocks_;
};

/// Leaf i stands for the element at `positions[i]`, by its address.
scatter::Leaves leaves_at(const dense::Layout& layout, std::span<const std::int64_t> positions);

}  // namespace tessel::sparse
