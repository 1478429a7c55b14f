#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/ids.h"
#include "data/dense/layout.h"

namespace tessel::reductions {

/// Cuts the keys of a keyed reduction into bins: each tile of the target, in row-major order, into
/// stretches short enough to combine in the cache. Bins are numbered in tile order.
class Bins {
 public:
  static constexpr std::int64_t kKeys = 1 << 13;

  explicit Bins(dense::SharedLayout layout);

  const dense::Layout& layout() const { return *layout_; }
  std::int64_t keys() const { return first_key_.back(); }
  std::int64_t count() const { return first_bin_.back(); }
  /// For the tile after the last, `count()`.
  std::int64_t first_bin(TileId tile) const { return first_bin_[tile]; }
  TileId tile_of(std::int64_t bin) const;
  std::int64_t keys_in(TileId tile) const { return first_key_[tile + 1] - first_key_[tile]; }

  /// Keys that are consecutive both in the target's row-major order and in their bin.
  struct Stretch {
    std::int64_t first_key, count, offset;
  };
  /// Replaces `stretches` with those that make up a bin, in order.
  void find_stretches(std::int64_t bin, std::vector<Stretch>& stretches) const;

  /// Replaces row-major positions in the target by bin * kKeys + offset.
  void locate(std::span<std::int64_t> keys) const;

 private:
  /// The keys before `end`, and after the last segment's, are located by adding `shift`.
  struct Segment {
    std::int64_t end, shift;
  };

  void index_segments();
  void locate_by_layout(std::span<std::int64_t> keys) const;

  dense::SharedLayout layout_;
  std::vector<std::int64_t> first_key_, first_bin_;
  std::vector<Segment> segments_;           // None if there would be too many.
  std::vector<std::uint32_t> cell_starts_;  // The segment of each key that is a multiple of
  int cell_bits_ = 0;                       // 2 to this power.
  bool is_identity_ = false;                // No segment shifts.
};

}  // namespace tessel::reductions
