#pragma once

#include <optional>
#include <vector>

#include "data/dense/layout.h"

namespace tessel::dense {

/// Gives equal regions one layout, and a region that mostly overlaps an earlier one a matching one.
///
/// A region's layout is settled from the regions settled before it, and stands until an operator
/// replaces it. That decides bits, so every worker must settle the same regions in the same order,
/// whatever was fused, and the entries are part of a snapshot.
class Registry {
 public:
  /// What an operator must overcome to replace a layout.
  struct Tenure {
    std::int64_t nonzeros = 0;  // Of the operator that chose it, if one did.
    std::int64_t replacements = 0;
  };
  /// How to make a region's layout.
  struct Entry {
    Region region;
    bool in_order = false;
    int model = -1;  // The entry whose cuts it borrows, if any.
    SharedLayout offered;
    Tenure tenure;
  };

  /// Once a rank has so many entries, they settle the layouts of all its other regions too.
  static constexpr int kMostEntries = 256;

  explicit Registry(int tiles) : tiles_(tiles) {}

  int tiles() const { return tiles_; }

  /// From now on every region is cut by the default rule. With one tile, no layout then depends on
  /// which regions and matrices came before.
  void ignore_offers() { ignores_offers_ = true; }

  /// These three change nothing if the region's layout is settled already.
  void settle(const Region& region, bool prefer_order = false);
  SharedLayout layout_of(const Region& region);
  SharedLayout offer(Layout layout, std::int64_t nonzeros = 0);

  /// Cuts every layer, the last `layer_rank` dimensions, as a region of that shape is cut, so that
  /// all tiles share the work on one. Settles nothing if a layer is too small to share evenly.
  void settle_in_layers(const Region& region, int layer_rank);

  /// Cuts the first `free_rank` dimensions first, such as shots or models, which needs no messages.
  void settle_in_members(const Region& region, int free_rank);

  /// Leaves the lines along a dimension whole, if there are enough of them to share evenly.
  void settle_in_lines(const Region& region, int dimension);

  /// Leaves most tiles empty, if all would have so little of a multigrid's level that their halos
  /// cost more than their work.
  void settle_coarse_level(const Region& region);

  /// Null if the region's layout is not settled.
  SharedLayout find(const Region& region);

  /// That of the layout whose cuts the region has. Nothing if it has no entry.
  std::optional<Tenure> tenure_of(const Region& region) const;
  /// Whether it borrows its cuts, or lends them.
  bool shares_cuts(const Region& region) const;
  /// Gives a region that has a tenure another layout, and all that share its cuts matching ones.
  /// Layouts that do not change keep their pointers. The caller must move the arrays.
  void replace(const Layout& layout, std::int64_t nonzeros);
  /// So far, in all.
  std::int64_t replacements() const;

  /// Oldest first. The list only grows.
  const std::vector<Entry>& entries() const { return entries_; }
  void restore(std::vector<Entry> entries) { entries_ = std::move(entries); }

 private:
  int lender_to(const Region& region) const;
  bool is_settled(const Region& region) const;
  Entry decide(const Region& region, bool prefer_order);
  SharedLayout make(const Entry& entry);

  int tiles_;
  bool ignores_offers_ = false;
  std::vector<Entry> entries_;
  std::vector<SharedLayout> made_;  // All that are in use, so that one region has one pointer.
};

}  // namespace tessel::dense
