// A zero of a sparse array gives zero in a product, even against a NaN (tree/sparseness.h).
//
// Products are marked before anything can put other expressions in their factors' places. A mark
// holds questions about arrays, which cost a step only if the product is really computed in a
// kernel.
#pragma once

#include "compiler/lower/builder.h"

namespace tessel::lower {

/// A bool: whether any of the arrays is sparse. Unless it is a literal, it is a question.
Expr any_is_sparse(const Builder& builder, const std::vector<ArrayId>& arrays);
Expr is_sparse_factor(const Builder& builder, const Expr& factor);

bool is_question(const Expr& expr);
/// Emits the steps that answer it.
Expr lower_question(Builder& builder, const Expr& question);

/// left * right, where the two bools say whether each factor's zero is a sparse one.
Expr marked_product(Expr left, Expr right, Expr left_is_sparse, Expr right_is_sparse);
Expr marked_product(const Builder& builder, Expr left, Expr right);
/// Marked or not, a product's first two operands are its factors.
bool is_product(const Expr& expr);

}  // namespace tessel::lower
