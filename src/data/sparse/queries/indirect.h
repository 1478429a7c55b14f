// Gathers from a sparse array. Positions are as in data/dense/indirect.h.
#pragma once

#include "data/dense/array.h"
#include "data/sparse/sorted.h"

namespace tessel::sparse {

/// Stores the values at the keys that `ask` wants, side by side from the address that it gives.
/// Each request goes to the one tile that could hold its key.
using Want = std::function<void(std::span<const Key>, char* places)>;
void look_up(collectives::Team& team, const Sorted& source,
             const std::function<void(const Want&)>& ask);

/// For each of this worker's tiles, counted from 0, all the entries in the rows that it asks for in
/// rising order.
std::vector<EntryList> fetch_rows(collectives::Team& team, const Sorted& source,
                                  const std::function<std::vector<std::int64_t>(int)>& rows_for);

/// target[i] = source at positions[i].
void gather(collectives::Team& team, const Sorted& source, const dense::Array& positions,
            dense::Array& target);

}  // namespace tessel::sparse
