// Which arrays count as sparse, as the manual defines it. A zero of such an array gives zero in a
// product even against a NaN, so the rule is part of a program's meaning. It depends on the text
// and on the inputs' values, and never on how anything is stored.
#pragma once

#include <set>
#include <vector>

#include "front/tree/program.h"

namespace tessel::tree {

/// Without an annotation, such an array is sparse if a file leaves at most a third of it nonzero.
inline bool is_matrix(int rank, const std::vector<int>& factors) {
  return rank == 2 || factors.size() > 1;
}

/// Whether an array that is `made_by_formula` is sparse. A small one would gain nothing.
inline bool are_few_nonzeros(std::int64_t nonzeros, std::int64_t size) {
  return size >= 1 << 16 && nonzeros <= size / 32;
}

/// The elements that a value is computed from, leaving out subscripts and reductions. If one of
/// their arrays is sparse then so is the value, as a factor of a product.
std::vector<const Expr*> elements_named(const Expr& value);

/// The statement makes its target sparse, unless that is annotated, if both arrays of some pair are
/// sparse. A pair that is one array twice is for an element that the value or the mask names, and
/// any other is for two elements of one reduction.
std::vector<std::pair<ArrayId, ArrayId>> parents_of(const Program& program,
                                                    const Parallel& statement);

/// The arrays that may become sparse if these are, and these themselves.
std::set<ArrayId> descendants_of(const Program& program, std::set<ArrayId> arrays);

/// Sets `starts_sparse` for the arrays that are built entry by entry, as in A[i, i + 1] = -1 or
/// A[row[e], column[e]] = v[e]. It spares those that a loop changes, or computes others from: those
/// are fields with a few sources, whose loops would gain nothing and lose their fusion.
/// Also sets `made_by_formula`, for those whose one store is under a mask or has a branch of zero.
void find_arrays_built_sparse(Program& program);

/// What a parameter's declaration says need not be true of the array that it is given.
bool is_parameter(const Program& program, ArrayId array);

}  // namespace tessel::tree
