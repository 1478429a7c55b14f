#include "front/check/build.h"

#include <algorithm>

#include "base/kernel/scalar.h"
#include "base/types/values.h"

namespace tessel::check {

Expr make(Op op, Type type, std::vector<Expr> operands, std::uint32_t id) {
  const Span span = operands.empty() ? Span{} : operands[0].span;
  return {op, std::move(type), span, std::move(operands), id};
}

Expr builtin(Builtin function, Type type, std::vector<Expr> operands) {
  Expr call = make(Op::builtin, std::move(type), std::move(operands));
  call.builtin = function;
  return call;
}

Expr with_span(Expr expr, Span span) {
  expr.span = span;
  return expr;
}

Expr integer(std::int64_t value) { return {.type = Type::integer(), .value = to_bytes(value)}; }
Expr real(double value) { return {.type = Type::real(), .value = to_bytes(value)}; }
Expr boolean(bool value) { return {.type = Type::boolean(), .value = to_bytes(value)}; }
Expr zero_of(const Type& scalar) { return {.type = scalar, .value = Bytes(size_of(scalar))}; }

std::optional<std::int64_t> integer_literal(const Expr& expr) {
  if (expr.op != Op::literal || !expr.type.is_integer()) return std::nullopt;
  if (expr.type.kind == Type::Kind::i32) return from_bytes<std::int32_t>(expr.value.data());
  return from_bytes<std::int64_t>(expr.value.data());
}

Expr on_integers(Op op, Expr left, Expr right) {
  const auto x = integer_literal(left), y = integer_literal(right);
  if (x && y)
    return with_span(integer(op == Op::add        ? kernel::add(*x, *y)
                             : op == Op::subtract ? kernel::subtract(*x, *y)
                             : op == Op::multiply ? kernel::multiply(*x, *y)
                                                  : kernel::divide(*x, *y)),
                     left.span);
  const std::int64_t neutral = op == Op::multiply || op == Op::divide;
  if (y == neutral) return left;
  if (x == neutral && (op == Op::add || op == Op::multiply)) return right;
  return make(op, Type::integer(), list(std::move(left), std::move(right)));
}

Expr compare(Op op, Expr left, Expr right) {
  return make(op, Type::boolean(), list(std::move(left), std::move(right)));
}

Expr both(Expr left, Expr right) {
  if (left.op == Op::literal && from_bytes<bool>(left.value.data())) return right;
  return compare(Op::logical_and, std::move(left), std::move(right));
}

Expr select(Expr condition, Expr if_true, Expr if_false) {
  Type type = if_true.type;
  return make(Op::select, std::move(type),
              list(std::move(condition), std::move(if_true), std::move(if_false)));
}

Expr negation(Expr condition) {
  return make(Op::logical_not, Type::boolean(), list(std::move(condition)));
}

Expr within(Expr value, Expr low, Expr high, std::string message, Span span) {
  Expr check =
      make(Op::within, Type::integer(), list(std::move(value), std::move(low), std::move(high)));
  check.message = std::move(message);
  return with_span(std::move(check), span);
}

Expr tuple_of(std::vector<Expr> fields) {
  Type type;
  for (const Expr& field : fields) type.fields.push_back(field.type);
  return make(Op::make_tuple, std::move(type), std::move(fields));
}

Expr one_or_tuple(std::vector<Expr> values) {
  return values.size() == 1 ? std::move(values[0]) : tuple_of(std::move(values));
}

Expr small_of(std::vector<Expr> elements) {
  Type type = Type::small(elements[0].type, elements.size());
  return make(Op::make_small, std::move(type), std::move(elements));
}

Expr field_of(Expr tuple, std::size_t field) {
  if (tuple.op == Op::make_tuple) return std::move(tuple.operands[field]);
  Type type = tuple.type.fields[field];
  return make(Op::field, std::move(type), list(std::move(tuple)), field);
}

Expr element_of(Expr small, Expr subscript) {
  Type type = small.type.fields[0];
  return make(Op::small_element, std::move(type), list(std::move(small), std::move(subscript)));
}

Expr range(Expr low, Expr high) {
  return make(Op::range, Type::region(1), list(std::move(low), std::move(high)));
}

Expr product(std::vector<Expr> regions) {
  if (regions.size() == 1) return std::move(regions[0]);
  int rank = 0;
  for (const Expr& region : regions) rank += rank_of(region);
  return make(Op::product, Type::region(rank), std::move(regions));
}

Expr axis(const Expr& region, int dimension) {
  if (rank_of(region) == 1) return region;
  if (region.op != Op::product) return make(Op::axis, Type::region(1), {region}, dimension);
  const Expr* factor = region.operands.data();
  for (; dimension >= rank_of(*factor); ++factor) dimension -= rank_of(*factor);
  return axis(*factor, dimension);
}

Expr axes(const Expr& region, int first, int count) {
  if (count == rank_of(region)) return region;
  std::vector<Expr> ranges;
  for (int d = first; d < first + count; ++d) ranges.push_back(axis(region, d));
  return product(std::move(ranges));
}

Expr volume(const Expr& region) {
  Expr total = integer(1);
  for (int d = 0; d < rank_of(region); ++d)
    total = on_integers(Op::multiply, std::move(total),
                        builtin(Builtin::range_count, Type::integer(), list(axis(region, d))));
  return total;
}

bool reads_alike(const Expr& one, const Expr& other) {
  return one.op == other.op && one.op != Op::reduce && one.id == other.id &&
         one.builtin == other.builtin && one.message == other.message && one.value == other.value &&
         std::ranges::equal(one.operands, other.operands, reads_alike);
}

bool is_cheap(const Expr& expr) {
  switch (expr.op) {
    case Op::literal:
    case Op::variable:
    case Op::region_of:
    case Op::field:
    case Op::small_element:
    case Op::element:
    case Op::axis:
    case Op::product:
      return std::ranges::all_of(expr.operands, is_cheap);
    default:
      return false;
  }
}

}  // namespace tessel::check
