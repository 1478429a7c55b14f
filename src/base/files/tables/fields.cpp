#include "base/files/tables/fields.h"

#include "base/types/catalogue_types.h"

namespace tessel::files {
namespace {

/// One for each of the type's numbers: the kind of the cell that it starts, if it starts one.
void add_starts(const Type& type, std::vector<std::optional<CellKind>>& starts) {
  if (is_catalogue_type(type)) {
    starts.emplace_back(is_utc(type) ? CellKind::time : CellKind::name);
    starts.resize(starts.size() + size_of(type) / sizeof(std::int64_t) - 1);
  } else if (type.kind == Type::Kind::small) {
    for (std::int64_t i = 0; i < type.length; ++i) add_starts(type.fields[0], starts);
  } else if (type.kind == Type::Kind::tuple) {
    for (const Type& field : type.fields) add_starts(field, starts);
  } else {
    starts.emplace_back(CellKind::number);
  }
}

}  // namespace

std::vector<TableField> table_fields(const Type& element) {
  const Element numbers = element_of(element);
  std::vector<std::optional<CellKind>> starts;
  add_starts(element, starts);
  std::vector<TableField> fields;
  std::size_t offset = 0;
  for (std::size_t i = 0; const Element::Field& field : numbers.fields) {
    if (const std::optional<CellKind> kind = starts[i++]) {
      std::string name = field.name;
      const std::size_t own = name.rfind('.');  // `station.bytes[0]` starts the cell `station`.
      if (kind != CellKind::number) name.resize(own == std::string::npos ? 0 : own);
      fields.push_back({name, *kind, field.number, offset});
    }
    offset += field.number.bytes;
  }
  return fields;
}

}  // namespace tessel::files
