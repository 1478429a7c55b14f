#include "front/check/conversions.h"

#include <algorithm>

#include "base/kernel/scalar.h"
#include "base/types/scalars.h"
#include "base/types/values.h"
#include "front/check/catalogues.h"
#include "front/check/facts.h"
#include "front/check/kept_states.h"
#include "front/check/per_element.h"

namespace tessel::check {
namespace {

using Kind = Type::Kind;

constexpr std::int64_t kLongestUnrolled = 4;

int family_of(const Type& number) { return number.is_complex() ? 2 : number.is_float(); }
bool is_wide(const Type& number) {
  return number.kind == Kind::i64 || number.kind == Kind::f64 || number.kind == Kind::c128;
}

bool fits_i32(const Expr& value) {
  if (value.op == Op::select) return fits_i32(value.operands[1]) && fits_i32(value.operands[2]);
  const std::int64_t literal = integer_literal(value).value_or(0);
  return literal == std::int32_t(literal);
}

/// A float's precision is set by the floats and complex numbers present, never by an integer.
Type common_number(const Expr& left, const Expr& right) {
  static constexpr Kind kKinds[3][2] = {
      {Kind::i32, Kind::i64}, {Kind::f32, Kind::f64}, {Kind::c64, Kind::c128}};
  const int family = std::max(family_of(left.type), family_of(right.type));
  bool narrow = false, wide = false;
  for (const Expr* value : {&left, &right}) {
    if (family > 0 && value->type.is_integer()) continue;
    if (is_adaptable(*value) && fits_i32(*value)) continue;
    (is_wide(value->type) ? wide : narrow) = true;
  }
  return {kKinds[family][wide || !narrow]};
}

bool same_shape(const Type& a, const Type& b) {
  auto agree = [](const auto& x, const auto& y) { return x.empty() || y.empty() || x == y; };
  const auto is_opaque = [](const Type& type) { return is_state(type) || is_catalogue_type(type); };
  return a.is_composite() && !is_opaque(a) && !is_opaque(b) && a.kind == b.kind &&
         a.length == b.length && a.fields.size() == b.fields.size() && agree(a.name, b.name) &&
         agree(a.field_names, b.field_names);
}

/// A stand-in for one part of a composite value, as adaptable as the part itself.
Expr sample_part(const Expr& value, std::size_t field) {
  if (value.op == Op::make_tuple && is_adaptable(value.operands[field]))
    return value.operands[field];
  return {Op::variable, value.type.fields[field]};
}

bool is_choice_of_literals(const Expr& value) {
  if (value.op != Op::select) return is_wide_literal(value);
  return is_choice_of_literals(value.operands[1]) && is_choice_of_literals(value.operands[2]);
}

Expr convert_scalar(Expr value, const Type& to) {
  if (!is_choice_of_literals(value)) return make(Op::convert, to, list(std::move(value)));
  if (value.op == Op::select) {
    for (int branch : {1, 2})
      value.operands[branch] = convert_scalar(std::move(value.operands[branch]), to);
    value.type = to;
    return value;
  }
  Bytes converted = with_scalar(value.type, [&]<class From>(From) {
    const From from = from_bytes<From>(value.value.data());
    return with_scalar(to, [&]<class To>(To) { return to_bytes(kernel::convert<To>(from)); });
  });
  return {.type = to, .span = value.span, .value = std::move(converted), .source = value.source};
}

std::string cure_for_mismatch(const Type& from, const Type& to) {
  if (from.is_float() && to.is_integer())
    return "`a div b` divides integers, and `int(floor(x))` rounds down; a variable that should "
           "hold fractions starts at `0.0`";
  if (from.is_complex() && to.is_number()) return "take `real(z)`, `imag(z)` or `abs(z)`";
  if (from == Type::boolean() && to.is_number()) return "`int(flag)` is 1 or 0";
  if (from.is_number() && to == Type::boolean()) return "compare it, as in `x != 0`";
  if (from.is_number() && to.kind == Kind::small)
    return fmt::format("`[x; {}]` fills a small array", to.length);
  if (from.kind == Kind::tuple && to.is_number())
    return "pick a field, as in `pair.0`, or take it apart with `let (a, b) = pair`";
  return "";
}

using PartOperation = std::function<Expr(std::vector<Expr>, std::size_t)>;

Expr map_fields(Context& context, const std::vector<Expr>& operands, const Type& shape,
                const PartOperation& operation) {
  std::vector<Expr> fields;
  for (std::size_t field = 0; field < shape.fields.size(); ++field) {
    std::vector<Expr> parts;
    for (const Expr& operand : operands) {
      parts.push_back(operand.op == Op::make_tuple  ? operand.operands[field]
                      : operand.type.is_composite() ? field_of(operand, field)
                                                    : operand);
      spend(context, node_count(parts.back()), operand.span);
    }
    fields.push_back(operation(std::move(parts), field));
  }
  Expr tuple = tuple_of(std::move(fields));
  tuple.type.field_names = shape.field_names;
  if (tuple.type.fields == shape.fields) tuple.type.name = shape.name;
  return tuple;
}

Expr map_elements(Context& context, const std::vector<Expr>& operands, std::int64_t length,
                  const PartOperation& operation) {
  const Span span = operands[0].span;
  auto at = [&](const Expr& subscript) {
    std::vector<Expr> parts;
    for (const Expr& operand : operands) {
      spend(context, node_count(operand), span);
      parts.push_back(operand.type.is_composite() ? element_of(operand, subscript) : operand);
    }
    return operation(std::move(parts), 0);
  };
  if (length > kLongestUnrolled) return tabulate(context, length, at, span);
  std::vector<Expr> elements;
  for (std::int64_t i = 0; i < length; ++i) elements.push_back(at(integer(i)));
  return small_of(std::move(elements));
}

}  // namespace

bool is_adaptable(const Expr& value) {
  if (value.op == Op::select)
    return is_adaptable(value.operands[1]) && is_adaptable(value.operands[2]);
  return is_wide_literal(value) && value.source == Expr::Source::written;
}

Expr with_source(Expr value, Expr::Source source) {
  value.source = std::max(value.source, source);
  if (value.op == Op::select || value.op == Op::make_tuple)
    for (Expr& part : value.operands) part = with_source(std::move(part), source);
  return value;
}

bool is_wide_literal(const Expr& value) { return value.op == Op::literal && is_wide(value.type); }

std::optional<Type> common_type(const Expr& left, const Expr& right) {
  if (left.type == right.type) return left.type;
  if (left.type.is_number() && right.type.is_number()) return common_number(left, right);
  if (!same_shape(left.type, right.type)) return std::nullopt;
  Type common = left.type.field_names.empty() || !right.type.name.empty() ? right.type : left.type;
  for (std::size_t field = 0; field < common.fields.size(); ++field) {
    const auto part = common_type(sample_part(left, field), sample_part(right, field));
    if (!part) return std::nullopt;
    if (*part != common.fields[field]) common.name.clear();
    common.fields[field] = *part;
  }
  return common;
}

std::optional<Expr> meet(const Expr& left, const Expr& right) {
  const auto type = common_type(left, right);
  if (!type) return std::nullopt;
  if (!is_adaptable(left) || !is_adaptable(right)) return Expr{Op::variable, *type};
  return !type->is_integer() ? zero_of(*type) : fits_i32(left) ? right : left;
}

bool converts_implicitly(const Type& from, const Type& to) {
  if (from.is_number() && to.is_number()) return family_of(from) <= family_of(to);
  return from == to ||
         (same_shape(from, to) && std::ranges::equal(from.fields, to.fields, converts_implicitly));
}

Expr convert(Context& context, Expr value, const Type& to) {
  if (value.type == to) return value;
  if (to.is_scalar()) return convert_scalar(std::move(value), to);
  if (value.op != Op::make_tuple && value.op != Op::make_small && value.op != Op::fill_small)
    return share(context, list(std::move(value)), [&](std::vector<Expr> shared) {
      Expr mapped =
          map_parts(context, std::move(shared), [&](std::vector<Expr> part, std::size_t field) {
            return convert(context, std::move(part[0]), to.fields[field]);
          });
      mapped.type = to;  // Differs at most in a tuple's names, and a tuple is made on the spot.
      return mapped;
    });
  for (std::size_t i = 0; i < value.operands.size(); ++i)
    value.operands[i] =
        convert(context, std::move(value.operands[i]), to.fields[to.kind == Kind::tuple ? i : 0]);
  value.type = to;
  return value;
}

Expr coerce(Context& context, Expr value, const Type& to, std::string_view what) {
  if (std::optional<Expr> text = convert_text(context, value, to)) return std::move(*text);
  if (!converts_implicitly(value.type, to))
    throw Mistake("type-mismatch", value.span, "{} must be {}", what, a_value_of(to))
        .label("this is " + a_value_of(value.type))
        .help(cure_for_mismatch(value.type, to));
  if (to.kind == Kind::i32 && is_adaptable(value) && !fits_i32(value))
    throw Mistake("type-mismatch", value.span, "this number does not fit in an `i32`")
        .help("use `int`");
  return convert(context, std::move(value), to);
}

std::vector<Expr> spread(Context& context, Expr value) {
  if (value.type.kind != Kind::tuple) return list(std::move(value));
  if (value.op == Op::make_tuple) return std::move(value.operands);
  spend(context, node_count(value) * value.type.fields.size(), value.span);
  std::vector<Expr> fields;
  for (std::size_t field = 0; field < value.type.fields.size(); ++field)
    fields.push_back(field_of(value, field));
  return fields;
}

Expr share(Context& context, std::vector<Expr> operands,
           const std::function<Expr(std::vector<Expr>)>& build, bool statements) {
  auto used_once = [](const Expr& operand) {
    return is_cheap(operand) || operand.op == Op::make_tuple;
  };
  if (!statements && std::ranges::all_of(operands, used_once)) return build(std::move(operands));
  const Span span = operands[0].span;
  Closure closure{context};
  for (Expr& operand : operands)
    if (operand.op != Op::literal) operand = closure.pass(std::move(operand));
  Type type;
  tree::Block body = collect(context, [&] {
    Expr result = build(std::move(operands));
    type = result.type;
    emit(context, tree::Return{std::move(result)}, span);
  });
  closure.adopt(body);
  return closure.call("each_part", std::move(type), std::move(body), span);
}

void emit_loop(Context& context, std::int64_t length, const std::function<void(const Expr&)>& trip,
               Span span) {
  const Expr all = range(integer(0), integer(length));
  const VariableId counter =
      new_variable(context, {"", span}, Type::integer(), Origin::counter, &all);
  tree::Block body = collect(context, [&] { trip(read_variable(context, counter)); });
  emit(context, tree::Loop{.counter = {{counter, all}}, .body = std::move(body)}, span);
}

Expr tabulate(Context& context, std::int64_t length,
              const std::function<Expr(const Expr&)>& element, Span span) {
  VariableId result;  // Its type is known only once the loop's body is.
  const auto trip = [&](const Expr& k) {
    Expr value = element(k);
    result = new_variable(context, {"", span}, Type::small(value.type, length), Origin::variable);
    emit(context, tree::Assign{element_of(read_variable(context, result), k), std::move(value)},
         span);
  };
  tree::Block loop = collect(context, [&] { emit_loop(context, length, trip, span); });
  emit(context, tree::Declare{result}, span);
  append(context, std::move(loop));
  return read_variable(context, result);
}

Expr map_parts(Context& context, std::vector<Expr> operands, const PartOperation& operation) {
  for (const Expr& operand : operands) refuse_state(operand, "be used as its fields could");
  Type shape;
  for (const Expr& operand : operands)
    if (operand.type.is_composite() && shape.field_names.empty()) shape = operand.type;
  return share(
      context, std::move(operands),
      [&](std::vector<Expr> shared) {
        return shape.kind == Kind::tuple ? map_fields(context, shared, shape, operation)
                                         : map_elements(context, shared, shape.length, operation);
      },
      shape.length > kLongestUnrolled);
}

}  // namespace tessel::check
