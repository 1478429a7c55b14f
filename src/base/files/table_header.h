// Finds the line of a table that names its columns.
#pragma once

#include "base/files/table_layout.h"
#include "base/files/table_lines.h"

namespace tessel::files {

/// Sets the layout's header, separator and width, and where each of its columns is. Returns where
/// the rows begin.
///
/// A line may be the header if it lies above the first row, names every column, and has as many
/// cells as the rows. It is the rows that decide the separator, not the names that are wanted. All
/// such lines must agree on where the columns are.
TableCursor::Place find_header(TopLines& top, TableLayout& layout);

}  // namespace tessel::files
