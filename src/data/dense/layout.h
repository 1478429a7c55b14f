// A layout cuts a region's positions into T boxes, the tiles.
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "base/ids.h"
#include "data/dense/cuts.h"

namespace tessel::dense {

/// The tiles are the leaves of a k-d tree, from left to right, so tiles with near numbers lie near
/// one another and every query takes logarithmic time. A tile may be empty.
///
/// The tree follows from a short recipe. Only its top is tabulated, down to about kGroups groups of
/// tiles, and a query works out the cuts below. So a layout's size does not grow with the job,
/// unless its recipe chooses cuts inside the groups.
class Layout {
 public:
  static constexpr int kGroups = 1024;

  /// The cut of the node that has these tiles, in place of the rule's.
  struct ChosenCut {
    TileId first;
    int tiles = 0;
    Cut cut;
    bool operator==(const ChosenCut&) const = default;
  };
  struct Recipe {
    /// What is cut. The last dimensions of the layout's own region are cut at the same indices.
    Region model;
    CutRule rule;
    /// Each node before its left side, and that before its right. A node inside a group can be
    /// chosen only if its parent is.
    std::vector<ChosenCut> chosen;
    /// Tile 0 has the whole region, and every other worker holds and computes a copy of it.
    /// Whatever stores into tile 0 alone must then call `replicate` (data/dense/transfer.h).
    bool replicated = false;
    /// A tile has about so many blocks at least, since its work is too much for fewer (blocks.h).
    int least_blocks = 1;
    bool operator==(const Recipe&) const = default;
  };

  Layout(const Region& region, int tiles, Recipe recipe);

  static Layout by_rule(const Region& region, int tiles, CutRule rule) {
    return {region, tiles, {region, rule}};
  }
  static Layout balanced(const Region& region, int tiles) { return by_rule(region, tiles, {}); }
  static Layout in_order(const Region& region, int tiles) {
    return by_rule(region, tiles, {CutRule::Kind::in_order});
  }
  /// The same, but only so many `owners`, evenly spaced among the tiles, have anything.
  static Layout on_few(const Region& region, int tiles, int owners);
  static Layout replicated(const Region& region, int tiles) {
    return {region, tiles, {region, {CutRule::Kind::undivided}, {}, true}};
  }
  /// Cuts another region at the same indices. It may have more dimensions, in front.
  Layout carried_to(const Region& region) const { return {region, tiles_, recipe_}; }

  const Region& region() const { return region_; }
  int tiles() const { return tiles_; }
  const Recipe& recipe() const { return recipe_; }
  bool is_replicated() const { return recipe_.replicated; }

  /// Whether going through the tiles in turn, each in row-major order, is row-major order.
  bool is_ordered() const { return summary().is_ordered; }
  /// If not, every tile that has anything has whole lines along that dimension.
  bool cuts(int dimension) const { return summary().is_cut[dimension]; }
  /// The most positions that a tile has.
  std::int64_t fullest() const { return summary().fullest; }

  Box box(TileId tile) const;
  /// Of the tile's Blocks.
  std::int64_t grain(TileId tile) const;
  /// The tile that has `position`, or the nearest if it is outside the region.
  TileId owner(const Point& position) const {
    if (tiles_ > kGroups) return owner_among_many(position);
    TileId first;
    for (int row = 0, count = tiles_; count > 1;) {
      const Cut& cut = table_[row].cut;
      if (position[cut.dimension] < cut.position) {
        row += 1;
        count = cut.left_tiles;
      } else {
        row += cut.left_tiles;
        first += cut.left_tiles;
        count -= cut.left_tiles;
      }
    }
    return first;
  }
  /// Calls `visit(tile, the positions that it shares with box)` for each tile that shares any, in
  /// tile order.
  void for_each_overlap(const Box& box, const std::function<void(TileId, const Box&)>& visit) const;

  /// A place in the tree, which starts at its root and goes down.
  class Node {
   public:
    explicit Node(const Layout& layout);

    const Box& box() const { return box_; }
    TileId first() const { return first_; }
    int tiles() const { return tiles_; }
    /// Whether it is one of the layout's groups, or inside one.
    bool is_in_group() const { return std::int64_t{tiles_ - 1} * kGroups < layout_->tiles_; }

    /// These need two tiles at least.
    const Cut& cut() const { return cut_; }
    void descend(bool to_the_left);
    Node child(bool on_the_left) const;

   private:
    friend Layout;
    void find_cut();
    void set_cut(const Cut& of_model);

    const Layout* layout_;
    Box box_, model_box_;
    TileId first_;
    int tiles_, row_ = 0;  // In the table, or kBelowTable.
    Cut cut_;
    std::int64_t model_position_ = 0;
  };

  /// With more than kGroups tiles, the same boxes by different recipes count as different.
  bool operator==(const Layout& other) const;

 private:
  static constexpr int kBelowTable = -1;

  /// A node of the top of the tree. Rows are in the same order as a recipe's chosen cuts.
  struct Row {
    Cut cut;
    std::int64_t model_position = 0;
    int left = kBelowTable, right = kBelowTable;
  };
  struct Summary {
    std::once_flag made;
    bool is_ordered = true;
    std::array<bool, kMaxRank> is_cut{};
    std::int64_t fullest = 0;
  };

  int tabulate(Node node, std::size_t& next_chosen);
  const Summary& summary() const;
  void summarise() const;
  TileId owner_among_many(const Point& position) const;

  Region region_;
  int tiles_;
  Recipe recipe_;
  std::vector<Row> table_;
  std::shared_ptr<Summary> summary_ = std::make_shared<Summary>();
};

using SharedLayout = std::shared_ptr<const Layout>;

}  // namespace tessel::dense
