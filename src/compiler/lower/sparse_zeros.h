// What the word `sparse` means (tree/sparseness.h), written out in expressions. Products are marked
// before anything can put other expressions in their factors' places.
#pragma once

#include "compiler/lower/builder.h"

namespace tessel::lower {

/// Bools, which are literals unless an array has come through a recursive call.
Expr is_declared_sparse(const Builder& builder, ArrayId array);
Expr is_sparse_factor(const Builder& builder, const Expr& factor);

/// The value as the array will hold it. This may add a Builtin::without_zero_sign.
Expr as_stored(const Builder& builder, ArrayId array, Expr value);

/// left * right, where the two bools say whether each factor's zero is a sparse one.
Expr marked_product(Expr left, Expr right, Expr left_is_sparse, Expr right_is_sparse);
Expr marked_product(const Builder& builder, Expr left, Expr right);
/// Marked or not, a product's first two operands are its factors.
bool is_product(const Expr& expr);
/// A bool: whether a zero on this side of the product wins against anything.
Expr zero_wins(const Builder& builder, const Expr& product, int side);

}  // namespace tessel::lower
