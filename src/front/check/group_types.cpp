#include "front/check/group_types.h"

#include <algorithm>

#include "front/check/names.h"
#include "front/check/regions.h"
#include "front/check/types.h"

namespace tessel::check {
namespace {

using Kind = syntax::TypeExpr::Kind;

/// A record's fields are written with the names of its file's top level, which may be hidden or
/// unknown here. So they are qualified by an alias for that file, which no program could write.
std::optional<WrittenFields> fields_of_record(Context& context, RecordName record) {
  std::optional<WrittenFields> fields;
  {
    const Temporarily names(context.names, {record.module});
    fields = written_fields(context, record.syntax->fields);
  }
  if (!fields) return std::nullopt;
  fields->shape.record = record.syntax->name.text;
  const std::string alias = std::to_string(record.syntax->name.span.file.value);
  context.file_aliases[alias] = record.module;
  for (syntax::TypeExpr& type : fields->types)
    rename_in(type, [&](std::string& name) { name = fmt::format("{}.{}", alias, name); });
  return fields;
}

FieldType check_field_type(Context& context, const syntax::TypeExpr& type) {
  if (type.kind != Kind::array) return {check_type(context, type)};
  const Region region = settle(context, check_extent(context, *type.extent), type.span);
  box_of(region, type.extent->span);
  const Type element = check_type(context, type.parts[0]);
  if (context.names.pass && context.names.pass->is_at_number)
    return is_point(context, region) ? FieldType{element} : FieldType{element, region};
  return {element, region, check_border(context, type, element), type.storage};
}

}  // namespace

void rename_in(Syntax& written, const std::function<void(std::string&)>& rename) {
  if (written.kind == Syntax::Kind::name) rename(written.text);
  for (Syntax& part : written.operands) rename_in(part, rename);
}

void rename_in(syntax::TypeExpr& type, const std::function<void(std::string&)>& rename) {
  if (type.kind == Kind::name) rename(type.name);
  for (syntax::TypeExpr& part : type.parts) rename_in(part, rename);
  if (type.extent) rename_in(*type.extent, rename);
  if (type.border)
    rename_in(*type.border, [&](std::string& name) {
      if (name != "clamp" && name != "wrap" && name != "reflect" && name != "like") rename(name);
    });
}

std::optional<WrittenFields> written_fields(Context& context, const syntax::TypeExpr& type) {
  const auto depth = deeper(context, type.span);
  if (type.kind == Kind::name) {
    const Symbol* symbol = find_symbol(context, type.name, NameKind::type);
    if (!symbol || !std::holds_alternative<RecordName>(symbol->entity)) return std::nullopt;
    const auto* record =
        std::get_if<RecordName>(&look_up(context, {type.name, type.span}, NameKind::type).entity);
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
    const auto shape =
        for_each_field(context, [&] { group.fields.push_back(check_field_type(context, type)); });
    if (!shape) return std::nullopt;
    group.shape = *shape;
    return group;
  }
  const auto written = written_fields(context, type);
  if (!written) return std::nullopt;
  const Temporarily no_fields(context.names.pass, nullptr);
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
