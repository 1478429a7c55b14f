#pragma once

#include "data/dense/box.h"

namespace tessel::dense {

/// The canonical cut of a tile's box into blocks, and their order. Reductions group their elements
/// by it, so it depends on its constructor's arguments alone.
///
/// Blocks hold whole rows where those fit. They follow row-major order if `ordered` or if the rank
/// is below 3. Otherwise the box is walked in strips of its second-last dimension, so that the
/// planes that a stencil reads again are still in the L2 cache. Either way, if p <= q in every
/// dimension then p's block does not come after q's.
///
/// A block has at most `grain` elements. A fine grain is for elements that bring much else into the
/// cache, such as their nonzeros, so its strips are narrow too.
class Blocks {
 public:
  static constexpr std::int64_t kMostElements = 2048, kStripElements = 16384, kSlabBlocks = 32;

  Blocks() = default;
  explicit Blocks(const Box& box, bool ordered = false, std::int64_t grain = kMostElements);

  const Box& box() const { return box_; }
  std::int64_t count() const { return count_; }
  /// The size of the largest block.
  std::int64_t most_elements() const;
  bool has_whole_rows() const { return counts_[box_.rank - 1] == 1; }
  Box operator[](std::int64_t block) const;
  /// The same, a word at a time. Copying a Box that was just built would stall the processor until
  /// all earlier stores, those of the last block's kernels too, had reached the cache.
  void get_bounds(std::int64_t block, std::int64_t* low, std::int64_t* high) const;

  /// Slab s is the blocks first_of_slab(s) <= b < first_of_slab(s + 1).
  std::int64_t slabs() const { return divide_up(count_, kSlabBlocks); }
  std::int64_t first_of_slab(std::int64_t slab) const {
    return std::min(count_, slab * kSlabBlocks);
  }

  struct Place {
    std::int64_t block;
    std::int32_t offset;  // In the block's row-major order, as in a column.
  };
  /// Where a position of the box lies. Costs a division or two for each dimension that is cut.
  Place locate(const Point& position) const;

 private:
  Box box_;
  Point shape_{}, counts_{};  // A whole block's extents, and the blocks along each dimension.
  std::int64_t count_ = 0;
  std::int64_t strip_ = 0;   // Blocks across a strip, or 0 if there are no strips.
  std::int64_t planes_ = 1;  // The product of `counts_` before the second-last dimension.
};

}  // namespace tessel::dense
