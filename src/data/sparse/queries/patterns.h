// The relational operators that work out where a statement over sparse arrays has anything to do.
// All are collective.
#pragma once

#include "data/dense/affine.h"
#include "data/dense/array.h"
#include "data/sparse/queries/sparsity_pattern.h"

namespace tessel::sparse {

/// Some positions of a statement's region, held anywhere and perhaps more than once. In a dimension
/// that is not `bound`, each entry has position 0 and stands for all.
struct Relation {
  Shape shape;
  Dimensions bound;
  EntryList entries;
  std::int64_t count = 0;  // On all workers.

  bool is_complete() const { return int(bound.count()) == shape.region.rank; }
};

/// The region as a matrix with sides that can both be numbered, or nothing if it is too vast.
std::optional<Shape> shape_for(const dense::Region& region);

/// The positions that `indices` maps to entries of `source`, directly or through its border,
/// with their values if those are wanted.
Relation select(collectives::Team& team, const Shape& shape, const Sorted& source,
                const dense::Affine& indices, Border border, bool with_values);

/// A relation that has at least the positions that both have. If either binds all that the other
/// does it is enough, and the smaller is taken. Otherwise they meet in a hash join.
Relation join(collectives::Team& team, Relation left, Relation right);

Relation unite(Relation left, Relation right);

/// Each position once, in row-major order.
Sorted enumerate(collectives::Team& team, Relation relation);

/// Stores the k-th entry's indices, and its value, at position k of arrays of rank 1 that have one
/// layout.
void tabulate(collectives::Team& team, const Sorted& entries,
              std::span<dense::Array* const> indices, dense::Array* values);

}  // namespace tessel::sparse
