#pragma once

#include <cstdint>
#include <vector>

#include "arrays/layout.h"

namespace tessel::arrays {

/// Gives equal regions one layout, and a region that mostly overlaps an array's a matching one.
///
/// Its answers decide bits, so every worker must make the same calls that add an entry, in the same
/// order, and its entries are part of a snapshot. Finding an entry changes nothing.
class Registry {
 public:
  struct Entry {
    SharedLayout layout;
    bool derived = false;   // Carried over from another entry.
    bool is_model = false;  // Others may be carried over from it.
    bool kept = false;      // Never forgotten.
    int users = 0;          // Arrays that have this layout.
  };

  explicit Registry(int tiles) : tiles_(tiles) {}

  int tiles() const { return tiles_; }
  /// Null if the region has no layout yet.
  SharedLayout find(const Region& region) const;
  /// Makes one if there is none.
  SharedLayout layout_of(const Region& region, bool prefer_order = false);
  /// Gives its region this layout, unless it has one. Returns the region's layout, now kept for
  /// good.
  SharedLayout offer(Layout layout);

  /// A layout is remembered for as long as it is held. The oldest of the others are forgotten.
  void hold(const Layout& layout);
  void release(const Layout& layout);
  /// Changes whenever an answer given earlier may have ceased to be true.
  std::uint64_t forgotten() const { return forgotten_; }

  /// Oldest first. `version` changes with them.
  const std::vector<Entry>& entries() const { return entries_; }
  std::uint64_t version() const { return version_; }
  /// Adds an entry of a snapshot, with no users.
  void restore(Entry entry);

 private:
  SharedLayout add(Entry entry);
  std::optional<Layout> derive(const Region& region) const;
  const Layout* nearest(const Region& region) const;

  int tiles_;
  std::vector<Entry> entries_;
  std::uint64_t forgotten_ = 0, version_ = 1;
};

}  // namespace tessel::arrays
