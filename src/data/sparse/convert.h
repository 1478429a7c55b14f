// Between sparse and dense arrays. All are collective.
#pragma once

#include "data/dense/array.h"
#include "data/sparse/sorted.h"

namespace tessel::sparse {

Sorted entries_of(collectives::Team& team, const dense::Array& dense, int row_rank,
                  const Type& element, Zeros zeros);

/// Stores the entries in `dense`, whose other elements are left alone.
void store_entries(collectives::Team& team, const Sorted& matrix, dense::Array& dense);

/// A box of positions that holds this worker's entries. It is not collective.
dense::Box box_around_own(const Sorted& matrix);
/// Sends each tile named this worker's entries in its box of positions. Returns what comes for each
/// of this worker's tiles, in order.
std::vector<EntryList> send_boxes(collectives::Team& team, const Sorted& matrix,
                                  std::span<const std::pair<TileId, dense::Box>> boxes);

}  // namespace tessel::sparse
