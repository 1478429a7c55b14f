// Runs reductions of every form, one element at a time in row-major order.
#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/types/values.h"
#include "front/interpret/interpreter.h"

namespace tessel::interpret {
namespace {

using tree::Expr;
using Form = tree::Reduce::Form;

bool uses(const std::vector<Expr>& exprs, tree::VariableId variable) {
  return std::ranges::any_of(exprs, [&](const Expr& expr) {
    if (expr.op == tree::Op::variable) return expr.id == variable.value;
    if (expr.op != tree::Op::reduce) return uses(expr.operands, variable);
    return pass_uses(expr.reduce[0], variable) || uses(expr.reduce[0].at, variable);
  });
}

/// Whether it has a scan or a reduction by key, which is over all of its statement's region.
bool fills_statement(const Expr& expr) {
  return expr.op == tree::Op::reduce ? expr.reduce[0].form != Form::fold
                                     : std::ranges::any_of(expr.operands, fills_statement);
}

}  // namespace

bool pass_uses(const tree::Reduce& use, tree::VariableId variable) {
  return uses(use.inputs, variable) || uses(use.domain.mask, variable) || uses(use.keys, variable);
}

void Interpreter::for_each_index(const tree::Domain& domain,
                                 const std::function<void(const Index&)>& visit) {
  const Region region = to_region(evaluate(domain.region));
  const std::int64_t count = files::volume(shape_of(region));
  lone_indices_.erase(domain.indices[0]);
  if (region.size() == 1 && region[0].first == 0 && count == 1)
    lone_indices_.insert(domain.indices[0]);
  std::vector<tree::VariableId>& indices = frame().indices;
  indices.insert(indices.end(), domain.indices.begin(), domain.indices.end());
  for (std::int64_t position = 0; position < count; ++position) {
    const Index index = index_at(region, position);
    for (std::size_t d = 0; d < index.size(); ++d) declare(domain.indices[d], to_bytes(index[d]));
    if (domain.mask.empty() || holds(domain.mask[0])) visit(index);
  }
  indices.resize(indices.size() - domain.indices.size());
}

Reducer Interpreter::reducer_of(const Expr& expr) {
  const tree::Reduce& use = expr.reduce[0];
  return {program_.reductions[use.reduction], evaluate_all(use.parameters), expr.span};
}

const Interpreter::States& Interpreter::states_of(const Reducer& reducer, const tree::Reduce& use) {
  const std::vector<tree::VariableId> enclosing = frame().indices;
  std::erase_if(frame().indices, [&](tree::VariableId id) { return !pass_uses(use, id); });
  Index outer;
  for (tree::VariableId id : frame().indices)
    outer.push_back(from_bytes<std::int64_t>(variable(id).data()));
  const auto pass = std::pair(&use, outer);
  if (!frame().reduced.contains(pass)) frame().reduced[pass] = fold(reducer, use);
  frame().indices = enclosing;
  return frame().reduced[pass];
}

/// Whether a condition could be `wanted`, as far as its parts that are one value say.
bool Interpreter::may_be(bool wanted, const Expr& condition, const tree::Domain& domain) {
  const auto varies = [&](tree::VariableId index) { return uses({condition}, index); };
  if (std::ranges::none_of(domain.indices, varies)) return holds(condition) == wanted;
  if (condition.op == tree::Op::logical_not) return may_be(!wanted, condition.operands[0], domain);
  if (condition.op != (wanted ? tree::Op::logical_and : tree::Op::logical_or)) return true;
  return std::ranges::all_of(condition.operands,
                             [&](const Expr& part) { return may_be(wanted, part, domain); });
}

void Interpreter::reduce_ahead(const Expr& expr, const tree::Domain& domain) {
  if (!fills_statement(expr)) return;
  if (expr.op == tree::Op::reduce) {
    const tree::Reduce& use = expr.reduce[0];
    if (use.form == Form::keyed) states_of(reducer_of(expr), use);
    if (use.form == Form::scan || use.form == Form::exclusive_scan)
      for_each_index({domain.indices, domain.region},
                     [&](const Index&) { states_of(reducer_of(expr), use); });
    return;
  }
  const bool chooses = expr.op == tree::Op::select || expr.op == tree::Op::logical_and ||
                       expr.op == tree::Op::logical_or;
  for (std::size_t i = 0; i < expr.operands.size(); ++i) {
    const bool needs_true = i == 1 && expr.op != tree::Op::logical_or;
    if (fills_statement(expr.operands[i]) &&
        (!chooses || i == 0 || may_be(needs_true, expr.operands[0], domain)))
      reduce_ahead(expr.operands[i], domain);
  }
}

void Interpreter::reduce_ahead(const tree::Parallel& stmt) {
  const tree::Domain& domain = stmt.domain;
  for (const Expr& mask : domain.mask) reduce_ahead(mask, domain);
  if (!fills_statement(stmt.value) && std::ranges::none_of(stmt.subscripts, fills_statement))
    return;
  if (!domain.mask.empty() && !may_be(true, domain.mask[0], domain)) return;
  reduce_ahead(stmt.value, domain);
  for (const Expr& subscript : stmt.subscripts) reduce_ahead(subscript, domain);
}

Bytes Interpreter::reduce(const Expr& expr) {
  const tree::Reduce& use = expr.reduce[0];
  const Reducer reducer = reducer_of(expr);
  const States& states = states_of(reducer, use);
  const Index at = integers(use.at);
  auto found = states.find(at);
  if (use.form == Form::scan || use.form == Form::exclusive_scan) {
    const auto after = use.form == Form::scan ? states.upper_bound(at) : states.lower_bound(at);
    found = after == states.begin() ? states.end() : std::prev(after);
  }
  return finalize(reducer, found == states.end() ? identity(reducer) : found->second);
}

Interpreter::States Interpreter::fold(const Reducer& reducer, const tree::Reduce& use) {
  const bool is_scan = use.form == Form::scan || use.form == Form::exclusive_scan;
  States states;
  for_each_index(use.domain, [&](const Index& index) {
    const Index key = is_scan ? index : key_of(use);
    if (!states.contains(key))
      states.emplace(key, is_scan && !states.empty() ? states.rbegin()->second : identity(reducer));
    const std::vector<Bytes> inputs = evaluate_all(use.inputs);
    states[key] = accumulate(reducer, std::move(states[key]), inputs);
  });
  return states;
}

Index Interpreter::key_of(const tree::Reduce& use) {
  const Index key = integers(use.keys);
  for (const Expr& allowed : use.key_region)
    if (const Region region = to_region(evaluate(allowed)); !position_in(region, key))
      fail(use.keys[0].span,
           fmt::format("the key {} is outside the region {}", to_string(key), to_string(region)));
  return key;
}

void Interpreter::enter_step(const Reducer& reducer, Bytes state, std::span<const Bytes> inputs) {
  for (std::size_t i = 0; i < reducer.parameters.size(); ++i)
    declare(reducer.steps.parameters[i], reducer.parameters[i]);
  for (std::size_t i = 0; i < inputs.size(); ++i) declare(reducer.steps.inputs[i], inputs[i]);
  declare(reducer.steps.state, std::move(state));
}

Bytes Interpreter::run_step(const Reducer& reducer, const tree::Block& step) {
  execute(step);
  return std::move(variable(reducer.steps.state));
}

Bytes Interpreter::identity(const Reducer& reducer) {
  const Activation activation(*this, reducer.use);
  enter_step(reducer, Bytes(size_of(program_.variables[reducer.steps.state].type)));
  return run_step(reducer, reducer.steps.identity);
}

Bytes Interpreter::accumulate(const Reducer& reducer, Bytes state, std::span<const Bytes> inputs) {
  const Activation activation(*this, reducer.use);
  enter_step(reducer, std::move(state), inputs);
  return run_step(reducer, reducer.steps.accumulate);
}

Bytes Interpreter::accumulate_run(const Reducer& reducer, Bytes state,
                                  std::span<const Bytes> inputs, std::int64_t length) {
  const Activation activation(*this, reducer.use);
  enter_step(reducer, std::move(state), inputs);
  declare(reducer.steps.accumulate_run->length, to_bytes(length));
  return run_step(reducer, reducer.steps.accumulate_run->body);
}

Bytes Interpreter::combine(const Reducer& reducer, Bytes left, Bytes right) {
  const Activation activation(*this, reducer.use);
  enter_step(reducer, std::move(left));
  declare(reducer.steps.right, std::move(right));
  return run_step(reducer, reducer.steps.combine);
}

Bytes Interpreter::finalize(const Reducer& reducer, Bytes state) {
  const Activation activation(*this, reducer.use);
  enter_step(reducer, std::move(state));
  execute(reducer.steps.finalize);
  return std::move(frame().result);
}

}  // namespace tessel::interpret
