#include "ir/expressions.h"

#include <algorithm>
#include <cstring>

#include "base/overloaded.h"

namespace tessel::ir {

Expr zero(const Type& type) {
  return {.op = Op::literal, .type = type, .value = Bytes(size_of(type))};
}

Expr integer(std::int64_t value) {
  Expr expr = zero(Type::integer());
  std::memcpy(expr.value.data(), &value, sizeof value);
  return expr;
}

Expr boolean(bool value) {
  Expr expr = zero(Type::boolean());
  expr.value[0] = std::byte(value);
  return expr;
}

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

Expr builtin(std::string name, Type type, std::vector<Expr> operands) {
  Expr expr = apply(Op::builtin, std::move(type), std::move(operands));
  expr.name = std::move(name);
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

Expr after(Expr check, Expr value) {
  if (check.op == Op::literal) return value;
  return builtin("after", value.type, {check, value});
}

std::optional<std::int64_t> constant_of(const Expr& expr) {
  if (expr.op != Op::literal) return std::nullopt;
  if (expr.type.kind == Type::Kind::boolean) return std::int64_t(expr.value[0]);
  if (expr.type.kind != Type::Kind::i64) return std::nullopt;
  std::int64_t value;
  std::memcpy(&value, expr.value.data(), sizeof value);
  return value;
}

bool is_variable(const Expr& expr, VariableId id) {
  return expr.op == Op::variable && expr.id == id.value;
}

bool same(const Expr& left, const Expr& right) {
  return left.op == right.op && left.op != Op::reduce && left.id == right.id &&
         left.value == right.value && left.name == right.name && left.type == right.type &&
         same(left.operands, right.operands);
}

bool same(const std::vector<Expr>& left, const std::vector<Expr>& right) {
  return std::ranges::equal(left, right, [](const Expr& a, const Expr& b) { return same(a, b); });
}

void for_each_child(Expr& expr, const std::function<void(Expr&)>& visit) {
  std::ranges::for_each(expr.operands, visit);
  for (tree::Reduce& reduce : expr.reduce) {
    visit(reduce.domain.region);
    for (auto* list : {&reduce.parameters, &reduce.domain.mask, &reduce.inputs, &reduce.keys,
                       &reduce.key_region, &reduce.at})
      std::ranges::for_each(*list, visit);
  }
}

void walk(const Expr& expr, const std::function<void(const Expr&)>& visit) {
  visit(expr);
  for_each_child(const_cast<Expr&>(expr), [&](const Expr& child) { walk(child, visit); });
}

void rewrite(Expr& expr, const std::function<void(Expr&)>& change) {
  for_each_child(expr, [&](Expr& child) { rewrite(child, change); });
  change(expr);
}

bool contains(const Expr& expr, const std::function<bool(const Expr&)>& wanted) {
  bool found = false;
  walk(expr, [&](const Expr& part) { found = found || wanted(part); });
  return found;
}

bool uses(const Expr& expr, std::span<const VariableId> variables) {
  return contains(expr, [&](const Expr& part) {
    return part.op == Op::variable && std::ranges::count(variables, VariableId(part.id)) > 0;
  });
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

std::size_t node_count(const Expr& expr) {
  std::size_t count = 0;
  walk(expr, [&](const Expr&) { ++count; });
  return count;
}

void walk(const tree::Block& block, const std::function<void(const tree::Stmt&)>& visit) {
  for (const tree::Stmt& stmt : block) walk(stmt, visit);
}

void walk(const tree::Stmt& stmt, const std::function<void(const tree::Stmt&)>& visit) {
  visit(stmt);
  if (const auto* branch = std::get_if<tree::If>(&stmt.node))
    walk(branch->then, visit), walk(branch->otherwise, visit);
  if (const auto* loop = std::get_if<tree::Loop>(&stmt.node))
    walk(loop->prelude, visit), walk(loop->body, visit);
}

void for_each_expression(const tree::Stmt& stmt, const std::function<void(const Expr&)>& visit) {
  auto maybe = [&](const std::optional<Expr>& expr) { expr ? visit(*expr) : void(); };
  auto list = [&](const std::vector<Expr>& exprs) { std::ranges::for_each(exprs, visit); };
  auto text = [&](const tree::Text& pieces) {
    for (const tree::TextPiece& piece : pieces) maybe(piece.value);
  };
  match(
      stmt.node, [&](const tree::Declare& s) { maybe(s.value); },
      [&](const tree::Assign& s) { visit(s.target), visit(s.value); },
      [&](const tree::DeclareArray& s) { visit(s.region), maybe(s.border_value); },
      [&](const tree::Parallel& s) {
        visit(s.domain.region), list(s.domain.mask), list(s.subscripts), visit(s.value);
      },
      [&](const tree::If& s) { visit(s.condition); },
      [&](const tree::Loop& s) {
        if (s.counter) visit(s.counter->range);
        maybe(s.condition);
      },
      [&](const tree::Call& s) { list(s.values); }, [&](const tree::Return& s) { maybe(s.value); },
      [&](const tree::Print& s) { text(s.text); }, [&](const tree::Fail& s) { text(s.text); },
      [&](const tree::Measure& s) { text(s.file.path); },
      [&](const tree::Read& s) { text(s.file.path); },
      [&](const tree::Write& s) { text(s.file.path); }, [](const tree::Break&) {},
      [](const tree::Continue&) {});
}

VariableId root_of(const Expr& target) {
  return target.op == Op::variable ? VariableId(target.id) : root_of(target.operands[0]);
}

}  // namespace tessel::ir
