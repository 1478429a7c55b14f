#pragma once

#include <vector>

#include "base/fields.h"
#include "base/ids.h"
#include "data/sparse/assembly/panels.h"
#include "data/sparse/locator.h"
#include "data/sparse/placing/placement.h"

namespace tessel::sparse {

/// One tile's nonzeros.
struct Shard {
  /// Panels for each of the tile's blocks on the home side, or none. Majors are offsets in the
  /// block, and minors are slots of the other side.
  Panels home;
  /// Displaced nonzeros, whose majors are row slots and whose minors are column slots: the rows
  /// that this tile has all of, and pieces of other rows.
  Panels whole_rows, cut_rows;
  /// Some of the blocks, in order, whose nonzeros touch only the tile's own positions. They are the
  /// work that can overlap an exchange.
  std::vector<std::int64_t> interior;
  TESSEL_FIELDS(home, whole_rows, cut_rows, interior)

  FormatCounts counts() const { return home.counts() + whole_rows.counts() + cut_rows.counts(); }
};

/// A tile's slots on each side, numbered as its shard does. None on a replicated side.
struct Slots {
  scatter::Leaves rows, columns;
};

/// Files the entries of a tile's two bins.
Shard build_shard(const NonzeroPlacement& placement, TileId tile, EntryList home,
                  EntryList displaced, Slots& slots);

}  // namespace tessel::sparse
