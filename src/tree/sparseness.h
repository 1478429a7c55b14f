// Which arrays count as sparse, as the manual defines it. A zero of such an array gives zero in a
// product even against a NaN, so the rule is part of a program's meaning. It depends on the text
// and on the inputs' values, and never on how anything is stored.
#pragma once

#include <vector>

#include "tree/program.h"

namespace tessel::tree {

/// Without an annotation, such an array is sparse if a file leaves at most a third of it nonzero.
inline bool is_matrix(int rank, const std::vector<int>& factors) {
  return rank == 2 || factors.size() > 1;
}

/// The elements that a value is computed from, leaving out subscripts and reductions. If one of
/// their arrays is sparse then so is the value, as a factor of a product.
std::vector<const Expr*> elements_named(const Expr& value);

/// The statement makes its target sparse, unless that is annotated, if both arrays of some pair are
/// sparse. A pair that is one array twice is for an element that the value or the mask names, and
/// any other is for two elements of one reduction.
std::vector<std::pair<ArrayId, ArrayId>> parents_of(const Program& program,
                                                    const Parallel& statement);

}  // namespace tessel::tree
