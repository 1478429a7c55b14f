#include "front/check/groups.h"

#include <algorithm>

#include "front/check/ambiguous_tuples.h"
#include "front/check/expressions.h"
#include "front/check/names.h"
#include "front/check/places.h"
#include "front/check/regions.h"
#include "front/check/types.h"

namespace tessel::check {
namespace {

using Kind = Syntax::Kind;

std::size_t count_fields(const Shape& shape) {
  std::size_t count = shape.parts.empty() ? 1 : 0;
  for (const Shape& part : shape.parts) count += count_fields(part);
  return count;
}

std::string name_of_part(const Shape& shape, std::size_t i) {
  return shape.names.empty() ? std::to_string(i) : shape.names[i];
}

/// As messages give it: (vp, vs) or (_, (_, _)).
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

ArrayExpr part_of(const Context& context, const Group& group, std::size_t part, Span span) {
  auto first = group.fields->begin();
  for (const Shape& earlier : std::span(group.shape.parts).first(part))
    first += std::ptrdiff_t(count_fields(earlier));
  const Shape& shape = group.shape.parts[part];
  if (shape.parts.empty()) return *first;
  return {join(context, shape, {first, first + std::ptrdiff_t(count_fields(shape))}), {}, span};
}

/// A formula keeps the indices that it was checked with, so elsewhere it is read from an array.
Entity computed(Context& context, const ArrayExpr& field) {
  const bool is_formula = std::holds_alternative<Expr>(field.entity) && field.domain.region;
  return is_formula ? ArrayView{copy_of(context, field)} : field.entity;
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

/// Only a run could tell whether two regions are equal. This asks whether they were meant to be.
bool are_declared_apart(Context& context, const Region& one, const Region& other) {
  const auto is_known = [&](const Region& region) {
    return region.box.op != Op::region_of ||
           context.arrays[ArrayId(region.box.id)].has_written_region;
  };
  return !std::ranges::equal(dimensions_of(context, one), dimensions_of(context, other),
                             [&](const Dimension& x, const Dimension& y) {
                               if (x.bounds == y.bounds) return true;
                               if (x.declaration != 0 && y.declaration != 0)
                                 return x.declaration == y.declaration;
                               return x.declaration != y.declaration || !is_known(one) ||
                                      !is_known(other);
                             });
}

/// Where a tuple has indices to be read at, as inside a reduction, regions that may be equal must
/// be.
bool needs_group(Context& context, const Group& group, bool stands_alone) {
  if (count_fields(group.shape) != group.shape.parts.size()) return true;
  std::optional<Region> first;
  return std::ranges::any_of(*group.fields, [&](const ArrayExpr& field) {
    const auto region = region_of(context, field);
    if (!first) first = region;
    return region && (region->rank() != first->rank() ||
                      (stands_alone && are_declared_apart(context, *first, *region)));
  });
}

/// Whether a field of `tuple` was stretched over dimensions that its arrays lack.
bool has_narrow_field(const Domain& domain, const Expr& tuple) {
  return std::ranges::any_of(tuple.operands, [&](const Expr& field) {
    const auto is_used = [&](VariableId index) {
      return find_expr(field, [&](const Expr& part) {
        return part.op == Op::variable && part.id == index.value;
      });
    };
    return std::ranges::any_of(domain.indices, is_used) &&
           !std::ranges::all_of(domain.indices, is_used);
  });
}

template <class Node>
bool has_statement(const tree::Block& block) {
  bool found = false;
  for_each_statement(block, [&](const tree::Stmt& statement) {
    found |= std::holds_alternative<Node>(statement.node);
  });
  return found;
}

/// One way of checking a tuple. It leaves the context as it was, until it is `taken`.
class Reading {
 public:
  Reading(Context& context, const std::function<Entity()>& check) : context_(context) {
    const Temporarily domain(context.domains.back(), context.domains.back());
    const Temporarily pass(*context.names.pass, *context.names.pass);
    const std::size_t failures = context.failures;
    try {
      statements = collect(context, [&] { entity = check(); });
    } catch (Mistake& found) {
      if (context.failures != failures || found.diagnostic.code == "too-complex") throw;
      mistake = std::move(found);
    }
    domain_after = context.domains.back();
    pass_after = *context.names.pass;
  }

  Entity taken() && {
    if (mistake) throw std::move(*mistake);
    context_.domains.back() = std::move(domain_after);
    *context_.names.pass = std::move(pass_after);
    append(context_, std::move(statements));
    return std::move(entity);
  }

  Entity entity;
  std::optional<Mistake> mistake;
  tree::Block statements;
  Domain domain_after;
  FieldPass pass_after;

 private:
  Context& context_;
};

}  // namespace

Group make_group(Shape shape, std::vector<ArrayExpr> fields) {
  return {std::move(shape), std::make_shared<const std::vector<ArrayExpr>>(std::move(fields))};
}

Entity join(const Context& context, Shape shape, std::vector<ArrayExpr> fields) {
  const auto is_value = [&](const ArrayExpr& field) {
    return std::holds_alternative<Expr>(field.entity) && !region_of(context, field);
  };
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
  return fmt::format("{}{}{}", spell(shape), shape.may_be_one_array,
                     fmt::join(suffixes_of(shape), ""));
}

std::vector<ArrayExpr> split(Context& context, ArrayExpr whole, const Shape& shape) {
  if (shape.parts.empty()) return {std::move(whole)};
  const Group* group = group_in(whole);
  const Shape found = group ? group->shape : top_shape_of(element_type(context, whole));
  if (found.parts.empty()) return {count_fields(shape), whole};
  if (!agree_at_top(found, shape)) refuse_shape(found, shape, whole.span);
  if (std::holds_alternative<ArrayView>(whole.entity)) {
    const Pushed domain(context.domains);
    whole.entity = value_of(context, whole.entity, whole.span);
    whole.domain = *domain;
  }
  std::vector<ArrayExpr> fields;
  for (std::size_t i = 0; i < shape.parts.size(); ++i) {
    ArrayExpr part = group ? part_of(context, *group, i, whole.span) : whole;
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
  std::vector<std::string> names;
  for (std::size_t i = 0; i < group.shape.parts.size(); ++i) {
    names.push_back(name_of_part(group.shape, i));
    if (written.text != names.back() && written.text != std::to_string(i)) continue;
    const ArrayExpr part = part_of(context, group, i, written.span);
    require_unstretched(context, group, part, written.span);
    return computed(context, part);
  }
  throw Mistake("unknown-field", written.span, "{} has no field `{}`",
                quote(context, written.operands[0].span), written.text)
      .help(suggest(written.text, names,
                    fmt::format("its fields are `{}`", fmt::join(names, "`, `"))));
}

std::optional<Shape> for_each_field(Context& context, const std::function<void()>& check) {
  FieldPass pass;
  const Temporarily innermost(context.names.pass, &pass);
  check();
  while (pass.shape && ++pass.field < count_fields(*pass.shape)) check();
  return pass.shape;
}

Entity in_turn(Context& context, Entity entity, Span span) {
  const Group* group = std::get_if<Group>(&entity);
  if (!group) return entity;
  FieldPass* pass = context.names.pass;
  if (!pass)
    throw Mistake("several-fields", span, "{} has the fields `{}`, but only one can go here",
                  quote(context, span), spell(group->shape))
        .help(fmt::format("pick one, as with `{}`", suffixes_of(group->shape)[0]));
  if (pass->shape && !agree(group->shape, *pass->shape))
    refuse_shape(group->shape, *pass->shape, span);
  const bool is_in_doubt =
      group->shape.may_be_one_array && (!pass->shape || pass->shape->may_be_one_array);
  if (!pass->shape || pass->shape->names.empty()) pass->shape = group->shape;
  pass->shape->may_be_one_array = is_in_doubt;
  if (is_in_doubt) context.tuple_in_doubt = std::make_shared<Group>(*group);
  ++pass->turns_taken;
  return computed(context, (*group->fields)[pass->field]);
}

Expr part_in_turn(const Context& context, Expr value) {
  const FieldPass& pass = *context.names.pass;
  std::size_t field = pass.field;
  for (const Shape* shape = &*pass.shape;
       !shape->parts.empty() && agree_at_top(top_shape_of(value.type), *shape);) {
    std::size_t part = 0;
    for (; field >= count_fields(shape->parts[part]); ++part)
      field -= count_fields(shape->parts[part]);
    value = field_of(std::move(value), part);
    shape = &shape->parts[part];
  }
  return value;
}

Entity once_for_all_fields(Context& context, const Syntax& written,
                           const std::function<Entity()>& check) {
  FieldPass* pass = context.names.pass;
  if (!pass) return check();
  if (const auto made = pass->made_once.find(&written);
      pass->field > 0 && made != pass->made_once.end()) {
    if (!std::holds_alternative<Broken>(made->second)) return made->second;
    throw Mistake("conditional-call", written.span,
                  "this call cannot be made conditional in a formula with several fields")
        .help("use an `if` statement, or make the call first and name its result with `let`");
  }
  const std::size_t turns = pass->turns_taken, emitted = context.out->size();
  Entity entity = check();
  const Expr* value = std::get_if<Expr>(&entity);
  if (pass->field == 0 && pass->turns_taken == turns && context.out->size() > emitted &&
      !(value && find_free_index(context, *value)))
    pass->made_once[&written] = entity;
  return entity;
}

void forget_results(Context& context, const Syntax& written, const tree::Block& branch) {
  FieldPass* pass = context.names.pass;
  if (!pass || pass->field > 0) return;
  for (const Syntax& part : written.operands) forget_results(context, part, branch);
  if (pass->made_once.erase(&written) > 0 && has_statement<tree::Call>(branch))
    pass->made_once[&written] = Broken{};
}

bool names_several_regions(const Context& context, const Syntax& bracket) {
  return std::ranges::any_of(bracket.operands, [&](const Syntax& item) {
    if (item.is_clause() || item.kind == Kind::field || item.op == Operator::range) return false;
    if (item.op == Operator::in)
      return names_several_regions(context, {.operands = {item.operands[1]}});
    if (item.kind != Kind::name) return names_several_regions(context, item);
    const Symbol* symbol = find_symbol(context, item.text, NameKind::anything);
    return symbol && std::holds_alternative<Group>(symbol->entity);
  });
}

ArrayExpr check_fields(Context& context, const Syntax& written, const std::optional<Region>& over) {
  const Temporarily in_doubt(context.tuple_in_doubt, {});
  std::vector<ArrayExpr> fields;
  const auto shape = for_each_field(context, [&] {
    context.names.pass->formula = &written;
    fields.push_back(check_whole(context, written, over));
  });
  if (!shape) return std::move(fields[0]);
  return {join(context, *shape, std::move(fields)), {}, written.span};
}

ArrayExpr check_group(Context& context, const Syntax& written) {
  if (written.kind != Kind::tuple) return check_fields(context, written);
  const auto depth = deeper(context, written.span);
  Shape shape{.names = field_names_of(written)};
  std::vector<ArrayExpr> fields;
  for (const Syntax& item : written.operands) {
    const Syntax& source = item.kind == Kind::named ? item.operands[0] : item;
    ArrayExpr part = check_fields(context, source);
    part.is_place = name_of_place(context, source) != nullptr;
    if (!group_in(part))
      require_storable(context, Type::tuple({element_type(context, part)}), source.span);
    shape.parts.push_back(group_in(part) ? group_in(part)->shape : Shape{});
    std::ranges::move(split(context, std::move(part), shape.parts.back()),
                      std::back_inserter(fields));
  }
  spend(context, fields.size() * fields.size(), written.span);
  return {join(context, std::move(shape), std::move(fields)), {}, written.span};
}

Entity check_tuple_or_group(Context& context, const Syntax& written,
                            const std::function<Expr()>& plain) {
  const FieldPass* pass = context.names.pass;
  if (!pass || context.domains.empty()) return plain();
  const Domain& domain = context.domains.back();
  const bool meets_group = pass->shape && pass->shape->parts.size() == written.operands.size();
  if (domain.region && !domain.has_adopted && !meets_group) return plain();

  Reading as_value(context, plain);
  const bool has_groups = as_value.pass_after.turns_taken > pass->turns_taken;
  const bool is_in_doubt =
      has_groups ? pass->formula == &written
                 : as_value.mistake || has_statement<tree::Fail>(as_value.statements) ||
                       (!domain.region && !domain.is_reduction &&
                        has_narrow_field(as_value.domain_after, std::get<Expr>(as_value.entity)));
  if (!is_in_doubt) return std::move(as_value).taken();

  const Savepoint before(context);
  Reading as_group(context, [&] { return check_group(context, written).entity; });
  Group* group = std::get_if<Group>(&as_group.entity);
  if (group)
    group->shape.may_be_one_array =
        !as_value.mistake && (!has_groups || as_value.pass_after.shape->may_be_one_array);
  if (group ? has_groups || meets_group ||
                  needs_group(context, *group, pass->formula == &written && !domain.region)
            : as_value.mistake && as_group.mistake)
    return std::move(as_group).taken();
  before.roll_back(context);
  return std::move(as_value).taken();
}

}  // namespace tessel::check
