#pragma once

#include <functional>

#include "base/ids.h"
#include "data/dense/affine.h"
#include "data/dense/layout.h"

namespace tessel::dense {

/// Shares a sweep's positions among the tiles. Each gets those that `anchor` maps into its box of
/// `layout`, whose outer tiles count as endless. Nothing is tabulated, so it is free to make.
class Partition {
 public:
  Partition() = default;
  /// `anchor` maps to indices, each of which depends on at most one dimension of the sweep.
  /// The layout must outlive the partition.
  /// Along the `spanned` dimensions each share is stretched over the whole, so shares may overlap.
  Partition(const Box& whole, const Layout& layout, const Affine& anchor,
            std::vector<int> spanned = {})
      : whole_(whole), layout_(&layout), anchor_(anchor), spanned_(std::move(spanned)) {}

  const Box& whole() const { return whole_; }
  const Layout& layout() const { return *layout_; }
  const Affine& anchor() const { return anchor_; }
  bool overlaps() const { return !spanned_.empty(); }

  Box share(TileId tile) const;

  using Visit = std::function<void(TileId, const Box&)>;
  /// One tile of each of the layout's groups will do for an estimate.
  enum class Extent { all, one_of_each_group };
  /// Calls `visit(tile, share)`, in tile order, for the shares that are not empty and are `wanted`.
  /// `wanted` must hold for a box if it holds for any part of it; it prunes the search.
  void search(const std::function<bool(const Box&)>& wanted, const Visit& visit,
              Extent extent = Extent::all) const;

 private:
  enum class Side { left, right };
  Box side_of(const Cut& cut, Side side, Box box) const;
  Box stretched(Box share) const;

  Box whole_;
  const Layout* layout_ = nullptr;
  Affine anchor_;
  std::vector<int> spanned_;
};

}  // namespace tessel::dense
