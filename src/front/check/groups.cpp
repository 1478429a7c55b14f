#include "front/check/groups.h"

#include <algorithm>

#include "front/check/ambiguous_tuples.h"
#include "front/check/expressions.h"
#include "front/check/facts.h"

namespace tessel::check {
namespace {

std::string name_of_part(const Shape& shape, std::size_t i) {
  return shape.names.empty() ? std::to_string(i) : shape.names[i];
}

ArrayExpr part_of(const Group& group, std::size_t part, Span span) {
  auto first = group.fields->begin();
  for (const Shape& earlier : std::span(group.shape.parts).first(part))
    first += std::ptrdiff_t(count_fields(earlier));
  const Shape& shape = group.shape.parts[part];
  if (shape.parts.empty()) return *first;
  return {join(shape, {first, first + std::ptrdiff_t(count_fields(shape))}), {}, span};
}

Expr tuple_from(const Shape& shape, std::span<ArrayExpr>& values) {
  if (shape.parts.empty())
    return std::get<Expr>(std::exchange(values, values.subspan(1))[0].entity);
  std::vector<Expr> parts;
  for (const Shape& part : shape.parts) parts.push_back(tuple_from(part, values));
  Expr tuple = tuple_of(std::move(parts));
  tuple.type.field_names = shape.names;
  return tuple;
}

}  // namespace

std::size_t count_fields(const Shape& shape) {
  std::size_t count = shape.parts.empty() ? 1 : 0;
  for (const Shape& part : shape.parts) count += count_fields(part);
  return count;
}

std::string spell(const Shape& shape) {
  std::vector<std::string> parts;
  for (const Shape& part : shape.parts)
    parts.push_back(!part.parts.empty()   ? spell(part)
                    : shape.names.empty() ? "_"
                                          : shape.names[parts.size()]);
  return fmt::format("{}({})", shape.record, fmt::join(parts, ", "));
}

bool agree_at_top(const Shape& one, const Shape& other) {
  const auto agree = [](const auto& x, const auto& y) { return x.empty() || y.empty() || x == y; };
  return one.parts.size() == other.parts.size() && agree(one.record, other.record) &&
         agree(one.names, other.names);
}

bool agree(const Shape& one, const Shape& other) {
  return agree_at_top(one, other) && std::ranges::equal(one.parts, other.parts, agree);
}

[[noreturn]] void refuse_shape(const Shape& found, const Shape& wanted, Span span) {
  throw Mistake("different-fields", span, "this has the fields `{}`, but `{}` are needed here",
                spell(found), spell(wanted));
}

Shape top_shape_of(const Type& type) {
  if (type.kind != Type::Kind::tuple) return {};
  return {"", type.field_names, std::vector<Shape>(type.fields.size())};
}

Shape as_generic(Shape shape, bool is_generic) {
  shape.is_generic = is_generic;
  for (Shape& part : shape.parts) part = as_generic(std::move(part), false);
  return shape;
}

std::optional<std::size_t> find_part(const Shape& shape, const std::string& name) {
  for (std::size_t i = 0; i < shape.parts.size(); ++i)
    if (name == name_of_part(shape, i) || name == std::to_string(i)) return i;
  return std::nullopt;
}

Group make_group(Shape shape, std::vector<ArrayExpr> fields) {
  return {std::move(shape), std::make_shared<const std::vector<ArrayExpr>>(std::move(fields))};
}

Entity join(Shape shape, std::vector<ArrayExpr> fields) {
  if (!std::ranges::all_of(fields, is_value))
    return make_group(std::move(shape), std::move(fields));
  std::span<ArrayExpr> values = fields;
  return tuple_from(shape, values);
}

std::vector<std::string> suffixes_of(const Shape& shape) {
  if (shape.parts.empty()) return {""};
  std::vector<std::string> all;
  for (std::size_t i = 0; i < shape.parts.size(); ++i)
    for (const std::string& rest : suffixes_of(shape.parts[i]))
      all.push_back(fmt::format(".{}{}", name_of_part(shape, i), rest));
  return all;
}

std::string shape_key(const Shape& shape) {
  std::string key = fmt::format("{}{:d}{:d}{:d}{:d}{:d}{}(", shape.record, shape.may_be_one_array,
                                shape.is_generic, shape.was_generic, shape.is_for_users_generic,
                                shape.has_made_tuples, fmt::join(shape.names, ","));
  for (const Shape& part : shape.parts) key += shape_key(part);
  return key + ")";
}

std::vector<ArrayExpr> split(Context& context, ArrayExpr whole, const Shape& shape) {
  if (shape.parts.empty()) return {std::move(whole)};
  const Group* group = group_in(whole);
  const Shape found = group ? group->shape : top_shape_of(element_type(context, whole));
  if (found.parts.empty()) return {count_fields(shape), whole};
  if (!agree_at_top(found, shape)) refuse_shape(found, shape, whole.span);
  if (group && count_fields(shape) > count_fields(found))
    refuse_transposition(context, *group, whole.span);
  if (std::holds_alternative<ArrayView>(whole.entity)) {
    const Pushed domain(context.domains);
    whole.entity = value_of(context, whole.entity, whole.span);
    whole.domain = *domain;
  }
  std::vector<ArrayExpr> fields;
  for (std::size_t i = 0; i < shape.parts.size(); ++i) {
    ArrayExpr part = group ? part_of(*group, i, whole.span) : whole;
    part.is_place |= whole.is_place;
    if (whole.is_place) part.span = whole.span;
    if (!group) {
      part.entity = field_of(std::get<Expr>(whole.entity), i);
      if (!find_free_index(context, std::get<Expr>(part.entity))) part.domain = {};
      if (std::get<Expr>(whole.entity).op == Op::make_tuple)
        part.span = std::get<Expr>(part.entity).span;
    }
    std::ranges::move(split(context, std::move(part), shape.parts[i]), std::back_inserter(fields));
  }
  return fields;
}

Entity member_of(Context& context, const Group& group, const Syntax& written) {
  if (const auto i = find_part(group.shape, written.text)) {
    if (written.text == std::to_string(*i)) refuse_transposition(context, group, written.span);
    const ArrayExpr part = part_of(group, *i, written.span);
    require_unstretched(context, group, part, written.span);
    return computed(context, part);
  }
  std::vector<std::string> names;
  for (std::size_t i = 0; i < group.shape.parts.size(); ++i)
    names.push_back(name_of_part(group.shape, i));
  throw Mistake("unknown-field", written.span, "{} has no field `{}`",
                quote(context, written.operands[0].span), written.text)
      .help(suggest(written.text, names,
                    fmt::format("its fields are `{}`", fmt::join(names, "`, `"))));
}

Entity computed(Context& context, const ArrayExpr& field) {
  if (!std::holds_alternative<Expr>(field.entity) || is_value(field)) return field.entity;
  const ArrayId array = copy_of(context, field);
  context.arrays[array].is_early = true;
  return ArrayView{array};
}

Region point_region() { return Region::whole(range(integer(0), integer(1))); }

bool is_point(Context& context, const Region& region) {
  return value_numbers(context, region.box) == value_numbers(context, point_region().box);
}

}  // namespace tessel::check
