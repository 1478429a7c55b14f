// Sums over products of several sparse arrays, which meet in some of their indices.
#pragma once

#include <functional>
#include <optional>

#include "compiler/lower/builder.h"

namespace tessel::lower {

/// The order of a join: sum[i, j, k](A[i, j] * B[j, k] * C[i, k]) has an entry for every path, but
/// sum[i, j](A[i, j] * sum[k](B[j, k] * C[i, k])) never lists them. Gives the second, if there is
/// one.
std::optional<Expr> nest_join(Builder& builder, const Expr& sum, std::span<const VariableId> outer);

/// If the sum is a product of two matrices, gives what emits it as one step, for when both are
/// sparse. `space` has the indices of `result`, and then the sum's own. Only the elements at the
/// nonzeros of `wanted` need be computed.
std::function<void()> match_matrix_product(Builder& builder, const Expr& sum, const Space& space,
                                           const Expr& result, std::optional<ArrayId> wanted);

}  // namespace tessel::lower
