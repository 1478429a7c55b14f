// A dense distributed array: this worker's tiles of it.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "base/ids.h"
#include "base/types/type.h"
#include "data/dense/changes.h"
#include "data/dense/layout.h"
#include "data/dense/patch.h"

namespace tessel::dense {

/// What an array is, apart from its region and values.
struct Format {
  std::size_t element_bytes = 0;
  Point below{}, above{};  // Ghost widths.
  bool corners = false;    // Whether ghosts beyond two faces at once are kept fresh.
  Border border = Border::none;
  Bytes border_value;  // Of a constant border.

  bool has_ghosts() const { return below != Point{} || above != Point{}; }
  /// What a tile with this box has memory for: its ghosts too, and any padding of its rows.
  Box stored_box(const Box& box) const;
  /// Whether what was planned for one suits the other. A border's value is read when it is used.
  bool lies_like(const Format& other) const {
    return element_bytes == other.element_bytes && below == other.below && above == other.above &&
           corners == other.corners && border == other.border;
  }
  bool operator==(const Format&) const = default;
};

struct Tile {
  TileId number;
  /// The layout's box; but a worker's first tile of a replicated array holds the whole region.
  Box box;
  Patch patch;  // Covers the box and its ghosts.
  Changes changes;
  Buffer memory;
};

/// Rows that have ghosts are padded so that their first elements lie on cache lines. Without
/// ghosts a tile's elements are in row-major order with no gaps.
class Array {
 public:
  Array(SharedLayout layout, Format format, TileRun owned, Contents start = Contents::zeros);

  const Layout& layout() const { return *layout_; }
  const SharedLayout& shared_layout() const { return layout_; }
  const Region& region() const { return layout_->region(); }
  const Format& format() const { return format_; }
  std::size_t element_bytes() const { return format_.element_bytes; }

  TileRun owned() const { return owned_; }
  /// One for each tile that this worker owns, empty ones too.
  std::span<const Tile> tiles() const { return tiles_; }
  const Tile& tile(TileId number) const { return tiles_[number - owned_.begin]; }

  /// Whatever writes elements says so, on every worker, whether or not that worker stored any.
  void mark_written();
  /// The same, but a checkpoint will store only what is then named to `mark_box_written`.
  void mark_partly_written();
  void mark_box_written(TileId number, const Box& box) {
    tiles_[number - owned_.begin].changes.add(box, version_);
  }
  std::span<const Changes::Extent> seal_changes(TileId number) {
    return tiles_[number - owned_.begin].changes.seal(element_bytes());
  }
  /// Changes with each write, on all workers at once. No two arrays with different values share
  /// one. It is 0 until the first write.
  std::uint64_t version() const { return version_; }

  /// The same on every worker.
  bool ghosts_are_fresh() const { return fresh_; }
  void mark_ghosts_fresh() { fresh_ = true; }

  /// Whether both have one layout, element size and ghost widths.
  bool can_swap_with(const Array& other) const;
  /// Trades values, by trading memory.
  void swap_values(Array& other);
  /// Takes the memory of one that an earlier run in this process has left, if the two lie alike.
  /// That counts as no write.
  [[nodiscard]] bool take_memory_of(Array& earlier);

 private:
  void allocate(Tile& tile, Contents start) const;
  void fill_border();

  SharedLayout layout_;
  Format format_;
  TileRun owned_;
  std::vector<Tile> tiles_;
  std::uint64_t version_ = 0;
  bool fresh_ = false;
  std::optional<Bytes> border_held_;  // By the ghosts outside the region, if they have one value.
};

/// Calls `visit` for disjoint boxes that together are the positions of `box` outside `inner`.
void for_each_outside(Box box, const Box& inner, const std::function<void(const Box&)>& visit);

}  // namespace tessel::dense
