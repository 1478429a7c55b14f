// Between sparse and dense arrays. All are collective.
#pragma once

#include "data/dense/array.h"
#include "data/sparse/sorted.h"

namespace tessel::sparse {

Sorted entries_of(collectives::Team& team, const dense::Array& dense, int row_rank,
                  const Type& element, Zeros zeros);

/// Stores the entries that fall in `dense`, whose other elements are left alone. Its region is a
/// box of the matrix's region, with the same strides.
void store_entries(collectives::Team& team, const Sorted& matrix, dense::Array& dense);

}  // namespace tessel::sparse
