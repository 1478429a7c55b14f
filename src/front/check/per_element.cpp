#include "front/check/per_element.h"

#include <algorithm>

#include "front/check/facts.h"

namespace tessel::check {

Expr table_of(const Context& context, ArrayId array, Span span) {
  const tree::Array& declared = context.program.arrays[array];
  return with_span(make(Op::element, Type::table(declared.element),
                        std::vector(declared.rank, integer(0)), array.value),
                   span);
}

void add_tables(tree::Function& function) {
  any_expr(function.body, [&](const Expr& expr) {
    const bool names_array = expr.op == Op::element || expr.op == Op::region_of;
    if (names_array && !std::ranges::count(function.tables, ArrayId(expr.id)))
      function.tables.emplace_back(expr.id);
    return false;
  });
}

Expr call_pure(const Context& context, tree::FunctionId function, Type result,
               std::vector<Expr> values, std::span<const ArrayId> arrays, Span span) {
  const std::vector<ArrayId>& tables = context.program.functions[function].tables;
  for (std::size_t i = 0; i < tables.size(); ++i)
    values.push_back(table_of(context, i < arrays.size() ? arrays[i] : tables[i], span));
  return with_span(make(Op::call, std::move(result), std::move(values), function.value), span);
}

void Closure::pass(VariableId parameter, Expr argument) {
  renamed[parameter] = parameters.emplace_back(parameter);
  arguments.push_back(std::move(argument));
}

Expr Closure::pass(Expr argument) {
  const VariableId parameter =
      new_variable(context, {"", argument.span}, argument.type, Origin::argument);
  pass(parameter, std::move(argument));
  return read_variable(context, parameter);
}

Expr Closure::adopt(Expr expr) {
  if (expr.op == Op::variable) {
    const VariableId outer(expr.id);
    if (!renamed.contains(outer)) renamed[outer] = VariableId(pass(expr).id);
    expr.id = renamed[outer].value;
  }
  for (Expr& operand : expr.operands) operand = adopt(std::move(operand));
  return expr;
}

void Closure::adopt(tree::Block& block) {
  for_each_statement(block, [&](tree::Stmt& statement) {
    if (const auto* declare = std::get_if<tree::Declare>(&statement.node))
      renamed[declare->variable] = declare->variable;
    if (const auto* loop = std::get_if<tree::Loop>(&statement.node); loop && loop->counter)
      renamed[loop->counter->variable] = loop->counter->variable;
  });
  for_each_statement(block, [&](tree::Stmt& statement) {
    for_each_expression(statement, [&](Expr& expr) { expr = adopt(std::move(expr)); });
  });
}

Expr Closure::call(std::string name, Type result, tree::Block body, Span span) {
  tree::Function function{std::move(name), span, true, parameters, {}, result, std::move(body)};
  add_tables(function);
  return call_pure(context, context.program.functions.add(std::move(function)), std::move(result),
                   arguments, {}, span);
}

}  // namespace tessel::check
