// Sums over products of several sparse arrays, which meet in some of their indices.
#pragma once

#include <functional>
#include <optional>

#include "compiler/lower/builder.h"
#include "compiler/lower/queries.h"

namespace tessel::lower {

/// The order of a join: sum[i, j, k](A[i, j] * B[j, k] * C[i, k]) has an entry for every path, but
/// sum[i, j](A[i, j] * sum[k](B[j, k] * C[i, k])) never lists them. Gives the second, if there is
/// one.
struct NestedJoin {
  Expr sum;
  std::vector<Expr> hazards;
};
std::optional<NestedJoin> nest_join(Builder& builder, const Expr& sum,
                                    std::span<const VariableId> outer);

/// An output mask, as in GraphBLAS: only the results at this array's nonzeros matter. If there is a
/// `condition`, that is so only where it turns out true.
struct Wanted {
  ArrayId array;
  std::optional<VariableId> condition;
};

/// If the sum is a product of two matrices, gives what emits it as one step, for when both are
/// sparse. `space` has the indices of `result`, and then the sum's own.
Shortcut match_matrix_product(Builder& builder, const Expr& sum, const Space& space,
                              const Expr& result, std::optional<Wanted> wanted);

}  // namespace tessel::lower
