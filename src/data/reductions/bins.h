#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "comm/scatter/piece.h"
#include "data/dense/layout.h"

namespace tessel::reductions {

using scatter::Arena;
using scatter::Piece;

/// Cuts the keys of a keyed reduction into bins: each tile of the target, in row-major order, into
/// the blocks of scatter::Piece. Bins are numbered in tile order, by a formula, so that nothing
/// need be kept for each tile. That leaves some numbers unused.
class Bins {
 public:
  static constexpr std::int64_t kKeys = Piece::kRoots;

  explicit Bins(dense::SharedLayout layout);

  const dense::Layout& layout() const { return *layout_; }
  const dense::SharedLayout& shared_layout() const { return layout_; }
  std::int64_t keys() const { return keys_; }
  /// Above every bin's number.
  std::int64_t count() const { return count_; }
  /// With only the owner and the block filled in.
  Piece::Label label(std::int64_t bin) const;

  /// Keys that are consecutive both in the target's row-major order and in their bin.
  struct Stretch {
    std::int64_t first_key, count, offset;
  };
  /// Replaces `stretches` with those that make up a bin, in order. An unused one has none.
  void find_stretches(const Piece::Label& bin, std::vector<Stretch>& stretches) const;

  /// Replaces row-major positions in the target by bin * kKeys + offset.
  void locate(std::span<std::int64_t> keys) const;

 private:
  /// Up to so many tiles, tables spare searches of the layout.
  static constexpr int kMostIndexedTiles = dense::Layout::kGroups;

  /// The keys before `end`, and after the last segment's, are located by adding `shift`.
  struct Segment {
    std::int64_t end, shift;
  };

  struct Found {
    TileId tile;
    dense::Box box;
    std::int64_t first_bin = 0;
  };

  std::int64_t first_bin(TileId tile, std::int64_t keys_before) const;
  Found find_tile(auto is_left) const;
  void index_segments();
  void locate_by_layout(std::span<std::int64_t> keys) const;

  dense::SharedLayout layout_;
  std::int64_t keys_, count_;
  std::vector<std::int64_t> first_bins_;    // By tile.
  std::vector<Segment> segments_;           // None if there would be too many.
  std::vector<std::uint32_t> cell_starts_;  // The segment of each key that is a multiple of
  int cell_bits_ = 0;                       // 2 to this power.
  bool is_identity_ = false;                // No segment shifts.
};

}  // namespace tessel::reductions
