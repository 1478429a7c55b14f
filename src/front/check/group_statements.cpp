#include "front/check/group_statements.h"

#include <algorithm>

#include "front/check/ambiguous_tuples.h"
#include "front/check/conversions.h"
#include "front/check/effects.h"
#include "front/check/expressions.h"
#include "front/check/field_indices.h"
#include "front/check/kept_states.h"
#include "front/check/names.h"
#include "front/check/places.h"
#include "front/check/regions.h"
#include "front/check/statements.h"

namespace tessel::check {
namespace {

using Kind = syntax::Declare::Kind;

/// A new array or variable, which holds `value` or else zeros.
Entity new_field(Context& context, const syntax::Name& name, const FieldType& type,
                 const ArrayExpr* value, Kind kind) {
  const std::string what = fmt::format("the value of `{}`", name.text);
  const std::optional<Expr> empty =
      value ? std::nullopt : empty_states(context, type.type, name.span);
  if (type.region) {
    const ArrayId array =
        declare_array(context, name, type.type, *type.region, type.border, type.storage);
    if (empty) fill_array(context, array, {*empty, {}, name.span});
    if (!value) return ArrayView{array};
    require_over(context, *value, Region(context.arrays[array].region), what, value->span);
    fill_array(context, array, *value);
    return ArrayView{array};
  }
  if (!value) {
    const VariableId variable = new_variable(context, name, type.type, Origin::variable);
    emit(context, tree::Declare{variable, empty}, name.span);
    return read_variable(context, variable);
  }
  const Expr first =
      coerce(context, value_of(context, value->entity, value->span), type.type, what);
  require_uniform(context, first, what);
  return define(context, name, first, kind == Kind::var ? Origin::variable : Origin::constant);
}

/// `values` has one for each field, or none.
Group new_group(Context& context, const Syntax& pattern, const GroupType& type,
                const std::vector<ArrayExpr>& values, Kind kind, ArrayId first_new) {
  std::vector<ArrayExpr> fields;
  std::set<ArrayId> taken;
  for (const std::string& suffix : suffixes_of(type.shape)) {
    const ArrayExpr* value = values.empty() ? nullptr : &values[fields.size()];
    const ArrayView* view = value ? std::get_if<ArrayView>(&value->entity) : nullptr;
    const bool is_new =
        view && !view->shape && view->id >= first_new && taken.insert(view->id).second;
    const syntax::Name name{pattern.text + suffix, pattern.span};
    fields.push_back(
        {is_new ? *view : new_field(context, name, type.fields[fields.size()], value, kind),
         {},
         pattern.span});
    if (const auto* made = std::get_if<ArrayView>(&fields.back().entity))
      context.arrays[made->id].access =
          kind == Kind::var ? ArrayFacts::Access::writable : ArrayFacts::Access::constant;
  }
  return make_group(type.shape, std::move(fields));
}

/// Messages and checkpoints know a field by its whole name, such as `model.vp`.
void rename(Context& context, const Entity& entity, const syntax::Name& name) {
  if (const auto* group = std::get_if<Group>(&entity)) {
    auto field = group->fields->begin();
    for (const std::string& suffix : suffixes_of(group->shape))
      rename(context, (field++)->entity, {name.text + suffix, name.span});
  } else if (const auto* view = std::get_if<ArrayView>(&entity)) {
    context.program.arrays[view->id].name = name.text;
    context.program.arrays[view->id].span = name.span;
  } else if (const Expr& value = std::get<Expr>(entity); value.op == Op::variable) {
    context.program.variables[VariableId(value.id)].name = name.text;
  }
}

/// Calls `visit` for each part of the pattern, with the part of `entity` that it stands for. Only
/// groups are taken apart here.
void for_each_part(Context& context, const Syntax& pattern, const Entity& entity,
                   const std::function<void(const Syntax&, const Entity&)>& visit) {
  const auto* group = std::get_if<Group>(&entity);
  if (pattern.is_name("_")) return;
  if (pattern.kind != Syntax::Kind::tuple || !group) return visit(pattern, entity);
  if (group->shape.parts.size() != pattern.operands.size())
    throw Mistake("bad-pattern", pattern.span, "{} cannot be taken apart into {}",
                  counted(group->shape.parts.size(), "field"),
                  counted(pattern.operands.size(), "name"))
        .help("give one name for each field, and `_` for those that are not needed");
  for (std::size_t i = 0; i < pattern.operands.size(); ++i)
    for_each_part(
        context, pattern.operands[i],
        member_of(context, *group, {Syntax::Kind::field, pattern.span, std::to_string(i)}), visit);
}

void bind_pattern(Context& context, const Syntax& pattern, const Group& group, Kind kind) {
  for_each_part(context, pattern, group, [&](const Syntax& part, const Entity& entity) {
    if (part.kind == Syntax::Kind::tuple)
      return check_declare(context,
                           {.kind = kind,
                            .pattern = part,
                            .value = Passed(context, entity, part.span, "this field").name},
                           part.span);
    rename(context, entity, name_of(part));
    declare(context, name_of(part), entity);
  });
}

/// Whether nothing could tell the array from a copy that has this type.
bool has_type(Context& context, const ArrayView& view, const FieldType& type) {
  const tree::Array& array = context.program.arrays[view.id];
  return type.region && !view.shape && !view.names && array.element == type.type &&
         array.storage == type.storage && array.factors == factors_of(*type.region) &&
         names_of(context.arrays[view.id].region) == names_of(*type.region) &&
         !type.border.is_computed() &&
         border_key(context, type.border) == border_key(context, context.arrays[view.id].border);
}

}  // namespace

ArrayExpr check_for_fields(Context& context, const Syntax& value, const Shape& shape) {
  FormulaType store{.shape = shape};
  const Temporarily around(context.names.typing, &store);
  ArrayExpr whole = check_group(context, value);
  refuse_total_at_one_field(context, store);
  return whole;
}

void declare_typed_groups(Context& context, const syntax::Declare& written, const GroupType& type) {
  const Temporarily domains(context.domains, {});
  std::vector<ArrayExpr> values;
  if (written.value)
    values = split(context, check_for_fields(context, *written.value, type.shape), type.shape);
  std::vector<Group> groups;
  for (const Syntax* pattern : written.patterns())
    groups.push_back(
        new_group(context, *pattern, type, values, written.kind, ArrayId(context.arrays.size())));
  auto group = groups.begin();
  for (const Syntax* pattern : written.patterns())
    bind_pattern(context, *pattern, *group++, written.kind);
}

void declare_group(Context& context, const syntax::Declare& written, const Group& group,
                   ArrayId first_new) {
  bind_pattern(context, written.pattern,
               new_group(context, written.pattern, type_of(context, group), *group.fields,
                         written.kind, first_new),
               written.kind);
}

Group as_group_of_type(Context& context, const syntax::Name& name, const GroupType& type,
                       const std::vector<ArrayExpr>& values) {
  std::vector<ArrayExpr> fields;
  for (const std::string& suffix : suffixes_of(type.shape)) {
    const ArrayExpr& value = values[fields.size()];
    const FieldType& wanted = type.fields[fields.size()];
    const std::string what = fmt::format("the field `{}` of `{}`", suffix.substr(1), name.text);
    Entity& field = fields.emplace_back(ArrayExpr{value.entity, {}, name.span}).entity;
    if (!wanted.region) {
      field = with_source(coerce(context, value_of(context, field, value.span), wanted.type, what),
                          Expr::Source::named);
      continue;
    }
    require_over(context, value, *wanted.region, what, value.span);
    if (const auto* view = std::get_if<ArrayView>(&field); view && has_type(context, *view, wanted))
      continue;
    const ArrayId copy = declare_array(context, {"", value.span}, wanted.type, *wanted.region,
                                       wanted.border, wanted.storage);
    fill_array(context, copy, value);
    field = ArrayView{copy};
  }
  return make_group(type.shape, std::move(fields));
}

bool assign_from_group(Context& context, const syntax::Assign& statement, Span span) {
  const ArrayId first_new(context.arrays.size());
  ArrayExpr value = check_group(context, statement.value);
  if (const Shape top = is_value(value) ? top_shape_of(element_type(context, value)) : Shape{};
      !top.parts.empty()) {
    refuse_transposition(value);
    value.entity = hold(context, std::get<Expr>(value.entity));
    value.entity = make_group(top, split(context, value, top));
  }
  const Group* group = group_in(value);
  if (!group) return false;
  const Group copy = new_group(context, {.span = value.span}, type_of(context, *group),
                               *group->fields, Kind::let, first_new);
  for_each_part(context, statement.target, copy, [&](const Syntax& target, const Entity& entity) {
    const Syntax* root = &target;
    while (root->kind == Syntax::Kind::field) root = &root->operands.front();
    if (!root->is_pattern())  // An earlier store could change what its subscripts mean.
      throw Mistake("bad-pattern", target.span,
                    "beside whole arrays, a target cannot have subscripts")
          .help("assign to it in a statement of its own");
    // A literal takes its target's precision only where it is written.
    const std::vector<Syntax>& parts = statement.value.operands;
    if (statement.value.kind == Syntax::Kind::tuple && parts.size() == group->fields->size() &&
        parts.size() == statement.target.operands.size())
      for (std::size_t i = 0; i < parts.size(); ++i) {
        const ArrayExpr& part = (*group->fields)[i];
        if (&target == &statement.target.operands[i] && parts[i].kind != Syntax::Kind::named &&
            is_value(part) && std::get<Expr>(part.entity).op == Op::literal)
          return check_assign(context, {target, statement.op, parts[i]}, span);
      }
    check_assign(context,
                 {target, statement.op, Passed(context, entity, value.span, "this field").name},
                 span);
  });
  return true;
}

}  // namespace tessel::check
