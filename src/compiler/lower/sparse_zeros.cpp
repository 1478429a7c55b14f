#include "compiler/lower/sparse_zeros.h"

#include "front/tree/sparseness.h"

namespace tessel::lower {
namespace {

constexpr const char* kQuestion = "any_is_sparse";  // Its operands are arrays' numbers.
constexpr const char* kMarkedProduct = "multiply_sparse";

}  // namespace

Expr any_is_sparse(const Builder& builder, const std::vector<ArrayId>& arrays) {
  std::vector<Expr> asked;
  for (ArrayId array : std::set(arrays.begin(), arrays.end())) {
    if (builder.program.arrays[array].info.storage == Storage::sparse) return boolean(true);
    if (builder.may_be_sparse.contains(array)) asked.push_back(integer(array.value));
  }
  return asked.empty() ? boolean(false) : builtin(kQuestion, Type::boolean(), std::move(asked));
}

Expr is_sparse_factor(const Builder& builder, const Expr& factor) {
  std::vector<ArrayId> arrays;
  for (const Expr* element : tree::elements_named(factor)) arrays.push_back(array_of(*element));
  return any_is_sparse(builder, arrays);
}

bool is_question(const Expr& expr) { return expr.op == Op::builtin && expr.name == kQuestion; }

Expr lower_question(Builder& builder, const Expr& question) {
  Expr any = boolean(false);
  for (const Expr& number : question.operands) {
    const ArrayId array(*constant_of(number));
    const VariableId answer = builder.new_variable("", Type::boolean());
    builder.program.arrays[array].info.is_queried = true;
    builder.emit(AskSparse{array, answer});
    any = either(std::move(any), builder.read(answer));
  }
  return any;
}

Expr marked_product(Expr left, Expr right, Expr left_is_sparse, Expr right_is_sparse) {
  const Type type = left.type;
  if (type.is_integer() || (constant_of(left_is_sparse) == 0 && constant_of(right_is_sparse) == 0))
    return apply(Op::multiply, type, {std::move(left), std::move(right)});
  return builtin(kMarkedProduct, type,
                 {std::move(left), std::move(right), left_is_sparse, right_is_sparse});
}

Expr marked_product(const Builder& builder, Expr left, Expr right) {
  const Expr left_is_sparse = is_sparse_factor(builder, left),
             right_is_sparse = is_sparse_factor(builder, right);
  return marked_product(std::move(left), std::move(right), left_is_sparse, right_is_sparse);
}

bool is_product(const Expr& expr) {
  return expr.op == Op::multiply || (expr.op == Op::builtin && expr.name == kMarkedProduct);
}

}  // namespace tessel::lower
