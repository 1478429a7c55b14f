#include "front/check/derive/arithmetic.h"

#include <algorithm>

#include "base/kernel/scalar.h"
#include "base/types/scalars.h"
#include "base/types/values.h"
#include "front/check/calls.h"
#include "front/check/modules.h"
#include "front/check/operators.h"

namespace tessel::check::derive {
namespace {

bool is_one(const Expr& expr) {
  return expr.op == Op::literal && expr.value == number(expr.type, 1).value;
}

Expr operation(Op op, Expr left, Expr right) {
  Type type = left.type;
  return make(op, std::move(type), list(std::move(left), std::move(right)));
}

}  // namespace

bool has_floats(const Type& type) {
  return type.is_float() || type.is_complex() || std::ranges::any_of(type.fields, has_floats);
}

bool has_only_floats(const Type& type) {
  return type.is_composite() ? std::ranges::all_of(type.fields, has_only_floats) : has_floats(type);
}

Type adjoint_type(const Type& type) {
  if (!has_floats(type)) return Type::integer();
  Type adjoint{type.kind, type.length};
  for (const Type& field : type.fields) adjoint.fields.push_back(adjoint_type(field));
  return adjoint;
}

Type real_type(const Type& number) {
  if (!number.is_complex()) return number;
  return {number.kind == Type::Kind::c64 ? Type::Kind::f32 : Type::Kind::f64};
}

Expr zero(const Type& type) {
  if (!type.is_composite()) return zero_of(type);
  std::vector<Expr> parts;
  for (const Type& field : type.fields) parts.push_back(zero(field));
  return make(type.kind == Type::Kind::tuple ? Op::make_tuple : Op::fill_small, type,
              std::move(parts));
}

bool is_zero(const Expr& expr) {
  if (expr.op == Op::literal) return expr.value == Bytes(expr.value.size());
  return (expr.op == Op::make_tuple || expr.op == Op::make_small || expr.op == Op::fill_small ||
          expr.op == Op::convert) &&
         std::ranges::all_of(expr.operands, is_zero);
}

Expr number(const Type& type, double value) {
  return {.type = type, .value = with_scalar(type, [&]<class To>(To) {
                          return to_bytes(kernel::convert<To>(value));
                        })};
}

Expr plus(Context& context, Expr left, Expr right) {
  if (is_zero(left)) return right;
  if (is_zero(right)) return left;
  if (right.op == Op::negate) return minus(std::move(left), std::move(right.operands[0]));
  if (!left.type.is_composite()) return operation(Op::add, std::move(left), std::move(right));
  if (left.type.kind == Type::Kind::tuple && (is_cheap(left) || left.op == Op::make_tuple) &&
      right.op == Op::make_tuple) {
    for (std::size_t i = 0; i < right.operands.size(); ++i)
      right.operands[i] = plus(context, field_of(left, i), std::move(right.operands[i]));
    return right;
  }
  const Span span = right.span;
  return apply_binary(context, Operator::add, std::move(left), std::move(right), span);
}

Expr minus(Expr left, Expr right) {
  return is_zero(right) ? left : operation(Op::subtract, std::move(left), std::move(right));
}

Expr times(Expr left, Expr right) {
  if (is_one(left)) return right;
  return is_one(right) ? left : operation(Op::multiply, std::move(left), std::move(right));
}

Expr over(Expr left, Expr right) {
  return operation(Op::divide, std::move(left), std::move(right));
}

Expr negated(Expr value) {
  if (value.op == Op::negate) return std::move(value.operands[0]);
  Type type = value.type;
  return make(Op::negate, std::move(type), list(std::move(value)));
}

Expr conjugate(Expr value) {
  if (value.builtin == Builtin::conj) return std::move(value.operands[0]);
  return value.type.is_complex() ? applied(Builtin::conj, list(std::move(value))) : value;
}

Expr applied(Builtin function, std::vector<Expr> operands) {
  Type type = operands[0].type;
  return builtin(function, std::move(type), std::move(operands));
}

Expr on_range(Builtin function, std::vector<Expr> operands) {
  Type type = function == Builtin::range_contains                                ? Type::boolean()
              : function == Builtin::range_meet || function == Builtin::range_at ? Type::region(1)
                                                                                 : Type::integer();
  return builtin(function, std::move(type), std::move(operands));
}

Expr part_of(const Expr& whole, std::size_t part) {
  return whole.type.kind == Type::Kind::tuple ? field_of(whole, part)
                                              : folded(element_of(whole, integer(part)));
}

Expr folded(Expr expr) {
  std::vector<Expr>& operands = expr.operands;
  if (expr.op == Op::field && operands[0].op == Op::make_tuple)
    return std::move(operands[0].operands[expr.id]);
  if (expr.op == Op::small_element) {
    const auto place = integer_literal(operands[1]);
    if (place && operands[0].op == Op::fill_small) return std::move(operands[0].operands[0]);
    if (place >= 0 && place < operands[0].type.length && operands[0].op == Op::make_small)
      return std::move(operands[0].operands[*place]);
  }
  if (expr.type != Type::integer()) return expr;
  const auto first = operands.empty() ? std::nullopt : integer_literal(operands[0]);
  if (expr.op == Op::negate && first) return integer(kernel::negate(*first));
  if (expr.op == Op::within && first && integer_literal(operands[1]).value_or(INT64_MAX) <= first &&
      first < integer_literal(operands[2]))
    return std::move(operands[0]);
  if (expr.op == Op::add || expr.op == Op::subtract || expr.op == Op::multiply)
    return with_span(on_integers(expr.op, std::move(operands[0]), std::move(operands[1])),
                     expr.span);
  return expr;
}

Expr substituted(Expr expr, const Substitution& values) {
  if (expr.op == Op::variable) {
    const auto found = values.find(VariableId(expr.id));
    return found == values.end() ? expr : found->second;
  }
  for_each_child(expr, [&](Expr& child) { child = substituted(std::move(child), values); });
  return folded(std::move(expr));
}

Expr call_library(Derivation& derivation, std::string_view name, std::vector<Expr> arguments) {
  Context& context = derivation.context;
  return call_with_values(context, library_function(context, "derivatives", name),
                          std::move(arguments), derivation.place);
}

}  // namespace tessel::check::derive
