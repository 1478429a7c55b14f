// Evaluates expressions.
#include <fmt/core.h>

#include <algorithm>

#include "base/errors.h"
#include "base/kernel/ranges.h"
#include "base/types/values.h"
#include "front/interpret/interpreter.h"
#include "front/interpret/scalars.h"
#include "front/tree/outside.h"
#include "front/tree/sparseness.h"

namespace tessel::interpret {

using tree::Expr, tree::Op;

Bytes Interpreter::evaluate(const Expr& expr) {
  const std::vector<Expr>& operands = expr.operands;
  switch (expr.op) {
    case Op::literal:
      return expr.value;
    case Op::variable:
      return variable(tree::VariableId(expr.id));
    case Op::negate:
    case Op::add:
    case Op::subtract:
    case Op::multiply:
    case Op::divide:
    case Op::equal:
    case Op::not_equal:
    case Op::less:
    case Op::less_equal:
    case Op::convert:
    case Op::builtin:
      return arithmetic(expr);
    case Op::logical_not:
      return to_bytes(!holds(operands[0]));
    case Op::logical_and:
      return to_bytes(holds(operands[0]) && holds(operands[1]));
    case Op::logical_or:
      return to_bytes(holds(operands[0]) || holds(operands[1]));
    case Op::select:
      return evaluate(operands[holds(operands[0]) ? 1 : 2]);
    case Op::call:
    case Op::extern_call:
      return call(expr);
    case Op::nonzero:
    case Op::within:
      return checked(expr);
    case Op::make_tuple:
    case Op::make_small:
    case Op::fill_small:
    case Op::product:
      return assemble(expr);
    case Op::field:
    case Op::small_element:
    case Op::axis:
      return part_of(expr);
    case Op::range: {
      const Index bounds = integers(operands);
      if (kernel::is_too_long(bounds[0], bounds[1])) fail(expr.span, tree::kRangeIsTooLong);
      return to_bytes(kernel::range_make(bounds[0], bounds[1]));
    }
    case Op::region_of:
      return from_region(array(tree::ArrayId(expr.id))->region);
    case Op::element:
      return element(expr);
    case Op::reduce:
      return reduce(expr);
  }
  TESSEL_UNREACHABLE("unknown kind of expression");
}

std::vector<Bytes> Interpreter::evaluate_all(const std::vector<Expr>& exprs) {
  std::vector<Bytes> values;
  values.reserve(exprs.size());
  for (const Expr& expr : exprs) values.push_back(evaluate(expr));
  return values;
}

bool Interpreter::holds(const Expr& condition) { return evaluate(condition)[0] != std::byte{0}; }

std::int64_t Interpreter::integer(const Expr& expr) {
  TESSEL_CHECK(expr.type.kind == Type::Kind::i64, "an index must be an int");
  return from_bytes<std::int64_t>(evaluate(expr).data());
}

Index Interpreter::integers(const std::vector<Expr>& exprs) {
  Index values;
  values.reserve(exprs.size());
  for (const Expr& expr : exprs) values.push_back(integer(expr));
  return values;
}

/// Where a variable or a part of one lies.
std::byte* Interpreter::locate(const Expr& expr) {
  if (expr.op == Op::variable) return variable(tree::VariableId(expr.id)).data();
  std::byte* whole = locate(expr.operands[0]);
  return whole + offset_of_part(expr);
}

std::size_t Interpreter::offset_of_part(const Expr& part) {
  const Type& whole = part.operands[0].type;
  if (part.op == Op::field) return offset_of(whole, part.id);
  const std::int64_t place = part.op == Op::axis ? part.id : integer(part.operands[1]);
  if (place < 0 || place >= whole.length) break_proof(part.span);
  return place * size_of(part.type);
}

void Interpreter::break_proof(Span) { TESSEL_UNREACHABLE("a subscript was left unchecked"); }

Bytes Interpreter::part_of(const Expr& expr) {
  const Expr* root = &expr;
  while (root->op == Op::field || root->op == Op::small_element) root = &root->operands[0];
  // A state can be megabytes, so a variable is not copied for the sake of one part.
  const bool in_variable = root->op == Op::variable;
  const Bytes whole = in_variable ? Bytes() : evaluate(expr.operands[0]);
  const std::byte* part = in_variable ? locate(expr) : whole.data() + offset_of_part(expr);
  return Bytes(part, part + size_of(expr.type));
}

Bytes Interpreter::assemble(const Expr& expr) {
  std::vector<Bytes> parts = evaluate_all(expr.operands);
  const std::size_t count = expr.op == Op::fill_small ? expr.type.length : parts.size();
  Bytes whole(size_of(expr.type));
  for (std::size_t i = 0, offset = 0; i < count; ++i) {
    const Bytes& part = parts[expr.op == Op::fill_small ? 0 : i];
    if (expr.op == Op::make_tuple) offset = offset_of(expr.type, i);
    std::ranges::copy(part, whole.begin() + offset);
    offset += part.size();
  }
  return whole;
}

Bytes Interpreter::arithmetic(const Expr& expr) {
  const std::vector<Bytes> operands = evaluate_all(expr.operands);
  if (expr.builtin == tree::Builtin::after || tree::is_sparseness_mark(expr))
    return operands.back();
  // The one departure from IEEE: a zero of a sparse array is zero even times a NaN.
  for (std::size_t i = 0; expr.op == Op::multiply && i < operands.size(); ++i)
    if (is_zero(expr.type, operands[i]) && is_sparse(expr.operands[i]))
      return Bytes(size_of(expr.type));
  return apply_scalar(expr, operands);
}

bool Interpreter::is_sparse(const Expr& factor) {
  const tree::Named named(factor);
  return named.is_marked_sparse || std::ranges::any_of(named.elements, [&](const Expr* element) {
           return array(tree::ArrayId(element->id))->storage == Storage::sparse;
         });
}

Bytes Interpreter::checked(const Expr& expr) {
  if (expr.op == Op::nonzero) {
    Bytes value = evaluate(expr.operands[0]);
    if (is_zero(expr.type, value)) fail(expr.span, expr.message);
    return value;
  }
  const Index operands = integers(expr.operands);
  const std::int64_t value = operands[0], low = operands[1], high = operands[2];
  if (value < low || value >= high)
    fail(expr.span, fmt::format("{}: {} is not in {}..{}", expr.message, value, low, high));
  return to_bytes(value);
}

Bytes Interpreter::element(const Expr& expr) {
  const tree::ArrayId id(expr.id);
  const Index index = integers(expr.operands);
  std::optional<Bytes> value = array(id)->read(index);
  if (!value) fail_outside(expr.span, id, index, /*reads=*/true);
  return std::move(*value);
}

/// A table is the address of its elements.
std::vector<Bytes> Interpreter::arguments_of(const Expr& call) {
  std::vector<Bytes> arguments;
  for (const Expr& operand : call.operands)
    arguments.push_back(is_table(operand)
                            ? to_bytes(array(tree::ArrayId(operand.id))->elements.data())
                            : evaluate(operand));
  return arguments;
}

Bytes Interpreter::call(const Expr& expr) {
  std::vector<Bytes> arguments = arguments_of(expr);
  if (expr.op == Op::extern_call)
    return call_extern(program_.externs[expr.id], externs_[expr.id], arguments, expr.type);
  const tree::Function& function = program_.functions[tree::FunctionId(expr.id)];
  std::vector<std::shared_ptr<Array>> tables;
  for (const Expr& table : std::span(expr.operands).subspan(function.parameters.size()))
    tables.push_back(array(tree::ArrayId(table.id)));
  const Activation activation(*this, expr.span);
  for (std::size_t i = 0; i < function.parameters.size(); ++i)
    declare(function.parameters[i], std::move(arguments[i]));
  for (std::size_t i = 0; i < tables.size(); ++i) frame().arrays[function.tables[i]] = tables[i];
  execute(function.body);
  frame().result.resize(size_of(expr.type));  // One that gives nothing need not return.
  return std::move(frame().result);
}

}  // namespace tessel::interpret
