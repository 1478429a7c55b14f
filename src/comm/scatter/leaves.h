#pragma once

#include <span>
#include <vector>

#include "base/fields.h"
#include "base/ids.h"
#include "comm/scatter/moves.h"

namespace tessel::scatter {

/// An element where it is owned. What its index means is for the plan's user to say.
struct Root {
  static constexpr int kNone = -1;

  TileId tile{kNone};
  Index index = 0;
};

/// One tile's leaves, each of which stands for a root. They are kept in order of their roots.
struct Leaves {
  /// The `roots` from `begin` up to `end` are this tile's.
  struct Owner {
    TileId tile;
    std::size_t begin = 0, end = 0;
  };

  Leaves() = default;
  /// Leaf i stands for `of_leaf[i]`. A leaf without a root is never read or written.
  explicit Leaves(std::span<const Root> of_leaf);

  std::size_t count = 0;
  std::vector<Owner> owners;
  std::vector<Index> roots;    // Distinct.
  std::vector<Index> numbers;  // Of the first leaf of each.
  /// The later leaves of each root in turn, in rising order, and for each the first.
  std::vector<Index> repeats, originals;
  TESSEL_FIELDS(count, owners, roots, numbers, repeats, originals)
};

}  // namespace tessel::scatter
