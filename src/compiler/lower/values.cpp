#include "compiler/lower/values.h"

#include <algorithm>

#include "compiler/ir/effects.h"
#include "compiler/lower/derived_reductions.h"
#include "compiler/lower/hazards.h"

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
  if (site.is_scalar() && std::any_of(lazy.operands.begin() + 1, lazy.operands.end(), names_array))
    return lower_as_branch(builder, lazy, condition);
  for (std::size_t i = 1; i < lazy.operands.size(); ++i) {
    const Site taken{site.space, guard_of_operand(lazy, i, site.guard)};
    lazy.operands[i] = lower_value(builder, std::move(lazy.operands[i]), taken);
  }
  return lazy;
}

/// Sorts those of a guard's conditions that are the same at every index.
class SharedConditions {
 public:
  SharedConditions(const Builder& builder, const Site& site) : builder_(builder), site_(site) {
    add(site.guard, true);
  }

  Expr cheap = boolean(true), dear = boolean(true);

 private:
  void add(const Expr& test, bool outcome) {
    if (test.op == Op::logical_not) return add(test.operands[0], !outcome);
    if (test.op == (outcome ? Op::logical_and : Op::logical_or)) {
      for (const Expr& operand : test.operands) add(operand, outcome);
    } else if (uses(test, site_.space.indices)) {
      is_leading_ = false;
    } else {
      const bool is_cheap =
          !names_array(test) && (is_leading_ || !needs_guard(builder_.program, test));
      is_leading_ &= is_cheap;
      Expr& all = is_cheap ? cheap : dear;
      all = both(std::move(all), outcome ? test : negation(test));
    }
  }

  const Builder& builder_;
  const Site& site_;
  bool is_leading_ = true;  // All that could protect the next condition is in `cheap`.
};

}  // namespace

Expr lower_value(Builder& builder, Expr expr, const Site& site) {
  if (expr.op == Op::reduce) return lower_reduce(builder, expr, site);
  if (expr.op == Op::small_element)
    if (auto element = lower_spread_element(builder, expr, site)) return std::move(*element);
  if (is_lazy(expr)) return lower_lazy(builder, std::move(expr), site);
  if (is_table(expr)) return expr;
  for (Expr& operand : expr.operands) operand = lower_value(builder, std::move(operand), site);
  if (std::ranges::any_of(expr.operands, tree::is_table))
    return lower_tables(builder, std::move(expr), site);
  if (expr.op == Op::call && !site.is_scalar()) move_work_into_arguments(builder, expr);
  if (expr.op != Op::element) return expr;
  return site.is_scalar() ? lower_single_element(builder, std::move(expr))
                          : lower_element(builder, std::move(expr), site);
}

Expr uniform_guard(const Builder& builder, const Site& site) {
  if (!uses(site.guard, site.space.indices) && !names_array(site.guard)) return site.guard;
  return SharedConditions(builder, site).cheap;
}

Expr dear_conditions(const Builder& builder, const Site& site) {
  return SharedConditions(builder, site).dear;
}

Expr lower_guard_anywhere(Builder& builder, const Site& site) {
  if (same(uniform_guard(builder, site), site.guard)) return site.guard;
  const ArrayId mask = builder.materialise("a mask", site.space, site.guard);
  const Expr nowhere = lower_hazard_test(builder, {builder.at_index(mask, site.space)}, site.space);
  return builder.read(builder.hold(negation(nowhere)));
}

Expr as_real(Expr whole) { return apply(Op::convert, Type::real(), {std::move(whole)}); }

Expr times_size(const Builder& builder, Expr each, const Region& region, int first) {
  Expr total = as_real(std::move(each));
  for (int d = first; d < region.rank(); ++d) {
    const Expr count =
        builtin(Builtin::range_count, Type::integer(), {axis(builder.program, region, d)});
    total = apply(Op::multiply, total.type, {total, as_real(count)});
  }
  return total;
}

Space lower_space(Builder& builder, const tree::Domain& domain) {
  return {domain.indices, builder.region(lower_value(builder, domain.region))};
}

Space followed_by(Builder& builder, const Space& space, const std::vector<Expr>& exprs) {
  Space followed;
  std::vector<std::pair<Region, int>> dimensions;
  for (int d = 0; d < std::ssize(space.indices); ++d) {
    const auto follows = [&](const Expr& expr) { return uses(expr, {&space.indices[d], 1}); };
    if (std::ranges::none_of(exprs, follows)) continue;
    followed.indices.push_back(space.indices[d]);
    dimensions.emplace_back(space.region, d);
  }
  if (!dimensions.empty()) followed.region = builder.product(dimensions);
  return followed;
}

Expr has_indices(const Builder& builder, const Region& region) {
  Expr all = boolean(true);
  for (int d = 0; d < region.rank(); ++d)
    all = both(all, negation(equal(builder.count_of(region, d), integer(0))));
  return all;
}

Site masked(Builder& builder, Site site, const tree::Domain& domain) {
  for (const Expr& mask : domain.mask)
    site.guard = both(site.guard, lower_value(builder, mask, site));
  return site;
}

}  // namespace tessel::lower
