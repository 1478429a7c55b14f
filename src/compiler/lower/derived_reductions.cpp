#include "compiler/lower/derived_reductions.h"

#include "compiler/ir/effects.h"
#include "compiler/ir/reduction_traits.h"

namespace tessel::lower {
namespace {

Expr read(const tree::Program& program, VariableId id) {
  return {.op = Op::variable, .type = program.variables[id].type, .id = id.value};
}

tree::ReductionId declare_sum(tree::Program& program, const tree::Reduction& like,
                              const Type& type) {
  tree::Reduction sum{.name = like.name, .span = like.span, .commutative = true, .result = type};
  sum.inputs = {program.variables.add({"x", type})};
  sum.state = program.variables.add({"state", Type::tuple({type})});
  sum.right = program.variables.add({"right", Type::tuple({type})});
  const Expr total = field(read(program, sum.state), 0);
  const auto adding = [&](Expr term) {
    return tree::Block{{tree::Assign{total, apply(Op::add, type, {total, std::move(term)})}}};
  };
  sum.accumulate = adding(read(program, sum.inputs[0]));
  sum.combine = adding(field(read(program, sum.right), 0));
  sum.finalize = {{tree::Return{total}}};
  return program.reductions.add(std::move(sum));
}

bool is_integer_sum(const tree::Program& program, const Expr& expr) {
  return expr.op == Op::reduce && expr.type.is_integer() &&
         is_sum(program.reductions[expr.reduce[0].reduction]);
}

void retype(tree::Program& program, Expr& sum, const Type& type) {
  tree::Reduce& use = sum.reduce[0];
  Expr& term = use.inputs[0];
  if (term.op == Op::convert && term.operands[0].type == type) term = Expr(term.operands[0]);
  if (term.type != type) term = apply(Op::convert, type, {term});
  use.reduction = declare_sum(program, tree::Reduction(program.reductions[use.reduction]), type);
  use.parameters.clear();
  sum.type = type;
}

void unify_in(tree::Program& program, tree::Block& block) {
  const auto unify = [&](Expr& expr) {
    if (is_integer_sum(program, expr) && expr.reduce[0].inputs[0].type != expr.type)
      return retype(program, expr, Type(expr.type));
    if (expr.op != Op::convert || expr.type.kind != Type::Kind::i32 ||
        !is_integer_sum(program, expr.operands[0]))
      return;
    retype(program, expr.operands[0], expr.type);
    expr = Expr(expr.operands[0]);
  };
  for_each_statement(block, [&](tree::Stmt& stmt) {
    for_each_expression(stmt, [&](Expr& expr) { rewrite(expr, unify); });
  });
}

/// The same use of a reduction, which gives its state; and a call of `finalize` that lacks its
/// first operand, that state.
std::pair<Expr, Expr> split_off_finalize(Builder& builder, Expr expr) {
  tree::Program& source = builder.program.source;
  tree::Reduce& use = expr.reduce[0];
  tree::Reduction steps = source.reductions[use.reduction];
  for (Expr& parameter : use.parameters)
    parameter = builder.read(builder.hold(lower_value(builder, parameter)));

  tree::Function finalize{steps.name, steps.span, true, steps.parameters, {}, steps.result};
  finalize.parameters.insert(finalize.parameters.begin(), steps.state);
  finalize.body = std::exchange(steps.finalize, {{tree::Return{builder.read(steps.state)}}});
  Expr call = apply(Op::call, expr.type, use.parameters);
  call.id = source.functions.add(std::move(finalize)).value;

  expr.type = steps.result = source.variables[steps.state].type;
  use.reduction = source.reductions.add(std::move(steps));
  return {std::move(expr), std::move(call)};
}

}  // namespace

void unify_integer_sums(tree::Program& program) {
  unify_in(program, program.main);
  for (tree::Function& function : program.functions) unify_in(program, function.body);
}

std::optional<Expr> lower_with_guarded_finalize(Builder& builder, const Expr& expr,
                                                const Site& site) {
  const bool is_whole = !uses(expr, site.space.indices);
  const Expr guard = is_whole ? uniform_guard(site) : site.guard;
  const tree::Block& step = builder.program.source.reductions[expr.reduce[0].reduction].finalize;
  if (constant_of(guard) == 1 ||
      !EffectAnalysis(builder.program).of(tree::Stmt{tree::If{boolean(true), step}}).can_fail)
    return std::nullopt;

  auto [states, finalize] = split_off_finalize(builder, expr);
  finalize.operands.insert(finalize.operands.begin(), lower_reduce(builder, states, site));
  if (is_whole) return builder.read(builder.hold(select(guard, finalize, zero(expr.type))));
  Space results;
  std::vector<std::pair<Region, int>> dimensions;
  for (int d = 0; d < std::ssize(site.space.indices); ++d) {
    const auto index = std::span(site.space.indices).subspan(d, 1);
    if (!uses(finalize, index) && !uses(guard, index)) continue;
    results.indices.push_back(index[0]);
    dimensions.emplace_back(site.space.region, d);
  }
  results.region = builder.product(dimensions);
  return builder.at_index(builder.materialise("a finalized result", results, finalize, guard),
                          results);
}

}  // namespace tessel::lower
