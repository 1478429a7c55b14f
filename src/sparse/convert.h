// Between sparse and dense arrays. All are collective.
#pragma once

#include "arrays/array.h"
#include "sparse/sorted.h"

namespace tessel::sparse {

Sorted entries_of(collectives::Team& team, const arrays::Array& dense, int row_rank,
                  const Type& element, Zeros zeros);

/// Stores the entries that fall in `dense`, whose other elements are left alone. Its region is a
/// box of the matrix's region, with the same strides.
void store_entries(collectives::Team& team, const Sorted& matrix, arrays::Array& dense);

}  // namespace tessel::sparse
