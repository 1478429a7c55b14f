// Reads a sparse array by key or by row. All are collective, and are a scatter::fetch_once.
#pragma once

#include "data/dense/array.h"
#include "data/sparse/sorted.h"

namespace tessel::sparse {

/// Stores the values at the keys that `ask` wants, side by side from the address that it gives.
/// Each request ends at the one worker that could hold its key. A negative row gives zero.
using Want = std::function<void(std::span<const Key>, char* places)>;
void look_up(collectives::Team& team, const Sorted& source,
             const std::function<void(const Want&)>& ask);

/// All the entries in some rows, which rise.
EntryList fetch_rows(collectives::Team& team, const Sorted& source,
                     std::span<const std::int64_t> rows);

}  // namespace tessel::sparse
