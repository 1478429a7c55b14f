#include "lower/values.h"

#include <algorithm>

namespace tessel::lower {
namespace {

/// `a and b` and `a or b` as selects.
std::vector<Expr> branches_of(const Expr& lazy) {
  if (lazy.op == Op::select) return {lazy.operands[1], lazy.operands[2]};
  if (lazy.op == Op::logical_and) return {lazy.operands[1], boolean(false)};
  return {boolean(true), lazy.operands[1]};
}

/// A branch that is not taken must not run its sweeps, which might fail.
Expr lower_as_branch(Builder& builder, const Expr& lazy, Expr condition) {
  const VariableId result = builder.new_variable("", lazy.type);
  const auto branches = branches_of(lazy);
  auto arm = [&](const Expr& value) {
    return builder.collect([&] { builder.assign(result, lower_value(builder, value)); });
  };
  builder.emit(If{builder.hold(std::move(condition)), arm(branches[0]), arm(branches[1])});
  return builder.read(result);
}

Expr lower_lazy(Builder& builder, Expr lazy, const Site& site) {
  const Expr condition = lazy.operands[0] = lower_value(builder, lazy.operands[0], site);
  if (std::none_of(lazy.operands.begin() + 1, lazy.operands.end(), names_array)) return lazy;
  if (site.is_scalar()) return lower_as_branch(builder, lazy, condition);
  for (std::size_t i = 1; i < lazy.operands.size(); ++i) {
    const bool if_true = i == 1 && lazy.op != Op::logical_or;
    const Site taken{site.space, both(site.guard, if_true ? condition : negation(condition))};
    lazy.operands[i] = lower_value(builder, std::move(lazy.operands[i]), taken);
  }
  return lazy;
}

/// Whether it is an element of an array declared sparse, or a product with one.
bool is_sparse(const Program& program, const Expr& expr) {
  if (expr.op == Op::element) return program.arrays[array_of(expr)].info.storage == Storage::sparse;
  return (expr.op == Op::multiply || expr.op == Op::negate || expr.op == Op::convert) &&
         std::ranges::any_of(expr.operands, [&](const Expr& x) { return is_sparse(program, x); });
}

/// A sparse array's zero gives zero even against a NaN. That is settled here, before any pass can
/// put other expressions in the operands' places.
Expr lower_sparse_product(Builder& builder, Expr product, const Site& site) {
  std::vector<Expr> sparse;
  for (const Expr& operand : product.operands)
    sparse.push_back(boolean(is_sparse(builder.program, operand)));
  for (Expr& operand : product.operands) operand = lower_value(builder, std::move(operand), site);
  product.operands.insert(product.operands.end(), sparse.begin(), sparse.end());
  return builtin("multiply_sparse", product.type, std::move(product.operands));
}

}  // namespace

Expr lower_value(Builder& builder, Expr expr, const Site& site) {
  if (expr.op == Op::reduce) return lower_reduce(builder, expr, site);
  if (expr.op == Op::small_element)
    if (auto element = lower_spread_element(builder, expr, site)) return std::move(*element);
  if (expr.op == Op::select || expr.op == Op::logical_and || expr.op == Op::logical_or)
    return lower_lazy(builder, std::move(expr), site);
  if (expr.op == Op::multiply && !expr.type.is_integer() && is_sparse(builder.program, expr))
    return lower_sparse_product(builder, std::move(expr), site);
  for (Expr& operand : expr.operands) operand = lower_value(builder, std::move(operand), site);
  if (expr.op != Op::element) return expr;
  return site.is_scalar() ? lower_single_element(builder, std::move(expr))
                          : lower_element(builder, std::move(expr), site);
}

Space lower_space(Builder& builder, const tree::Domain& domain) {
  return {domain.indices, builder.region(lower_value(builder, domain.region))};
}

Site masked(Builder& builder, Site site, const tree::Domain& domain) {
  for (const Expr& mask : domain.mask)
    site.guard = both(site.guard, lower_value(builder, mask, site));
  return site;
}

}  // namespace tessel::lower
