// Rows whose nonzeros lie in the same part of the columns' region touch many of the same columns.
// Put on one tile they share slots, and taken one after another they share cache lines.
#pragma once

#include <cstdint>
#include <vector>

#include "data/sparse/placing/homes.h"

namespace tessel::sparse {

/// A bin for each of this worker's entries. The tiles get equal counts, to within one piece of a
/// row. A row is at home where all of it goes; only the pieces of rows as long as
/// `longest_whole_row` are displaced. Collective.
Bins cluster_rows(collectives::Team& team, const Sorted& matrix);

/// The runs of `list`, with similar ones near one another.
std::vector<EntryList::Run> in_local_order(const EntryList& list, const dense::Region& columns);

}  // namespace tessel::sparse
