#include "front/check/group_types.h"

#include <algorithm>

#include "front/check/expressions.h"
#include "front/check/field_indices.h"
#include "front/check/names.h"
#include "front/check/regions.h"
#include "front/check/types.h"

namespace tessel::check {
namespace {

using Kind = syntax::TypeExpr::Kind;

std::optional<WrittenFields> fields_of_record(Context& context, RecordName record) {
  const Temporarily names(context.names, {record.module});
  std::optional<WrittenFields> fields = written_fields(context, record.syntax->fields);
  if (fields) fields->shape.record = record.syntax->name.text;
  return fields;
}

/// With a `formula`, the type is that of its `field`.
FieldType check_field_type(Context& context, const syntax::TypeExpr& type,
                           const FormulaType& formula = {}, std::size_t field = 0) {
  if (type.kind != Kind::array) return {check_type(context, type)};
  const Region region = settle(context, check_extent(context, *type.extent), type.span);
  box_of(region, type.extent->span);
  const Type element = check_type(context, type.parts[0]);
  if (formula.numbers.contains(field)) {
    // A number has no border, but typing must see that the later fields take theirs from a group.
    if (type.border && is_border_like(*type.border))
      one_region(context, check_entity(context, type.border->operands[1]), type.border->span);
    return is_point(context, region) ? FieldType{element} : FieldType{element, region};
  }
  return {element, region, check_border(context, type, element), type.storage};
}

}  // namespace

std::optional<WrittenFields> written_fields(Context& context, const syntax::TypeExpr& type) {
  const auto depth = deeper(context, type.span);
  if (type.kind == Kind::name) {
    const Symbol* symbol = find_symbol(context, name_of(type), NameKind::type);
    if (type.extent || !type.parts.empty()) return std::nullopt;
    if (!symbol || !std::holds_alternative<RecordName>(symbol->entity)) return std::nullopt;
    const auto* record =
        std::get_if<RecordName>(&look_up(context, name_of(type), NameKind::type).entity);
    return record ? fields_of_record(context, *record) : std::nullopt;
  }
  if (type.kind != Kind::tuple) return std::nullopt;
  WrittenFields all;
  bool has_array = false;
  for (const syntax::TypeExpr& part : type.parts) {
    const auto inner = written_fields(context, part);
    has_array |= inner || part.kind == Kind::array;
    const auto [shape, types] = inner.value_or(WrittenFields{{}, {part}});
    all.shape.parts.push_back(shape);
    all.types.insert(all.types.end(), types.begin(), types.end());
  }
  if (!has_array) return std::nullopt;
  spend(context, all.types.size() * all.types.size(), type.span);
  const Pushed scope(context.names.scopes);  // Finds repeated names.
  for (const syntax::Name& name : type.field_names) {
    declare(context, name, Broken{});
    all.shape.names.push_back(name.text);
  }
  return all;
}

std::optional<GroupType> check_group_type(Context& context, const syntax::TypeExpr& type) {
  const Temporarily domains(context.domains, {});
  GroupType group;
  if (type.kind == Kind::array && names_several_regions(context, *type.extent)) {
    FormulaType formula;
    group.fields = check_each_field(context, type, formula,
                                    [&](const syntax::TypeExpr& one, std::size_t field) {
                                      return check_field_type(context, one, formula, field);
                                    });
    if (!formula.shape) return std::nullopt;
    group.shape = *formula.shape;
    return group;
  }
  const auto written = written_fields(context, type);
  if (!written) return std::nullopt;
  const Temporarily no_fields(context.names.typing, nullptr);
  group.shape = written->shape;
  for (const syntax::TypeExpr& field : written->types) {
    group.fields.push_back(check_field_type(context, field));
    require_storable(context, Type::tuple({group.fields.back().type}), field.span);
  }
  return group;
}

GroupType type_of(const Context& context, const Group& group) {
  GroupType type{group.shape};
  for (const ArrayExpr& field : *group.fields) {
    FieldType& made = type.fields.emplace_back(
        FieldType{element_type(context, field), region_of(context, field)});
    const auto* view = std::get_if<ArrayView>(&field.entity);
    if (!view || view->shape || group.shape.record.empty()) continue;
    made.border = border_of(context, view->id, field.span);
    made.storage = context.program.arrays[view->id].storage;
  }
  return type;
}

}  // namespace tessel::check
