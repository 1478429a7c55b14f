#pragma once

#include <vector>

#include "runtime/binding.h"

namespace tessel::runtime {

/// Gives a product the blocks of its vector, for one plan::Feed. If those lie in arrays, the
/// product reads them there where it can, since it may want few of them. Otherwise they are packed.
class Feeder {
 public:
  explicit Feeder(const plan::Sweep& sweep, const plan::Feed& feed, const plan::Plan& plan);

  void begin(const Binding& binding, TileId first_tile);
  /// Comes before the stage's kernels run on a block.
  void clear(const kernel::Block& block) const;
  void feed(BoundProduct& product, int tile, std::int64_t number, const dense::Box& box,
            const kernel::Block& block) const;

 private:
  /// How far each position of a block lies from its first. The largest block's serve the others,
  /// since blocks are cut along only one dimension.
  struct Places {
    dense::Point step{}, extents{};
    std::vector<std::uint16_t> offsets;  // None if they do not fit.
  };

  dense::Patch patch_of(const kernel::View& view) const;
  void pack(const dense::Box& box, const kernel::Block& block) const;

  const plan::Feed& feed_;
  std::int64_t part_bytes_ = 0;
  std::vector<Places> places_;  // By this worker's tiles.
};

}  // namespace tessel::runtime
