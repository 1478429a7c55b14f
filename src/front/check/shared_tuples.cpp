#include "front/check/shared_tuples.h"

#include <algorithm>

#include "front/check/groups.h"

namespace tessel::check {
namespace {

int depth_of(const Type& type) {
  int deepest = 0;
  if (type.kind == Type::Kind::tuple)
    for (const Type& field : type.fields) deepest = std::max(deepest, 1 + depth_of(field));
  return deepest;
}

bool follows_any_index(const Context& context, const Expr& value) {
  return std::ranges::any_of(
      context.domains, [&](const Domain& domain) { return follows_index(value, domain.indices); });
}

bool has_equal_parts(const Expr& tuple) {
  return tuple.op == Op::make_tuple && std::ranges::all_of(tuple.operands, [&](const Expr& part) {
           return reads_alike(part, tuple.operands[0]);
         });
}

[[noreturn]] void refuse_two_levels(const Context& context, const Expr& tuple, const Shape& shape) {
  throw Mistake("ambiguous-tuple", tuple.span,
                "{} could give one part to each of the fields `{}`, or go whole to every one",
                quote(context, tuple.span), spell(shape))
      .help("give its parts the names of the fields, or write the formula for each field");
}

/// Whether the parts of `tuple` go one to each field. Otherwise it goes whole to every field, as
/// the distance does that is added to an index. The answer never follows from the number of fields:
/// where both could be meant, it is refused.
bool is_shared_out(const Context& context, const Operand& operand, const Operand& other,
                   const Field& field) {
  const Expr& tuple = operand.value;
  const Shape own = top_shape_of(tuple.type);
  if (!own.names.empty() && own.names == field.shape.names) return true;
  if (field.is_for_one_array && !takes_elements(context, *other.written)) return false;
  const bool suits_fields = agree_at_top(own, field.shape);
  const bool is_index = follows_any_index(context, tuple);
  if (agree_at_top(own, top_shape_of(other.value.type)) &&
      depth_of(tuple.type) <= depth_of(other.value.type)) {
    const bool makes_index = std::ranges::all_of(other.value.type.fields, &Type::is_integer) &&
                             (is_index || follows_any_index(context, other.value));
    if (suits_fields && !makes_index && !has_equal_parts(tuple))
      refuse_two_levels(context, tuple, field.shape);
    return false;
  }
  // No target says what type is meant in `sum[c in Grid](m * c)`.
  if (is_index && context.domains.back().is_reduction) {
    if (!suits_fields || field.shape.is_generic) return false;
    // But in `sum[i in region_of(m)]((1, 2) * i * m)`, the tuple cannot be the index.
    if (!field.is_for_one_array || context.domains.back().indices.size() > 1)
      refuse_two_levels(context, tuple, field.shape);
  }
  // For one array, `x * (1, 2)` is an array of pairs. But `(a, b)` holds the fields' arrays.
  const bool has_arrays = !is_index && find_free_index(context, tuple);
  if (field.shape.is_generic && !other.is_target && !has_arrays) {
    if (suits_fields) refuse_two_levels(context, tuple, field.shape);
    return false;
  }
  return true;
}

/// After `let t = (a, 5)`, the 5 is an array. It would silently stretch a smaller field.
void refuse_stretching(const Context& context, const Operand& part, int rank) {
  const auto is_of_tuples = [&](const Expr& expr) {
    return expr.op == Op::element && expr.type.kind == Type::Kind::tuple &&
           std::ssize(expr.operands) > rank;
  };
  if (!context.domains.empty() && context.domains.back().has_adopted &&
      find_free_index(context, part.value) && find_expr(part.value, is_of_tuples))
    throw Mistake(
        "ambiguous-tuple", part.written->span,
        "{} is one array of tuples, but one of the fields that it meets has fewer dimensions",
        quote(context, part.written->span))
        .help("write the type where the tuple is made, as in `([R] f64, f64)`");
}

/// In `m + 2 * (a, 0)`, the number does not fill the region of `a`: it has a field of its own.
void keep_items_apart(FormulaType& type, const Syntax& written, bool is_argument = false) {
  if (written.kind == Syntax::Kind::tuple) {
    PartType& part = type.parts[&written];
    if (!is_argument && part.reading == PartType::Reading::value)
      part.reading = PartType::Reading::own_item;
    if (part.has_unlike_items) type.separate_tuples.insert(&written);
  }
  const bool is_call = written.kind == Syntax::Kind::call;
  if (is_call || written.kind == Syntax::Kind::conditional || written.op == Operator::negate ||
      (written.op && written.op <= Operator::power))
    for (const Syntax& operand : written.operands)
      keep_items_apart(type, operand, is_argument || is_call);
}

/// The field's part of a tuple, down to the depth of the type that it stands `beside`.
Expr part_for(const Field& field, Expr value, const Type& beside) {
  std::size_t number = field.number;
  const Span span = value.span;
  const Shape* shape = &field.shape;
  do {
    if (!agree_at_top(top_shape_of(value.type), *shape))
      refuse_shape(top_shape_of(value.type), *shape, span);
    std::size_t part = 0;
    for (; number >= count_fields(shape->parts[part]); ++part)
      number -= count_fields(shape->parts[part]);
    value = field_of(std::move(value), part);
    shape = &shape->parts[part];
  } while (!shape->parts.empty() && depth_of(value.type) > depth_of(beside));
  return value;
}

}  // namespace

void share_out(Context& context, Operand& operand, const Operand& other) {
  if (operand.value.type.kind != Type::Kind::tuple || field_of(context, *operand.written)) return;
  const std::optional<Field> field = field_of(context, *other.written);
  if (!field || !is_shared_out(context, operand, other, *field)) return;
  const bool has_arrays = find_free_index(context, operand.value) != nullptr;
  operand.value = part_for(*field, std::move(operand.value), other.value.type);
  if (field->low_rank) refuse_stretching(context, operand, *field->low_rank);
  if (FormulaType* type = context.names.typing;
      type && has_arrays && count_fields(field->shape) == field->shape.parts.size())
    keep_items_apart(*type, *operand.written);
}

}  // namespace tessel::check
