#include "compiler/lower/sparse_zeros.h"

#include "front/tree/sparseness.h"

namespace tessel::lower {

Expr is_declared_sparse(const Builder& builder, ArrayId id) {
  const Array& array = builder.program.arrays[id];
  if (!array.is_declared_sparse || !builder.may_be_sparse.contains(id))
    return boolean(array.info.storage == Storage::sparse);
  return builder.read(*array.is_declared_sparse);
}

Expr is_sparse_factor(const Builder& builder, const Expr& factor) {
  const tree::Named named(factor);
  Expr any = boolean(named.is_marked_sparse);
  for (const Expr* element : named.elements)
    any = either(std::move(any), is_declared_sparse(builder, array_of(*element)));
  return any;
}

Expr as_stored(const Builder& builder, ArrayId array, Expr value) {
  const Type type = value.type;
  const Expr is_sparse = is_declared_sparse(builder, array);
  if (!builder.program.arrays[array].info.keeps_zero_signs || constant_of(is_sparse) == 0 ||
      !(type.is_float() || type.is_complex()))
    return value;
  return builtin(Builtin::without_zero_sign, type, {std::move(value), is_sparse});
}

Expr marked_product(Expr left, Expr right, Expr left_is_sparse, Expr right_is_sparse) {
  const Type type = left.type;
  if (type.is_integer() || (constant_of(left_is_sparse) == 0 && constant_of(right_is_sparse) == 0))
    return apply(Op::multiply, type, {std::move(left), std::move(right)});
  return builtin(Builtin::multiply_sparse, type,
                 {std::move(left), std::move(right), left_is_sparse, right_is_sparse});
}

Expr marked_product(const Builder& builder, Expr left, Expr right) {
  const Expr left_is_sparse = is_sparse_factor(builder, left),
             right_is_sparse = is_sparse_factor(builder, right);
  return marked_product(std::move(left), std::move(right), left_is_sparse, right_is_sparse);
}

bool is_product(const Expr& expr) {
  return expr.op == Op::multiply || expr.builtin == Builtin::multiply_sparse;
}

Expr zero_wins(const Builder& builder, const Expr& product, int side) {
  if (product.op == Op::builtin) return product.operands[2 + side];
  return product.type.is_integer() ? is_sparse_factor(builder, product.operands[side])
                                   : boolean(false);
}

}  // namespace tessel::lower
