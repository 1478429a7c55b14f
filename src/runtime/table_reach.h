// How the tiles of a sweep get at a table that may be large. All workers decide alike, by sizes
// and by the number of machines. Every way gives the same values.
#pragma once

#include "runtime/worker.h"

namespace tessel::runtime {

struct TableReach {
  enum class Way {
    by_tile,   // As any other operand: where it lies, or in a copy of the tile's own.
    shared,    // In a dense::SharedCopy.
    searched,  // Just the elements that turn out to be read are fetched.
  };
  Way way = Way::by_tile;

  // Unless it is by tile:
  dense::Affine positions;
  dense::Box box;         // All that the sweep might read.
  bool may_copy = false;  // Whether a search may give way to a shared copy,
  bool may_rent = false;  // even if it finds all, and only because the table does not change.
};

/// For the sweep's region and subscripts as they now are in the frame.
TableReach reach_of(Worker& worker, const plan::Sweep& sweep, const plan::Search::Table& table,
                    const Instance& array);

/// Whether the operand is a table whose array is sparse, and is searched as it is.
bool is_searched_sparsely(Worker& worker, const plan::Sweep& sweep, std::uint32_t operand,
                          const Instance& array);
bool may_search(Worker& worker, const plan::Sweep& sweep);

/// Whether a shared copy sends nothing, and so is cheap. With low thresholds it is not taken to be,
/// so that one machine tests searches too.
bool are_copies_local(const collectives::Team& team);
/// Whether each worker's part of a local copy costs less than to fetch so many elements singly.
bool is_local_copy_cheap(double bytes, double reads);
/// Whether a copy can be afforded that lasts for many trips.
bool is_lasting_copy_cheap(const collectives::Team& team, double bytes);

}  // namespace tessel::runtime
