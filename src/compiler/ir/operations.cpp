#include "compiler/ir/operations.h"

#include "compiler/ir/expressions.h"
#include "compiler/ir/walk.h"

namespace tessel::ir {

double OperationCounter::of(const Expr& expr) {
  double count = expr.op == Op::divide                            ? 4
                 : calls_library(expr)                            ? 100
                 : expr.op == Op::builtin && expr.type.is_float() ? 8
                 : expr.op == Op::element                         ? 1
                                                                  : !expr.operands.empty();
  if (const tree::FunctionId callee(expr.id); expr.op == Op::call) {
    if (functions_.emplace(callee, 0).second)
      functions_[callee] = of(program_.source.functions[callee].body);
    count = functions_[callee];
  }
  for (const Expr& operand :
       std::span(expr.operands).first(expr.op == Op::element ? 0 : expr.operands.size()))
    count += of(operand);
  return count;
}

double OperationCounter::of(const tree::Block& code) {
  double count = 0;
  for (const tree::Stmt& stmt : code) {
    for_each_expression(stmt, [&](const Expr& expr) { count += of(expr); });
    if (const auto* branch = std::get_if<tree::If>(&stmt.node))
      count += (of(branch->then) + of(branch->otherwise)) / 2;
    if (const auto* loop = std::get_if<tree::Loop>(&stmt.node))
      count += trips_(loop->counter ? std::optional(loop->counter->range) : std::nullopt) *
               of(loop->body);
  }
  return count;
}

}  // namespace tessel::ir
