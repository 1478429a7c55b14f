#pragma once

#include <cstdint>
#include <vector>

#include "arrays/layout.h"

namespace tessel::reductions {

/// Cuts the keys of a keyed reduction into bins: each tile of the target, in row-major order, into
/// stretches short enough for 16-bit offsets. Bins are numbered in tile order.
class Bins {
 public:
  static constexpr std::int64_t kKeys = 1 << 16;

  explicit Bins(arrays::SharedLayout layout);

  const arrays::Layout& layout() const { return *layout_; }
  std::int64_t keys() const { return first_key_.back(); }
  std::int64_t count() const { return first_bin_.back(); }
  /// For the tile after the last, `count()`.
  std::int64_t first_bin(int tile) const { return first_bin_[tile]; }
  int tile_of(std::int64_t bin) const;
  std::int64_t keys_in(int tile) const { return first_key_[tile + 1] - first_key_[tile]; }
  /// How many keys all earlier tiles have. In an ordered layout that is the tile's first key.
  std::int64_t first_key(int tile) const { return first_key_[tile]; }

  /// Replaces row-major positions in the target by bin * kKeys + offset.
  void locate(std::int64_t* keys, std::int64_t count) const;

 private:
  arrays::SharedLayout layout_;
  std::vector<std::int64_t> first_key_, first_bin_;
};

}  // namespace tessel::reductions
