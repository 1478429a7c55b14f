#include "compiler/ir/expressions.h"

#include <algorithm>
#include <cstring>

#include "base/types/values.h"

namespace tessel::ir {

Expr zero(const Type& type) {
  return {.op = Op::literal, .type = type, .value = Bytes(size_of(type))};
}

Expr integer(std::int64_t value) { return {.type = Type::integer(), .value = to_bytes(value)}; }

Expr boolean(bool value) { return {.type = Type::boolean(), .value = to_bytes(value)}; }

Expr variable(const Program& program, VariableId id) {
  const tree::Variable& declared = program.source.variables[id];
  return {.op = Op::variable, .type = declared.type, .span = declared.span, .id = id.value};
}

Expr element(const Program& program, ArrayId array, std::vector<Expr> subscripts, Span span) {
  return {Op::element, program.arrays[array].info.element, span, std::move(subscripts),
          array.value};
}

Expr apply(Op op, Type type, std::vector<Expr> operands) {
  const Span span = operands.empty() ? Span{} : operands[0].span;
  return {op, std::move(type), span, std::move(operands)};
}

Expr builtin(Builtin function, Type type, std::vector<Expr> operands) {
  Expr expr = apply(Op::builtin, std::move(type), std::move(operands));
  expr.builtin = function;
  return expr;
}

Expr field(Expr tuple, std::uint32_t number) {
  Expr expr = apply(Op::field, tuple.type.fields[number], {tuple});
  expr.id = number;
  return expr;
}

Expr axis(const Program& program, const Region& region, int dimension) {
  Expr expr = apply(Op::axis, Type::region(1), {variable(program, region.variable)});
  expr.id = dimension;
  return expr;
}

Expr add(Expr left, Expr right) {
  const auto a = constant_of(left), b = constant_of(right);
  if (a && b) return integer(std::uint64_t(*a) + std::uint64_t(*b));
  if (a == 0) return right;
  if (b == 0) return left;
  return apply(Op::add, left.type, {left, right});
}

Expr multiply(Expr left, Expr right) {
  const auto a = constant_of(left), b = constant_of(right);
  if (a && b) return integer(std::uint64_t(*a) * std::uint64_t(*b));
  if (a == 1) return right;
  if (b == 1) return left;
  return apply(Op::multiply, left.type, {left, right});
}

Expr equal(Expr left, Expr right) {
  const auto a = constant_of(left), b = constant_of(right);
  return a && b ? boolean(a == b) : apply(Op::equal, Type::boolean(), {left, right});
}

Expr both(Expr left, Expr right) {
  if (const auto known = constant_of(left)) return *known ? right : left;
  if (constant_of(right) == 1) return left;
  return apply(Op::logical_and, Type::boolean(), {left, right});
}

Expr either(Expr left, Expr right) {
  if (const auto known = constant_of(left)) return *known ? left : right;
  if (constant_of(right) == 0) return left;
  return apply(Op::logical_or, Type::boolean(), {std::move(left), std::move(right)});
}

Expr negation(Expr condition) {
  if (const auto known = constant_of(condition)) return boolean(!*known);
  return apply(Op::logical_not, Type::boolean(), {condition});
}

Expr select(Expr condition, Expr if_true, Expr if_false) {
  if (const auto known = constant_of(condition)) return *known ? if_true : if_false;
  return apply(Op::select, if_true.type, {condition, if_true, if_false});
}

Expr at_indices(const Program& program, Expr expr, std::span<const Expr> indices) {
  rewrite(expr, [&](Expr& part) {
    const auto index = std::ranges::find(program.indices, VariableId(part.id));
    if (part.op == Op::variable && index != program.indices.end())
      part = indices[index - program.indices.begin()];
  });
  return expr;
}

Expr after(Expr check, Expr value) {
  if (check.op == Op::literal) return value;
  return builtin(Builtin::after, value.type, {check, value});
}

Expr checked_in_kernel(Expr check, Expr element) {
  return builtin(Builtin::checked_in_kernel, element.type, {check, element});
}

void for_each_read(const Expr& value, const std::function<void(const Expr&, bool)>& visit,
                   bool is_checked) {
  if (value.op == Op::element) return visit(value, is_checked);
  for (std::size_t i = 0; i < value.operands.size(); ++i)
    for_each_read(value.operands[i], visit,
                  is_checked || (value.builtin == Builtin::checked_in_kernel && i == 1));
}

Expr guard_of_operand(const Expr& expr, std::size_t i, Expr guard) {
  if (!is_lazy(expr) || i == 0) return guard;
  const bool if_true = i == 1 && expr.op != Op::logical_or;
  return both(std::move(guard), if_true ? expr.operands[0] : negation(expr.operands[0]));
}

std::optional<std::int64_t> constant_of(const Expr& expr) {
  if (expr.op != Op::literal) return std::nullopt;
  if (expr.type.kind == Type::Kind::boolean) return std::int64_t(expr.value[0]);
  if (expr.type.kind != Type::Kind::i64) return std::nullopt;
  return from_bytes<std::int64_t>(expr.value.data());
}

bool is_variable(const Expr& expr, VariableId id) {
  return expr.op == Op::variable && expr.id == id.value;
}

std::optional<double> real_constant(const Expr& expr) {
  if (expr.op == Op::convert && !expr.type.is_integer()) {
    const auto value = real_constant(expr.operands[0]);
    return value && (expr.type.kind == Type::Kind::f32 || expr.type.kind == Type::Kind::c64)
               ? float(*value)
               : value;
  }
  if (expr.op != Op::literal || !expr.type.is_float()) return constant_of(expr);
  const auto read = [&](auto value) -> double {
    std::memcpy(&value, expr.value.data(), sizeof value);
    return value;
  };
  return expr.type.kind == Type::Kind::f32 ? read(0.0f) : read(0.0);
}

bool calls_library(const Expr& expr) {
  if (expr.op != Op::builtin || expr.operands.empty()) return false;
  const Type& last = expr.operands.back().type;
  if (expr.builtin == Builtin::power && last.is_float()) {
    const auto exponent = real_constant(expr.operands[1]);
    return exponent != 2 && exponent != 0.5 && exponent != -1;
  }
  return has(expr.builtin, tree::kCallsLibrary) ||
         (last.is_complex() && has(expr.builtin, tree::kCallsLibraryIfComplex));
}

std::vector<TableExtent> extents_of(const Expr& element) {
  std::vector<TableExtent> extents;
  for (const std::byte extent : element.value) extents.push_back(TableExtent(extent));
  return extents;
}

void add_extent(Expr& table, TableExtent extent) { table.value.push_back(std::byte(extent)); }

static bool same(const tree::Reduce& left, const tree::Reduce& right) {
  return left.form == right.form && left.reduction == right.reduction &&
         left.domain.indices == right.domain.indices &&
         same(left.domain.region, right.domain.region) &&
         same(left.domain.mask, right.domain.mask) && same(left.parameters, right.parameters) &&
         same(left.inputs, right.inputs) && same(left.keys, right.keys) &&
         same(left.key_region, right.key_region) && same(left.at, right.at);
}

bool same(const Expr& left, const Expr& right) {
  return left.op == right.op && left.id == right.id && left.value == right.value &&
         left.builtin == right.builtin && left.message == right.message &&
         left.type == right.type && same(left.operands, right.operands) &&
         (left.op != Op::reduce || same(left.reduce[0], right.reduce[0]));
}

bool same(const std::vector<Expr>& left, const std::vector<Expr>& right) {
  return std::ranges::equal(left, right, [](const Expr& a, const Expr& b) { return same(a, b); });
}

void walk(const Expr& expr, const std::function<void(const Expr&)>& visit) {
  visit(expr);
  for_each_child(expr, [&](const Expr& child) { walk(child, visit); });
}

void rewrite(Expr& expr, const std::function<void(Expr&)>& change) {
  for_each_child(expr, [&](Expr& child) { rewrite(child, change); });
  change(expr);
}

bool contains(const Expr& expr, const std::function<bool(const Expr&)>& wanted) {
  return find_expr(expr, wanted) != nullptr;
}

bool uses(const Expr& expr, std::span<const VariableId> variables) {
  return contains(expr, [&](const Expr& part) {
    return part.op == Op::variable && std::ranges::count(variables, VariableId(part.id)) > 0;
  });
}

void walk(const tree::Block& code, const std::function<void(const Expr&)>& visit) {
  for_each_statement(code, [&](const tree::Stmt& stmt) {
    for_each_expression(stmt, [&](const Expr& expr) { walk(expr, visit); });
  });
}

void rewrite(tree::Block& code, const std::function<void(Expr&)>& change) {
  for_each_statement(code, [&](tree::Stmt& stmt) {
    for_each_expression(stmt, [&](Expr& expr) { rewrite(expr, change); });
  });
}

bool contains(const tree::Block& code, const std::function<bool(const Expr&)>& wanted) {
  bool found = false;
  walk(code, [&](const Expr& part) { found = found || wanted(part); });
  return found;
}

bool uses(const tree::Block& code, std::span<const VariableId> variables) {
  return contains(
      code, [&](const Expr& part) { return part.op == Op::variable && uses(part, variables); });
}

bool names_array(const Expr& expr) {
  return contains(expr, [](const Expr& e) { return e.op == Op::element || e.op == Op::reduce; });
}

bool has_plain_subscripts(const Expr& expr) {
  return !contains(expr, [](const Expr& part) {
    return part.op == Op::element &&
           std::ranges::any_of(part.operands, [](const Expr& e) { return e.op != Op::variable; });
  });
}

VariableId root_of(const Expr& target) {
  return target.op == Op::variable ? VariableId(target.id) : root_of(target.operands[0]);
}

}  // namespace tessel::ir
