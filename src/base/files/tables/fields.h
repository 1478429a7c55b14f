// An element as a row of a table. A name or a time is one cell, though it is several numbers.
#pragma once

#include "base/files/elements.h"

namespace tessel::files {

enum class CellKind { number, name, time };

struct TableField {
  std::string name;  // Empty if the element is one cell.
  CellKind kind = CellKind::number;
  Number number;           // If it is one.
  std::size_t offset = 0;  // In the packed element.
};

std::vector<TableField> table_fields(const Type& element);

}  // namespace tessel::files
