#include "compiler/lower/factors.h"

#include <algorithm>

#include "compiler/ir/reduction_traits.h"
#include "compiler/lower/sparse_zeros.h"

namespace tessel::lower {

Factors::Factors(const Builder& builder, const Expr& product, Quotients quotients) {
  const auto may_be_sparse = [&](const Expr& part) {
    return part.op == Op::element && builder.may_be_sparse.contains(array_of(part));
  };
  const std::function<void(const Expr&)> collect = [&](const Expr& expr) {
    if (is_product(expr)) {
      collect(expr.operands[0]);
      return collect(expr.operands[1]);
    }
    if (expr.op != Op::divide || quotients == Quotients::whole || !expr.type.is_float() ||
        !contains(expr.operands[0], may_be_sparse))
      return factors.push_back(expr);
    collect(expr.operands[0]);
    divisors.push_back(expr.operands[1]);
  };
  collect(product);
}

Factors Factors::take_users(std::span<const VariableId> indices) {
  Factors users;
  auto is_user = [&](const Expr& expr) { return uses(expr, indices); };
  for (auto list : {&Factors::factors, &Factors::divisors}) {
    std::ranges::copy_if(this->*list, std::back_inserter(users.*list), is_user);
    std::erase_if(this->*list, is_user);
  }
  return users;
}

bool Factors::use(std::span<const VariableId> indices) const {
  return !Factors(*this).take_users(indices).empty();
}

Expr Factors::product(const Builder& builder, const Type& type) const {
  Expr product = factors.empty() ? apply(Op::convert, type, {integer(1)}) : factors[0];
  for (std::size_t i = 1; i < factors.size(); ++i)
    product = marked_product(builder, product, factors[i]);
  for (const Expr& divisor : divisors) product = apply(Op::divide, type, {product, divisor});
  return product;
}

bool is_plain_sum(const Builder& builder, const Expr& expr) {
  const tree::Reduce& reduce = expr.reduce[0];
  return reduce.form == tree::Reduce::Form::fold &&
         is_sum(builder.program.source.reductions[reduce.reduction]) &&
         reduce.inputs[0].type == expr.type && !names_array(reduce.domain.region);
}

}  // namespace tessel::lower
