// Recognises the matrix of a sparse product, as `A[i, j]` in sum[j](A[i, j] * x[j]).
#pragma once

#include "compiler/lower/builder.h"

namespace tessel::lower {

/// An element of an operator, one of whose sides is subscripted by exactly the summed indices.
struct OperatorMatch {
  ArrayId matrix;
  bool transposed = false;
  int result_begin = 0;  // The other side's first dimension.
  std::vector<Expr> result_subscripts;
  Expr element;
};

std::optional<OperatorMatch> match_operator(const Builder& builder, const Expr& factor,
                                            const Space& summed);

/// Whether the statement might read the matrix beyond its edge. A Product cannot serve that, since
/// its result has an element only for each of the matrix's own rows.
bool may_read_border(const Builder& builder, const OperatorMatch& match, const Space& space);

}  // namespace tessel::lower
