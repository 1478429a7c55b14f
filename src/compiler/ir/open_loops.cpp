#include "compiler/ir/open_loops.h"

#include <algorithm>

#include "compiler/ir/effects.h"
#include "compiler/ir/expressions.h"

namespace tessel::ir {
namespace {

bool leaves(const tree::Stmt& stmt) {
  return std::holds_alternative<tree::Break>(stmt.node) ||
         std::holds_alternative<tree::Return>(stmt.node);
}

/// Whether it runs to its end, in the same number of trips every time.
bool is_straight(const tree::Stmt& outer) {
  bool is_straight = true;
  for_each_statement(outer, [&](const tree::Stmt& stmt) {
    const auto* loop = std::get_if<tree::Loop>(&stmt.node);
    is_straight &= !leaves(stmt) && !std::holds_alternative<tree::Continue>(stmt.node) &&
                   !(loop && (loop->condition || !loop->counter ||
                              contains(loop->counter->range,
                                       [](const Expr& part) { return part.op == Op::variable; })));
  });
  return is_straight;
}

}  // namespace

const tree::If* as_exit(const tree::Stmt& stmt) {
  const auto* branch = std::get_if<tree::If>(&stmt.node);
  const bool is_exit = branch && branch->otherwise.empty() && !branch->then.empty() &&
                       leaves(branch->then.back()) &&
                       std::all_of(branch->then.begin(), branch->then.end() - 1, is_straight);
  return is_exit ? branch : nullptr;
}

std::optional<OpenLoop> single_open_loop(const tree::Function& function) {
  const tree::Block& body = function.body;
  const auto found = std::ranges::find_if_not(body, is_straight);
  const auto* loop = found == body.end() ? nullptr : std::get_if<tree::Loop>(&found->node);
  if (!loop || !std::ranges::all_of(loop->prelude, is_straight) ||
      (loop->counter && (loop->counter->downward || loop->counter->range.op != Op::range)) ||
      !std::ranges::all_of(loop->body, [](const auto& s) { return is_straight(s) || as_exit(s); }))
    return std::nullopt;
  OpenLoop shape{{body.begin(), found}, *loop, {found + 1, body.end()}, function.parameters};
  for (const tree::Stmt& stmt : shape.before)
    if (const auto* declare = std::get_if<tree::Declare>(&stmt.node))
      shape.variables.push_back(declare->variable);
  return shape;
}

bool can_loop_in_lanes(const Program& program, const Expr& call) {
  if (call.op != Op::call) return false;
  const tree::FunctionId id(call.id);
  const tree::Function& function = program.source.functions[id];
  EffectAnalysis analysis(program);
  const Effects& effects = analysis.of(id);
  const auto shape =
      effects.has_open_loop || effects.may_not_end ? single_open_loop(function) : std::nullopt;
  const auto is_plain = [](const Type& type) {
    return type.is_integer() || type.is_float() || type == Type::boolean();
  };
  if (!shape || !is_plain(function.result) || effects.can_fail || effects.calls_extern)
    return false;
  // A lane that has finished goes on making trips, and discards what they give.
  Effects trip = analysis.of(shape->loop.body);
  trip.merge(analysis.of(shape->loop.prelude));
  if (shape->loop.condition) trip.merge(analysis.of(*shape->loop.condition));
  return !trip.needs_guard() && std::ranges::all_of(shape->variables, [&](VariableId variable) {
    return is_plain(program.source.variables[variable].type);
  });
}

}  // namespace tessel::ir
