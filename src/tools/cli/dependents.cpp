#include "tools/cli/dependents.h"

#include <algorithm>

#include "base/overloaded.h"
#include "compiler/ir/expressions.h"
#include "front/tree/walk.h"

namespace tessel::cli {

using namespace tree;

Dependents::Dependents(const Program& program, VariableId tunable)
    : program_(program), variables_{tunable} {
  for_each_statement(program.main, [&](const Stmt& stmt) {
    if (const auto* declare = std::get_if<Declare>(&stmt.node))
      top_level_.insert(declare->variable);
  });
  const auto count = [&] {
    return variables_.size() + verdicts_.size() + readers_.size() + results_.size();
  };
  for (std::size_t known = 0; known < count();) {
    known = count();
    spread(program.main, /*is_guarded=*/false);
    for (const FunctionId id : program.functions.ids()) {
      if (spread(program.functions[id].body, /*is_guarded=*/false)) results_.insert(id);
      if (reads_top_level(program.functions[id])) readers_.insert(id);
    }
  }
}

bool Dependents::reads_top_level(const Function& function) const {
  bool reads = any_expr(function.body, [&](const Expr& expr) {
    if (expr.op == Op::call) return readers_.contains(FunctionId(expr.id));
    return expr.op == Op::variable && top_level_.contains(VariableId(expr.id)) && has(expr);
  });
  for_each_statement(function.body, [&](const Stmt& stmt) {
    if (const auto* call = std::get_if<Call>(&stmt.node))
      reads |= readers_.contains(call->function);
  });
  return reads;
}

bool Dependents::reaches(FunctionId function, const std::vector<Expr>& arguments) const {
  return readers_.contains(function) ||
         std::ranges::any_of(arguments, [&](const Expr& argument) { return has(argument); });
}

bool Dependents::has(const Expr& expr) const {
  const auto is_verdict = [&](const Expr& part) {
    return &part != &expr && part.type == Type::boolean() && has(part);
  };
  switch (expr.op) {
    case Op::variable:
      return variables_.contains(VariableId(expr.id));
    case Op::element:
      if (verdicts_.contains(ArrayId(expr.id))) return true;
      break;
    case Op::reduce:
      return find_expr(expr, is_verdict) != nullptr;
    case Op::call:
      return results_.contains(FunctionId(expr.id)) && reaches(FunctionId(expr.id), expr.operands);
    default:
      break;
  }
  return std::ranges::any_of(expr.operands, [&](const Expr& operand) { return has(operand); });
}

void Dependents::spread_into(FunctionId function, const std::vector<Expr>& arguments) {
  const std::vector<VariableId>& parameters = program_.functions[function].parameters;
  for (std::size_t i = 0; i < parameters.size(); ++i)
    if (has(arguments[i])) variables_.insert(parameters[i]);
}

bool Dependents::spread(const Block& block, bool is_guarded) {
  bool returns = false;
  const auto flows = [&](const Expr& value) { return is_guarded || has(value); };
  const auto enter_calls = [&](const Expr& part) {
    if (part.op == Op::call) spread_into(FunctionId(part.id), part.operands);
    return false;
  };
  for (const Stmt& stmt : block) {
    for_each_expression(stmt, [&](const Expr& expr) { find_expr(expr, enter_calls); });
    match(
        stmt.node,
        [&](const Declare& s) {
          if (s.value && has(*s.value)) variables_.insert(s.variable);
        },
        [&](const Assign& s) {
          if (flows(s.value)) variables_.insert(ir::root_of(s.target));
        },
        [&](const Parallel& s) {
          const Array& array = program_.arrays[s.array];
          if ((array.element == Type::boolean() || array.is_block_variable) &&
              (flows(s.value) || std::ranges::any_of(s.domain.mask, flows)))
            verdicts_.insert(s.array);
        },
        [&](const If& s) {
          for (const Block* branch : {&s.then, &s.otherwise})
            returns |= spread(*branch, flows(s.condition));
        },
        [&](const Loop& s) {
          // Whether a loop is entered at all does not say when it ends.
          for (const Block* part : {&s.prelude, &s.body})
            returns |= spread(*part, /*is_guarded=*/false);
        },
        [&](const Call& s) {
          spread_into(s.function, s.values);
          if (s.result && results_.contains(s.function) && reaches(s.function, s.values))
            variables_.insert(*s.result);
        },
        [&](const Return& s) { returns |= s.value && flows(*s.value); }, [](const auto&) {});
  }
  return returns;
}

bool Dependents::ends(const Stmt& stmt) const {
  const auto* loop = std::get_if<Loop>(&stmt.node);
  return loop != nullptr && ((loop->counter && has(loop->counter->range)) ||
                             (loop->condition && has(*loop->condition)) || leaves(stmt));
}

bool Dependents::leaves(const Stmt& loop) const {
  return jumps(std::get<Loop>(loop.node).body, /*is_guarded=*/false, /*is_in_inner_loop=*/false);
}

/// Whether it decides that a `break` or a `return` leaves the loop of which this block is part.
bool Dependents::jumps(const Block& block, bool is_guarded, bool is_in_inner_loop) const {
  for (const Stmt& stmt : block) {
    const bool leaves = match(
        stmt.node, [&](const Break&) { return is_guarded && !is_in_inner_loop; },
        [&](const Return&) { return is_guarded; },
        [&](const Loop& s) { return jumps(s.body, is_guarded, /*is_in_inner_loop=*/true); },
        [&](const If& s) {
          const bool guards = is_guarded || has(s.condition);
          // The rest of the trip is then as good as a branch.
          if (has_statement<Continue>(s.then) || has_statement<Continue>(s.otherwise))
            is_guarded = guards;
          return jumps(s.then, guards, is_in_inner_loop) ||
                 jumps(s.otherwise, guards, is_in_inner_loop);
        },
        [](const auto&) { return false; });
    if (leaves) return true;
  }
  return false;
}

}  // namespace tessel::cli
