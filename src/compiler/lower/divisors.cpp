#include "compiler/lower/divisors.h"

#include "compiler/ir/effects.h"
#include "compiler/lower/values.h"

namespace tessel::lower {
namespace {

/// Whether every element outside the reductions is inside its array, tested in a safe order.
Expr is_readable(const Builder& builder, const Expr& expr, const Space& space) {
  Expr all = boolean(true);
  for (const Expr& operand : expr.operands) all = both(all, is_readable(builder, operand, space));
  bool is_sure = true;
  for (std::size_t d = 0; expr.op == Op::element && d < expr.operands.size(); ++d)
    is_sure &= builder.runs_over_axis(space, expr, d);
  if (is_sure) return all;
  return both(all,
              is_inside(builder, builder.program.arrays[array_of(expr)].region, expr.operands));
}

/// reduction divisors(flag) { state { all: bool }; ... }
tree::ReductionId declare_all(Builder& builder) {
  tree::Reduction all{.name = "a test of divisors", .span = builder.span, .commutative = true};
  all.inputs = {builder.new_local("flag", Type::boolean())};
  const Type state_type = Type::tuple({Type::boolean()});
  all.state = builder.new_local("state", state_type);
  all.right = builder.new_local("right", state_type);
  all.result = Type::boolean();
  const Expr so_far = field(builder.read(all.state), 0);
  all.identity = {{tree::Assign{so_far, boolean(true)}}};
  all.accumulate = {{tree::Assign{so_far, both(so_far, builder.read(all.inputs[0]))}}};
  all.combine = {{tree::Assign{so_far, both(so_far, field(builder.read(all.right), 0))}}};
  all.finalize = {{tree::Return{so_far}}};
  return builder.program.source.reductions.add(std::move(all));
}

Expr lower_test(Builder& builder, const Expr& divisor, const Space& space) {
  Expr usable = apply(Op::less, Type::boolean(),
                      {zero(divisor.type), builtin("abs", divisor.type, {divisor})});
  usable = both(is_readable(builder, divisor, space), usable);
  tree::Domain domain;
  std::vector<std::pair<Region, int>> dimensions;
  for (int d = 0; const VariableId& index : space.indices) {
    if (uses(divisor, {&index, 1})) {
      domain.indices.push_back(index);
      dimensions.emplace_back(space.region, d);
    }
    ++d;
  }
  if (dimensions.empty()) return lower_value(builder, std::move(usable));
  domain.region = builder.read(builder.product(dimensions).variable);
  Expr everywhere = apply(Op::reduce, Type::boolean(), {});
  everywhere.span = builder.span;
  everywhere.reduce = {{.reduction = declare_all(builder), .domain = domain, .inputs = {usable}}};
  return lower_dense_reduce(builder, everywhere, {});
}

}  // namespace

bool can_test(const Builder& builder, const Expr& divisor, const Space& space) {
  if (EffectAnalysis(builder.program).of(divisor).can_fail) return false;
  // A whole reduction, as in `A / norm(A)`, is computed before the statement in any case.
  if (divisor.op == Op::reduce && !uses(divisor, space.indices)) return true;
  return !contains(divisor, [&](const Expr& part) {
    return part.op == Op::reduce &&
           (part.reduce[0].form != tree::Reduce::Form::fold || !has_plain_subscripts(part));
  });
}

Expr lower_divisor_test(Builder& builder, const std::vector<Expr>& divisors, const Space& space) {
  Expr usable = boolean(true);
  for (const Expr& divisor : divisors) usable = both(usable, lower_test(builder, divisor, space));
  return usable;
}

}  // namespace tessel::lower
