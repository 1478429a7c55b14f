// Finds the first row of a table whose columns are taken by their places.
#pragma once

#include "base/files/tables/layout.h"
#include "base/files/tables/lines.h"

namespace tessel::files {

/// All the text of a table without elements. A file that is simply empty may be a failed export.
inline constexpr std::string_view kEmptyTable = "# empty";

/// Sets the layout's separator and width, and returns where the rows begin: at the first line that
/// has only values. Each line above it must be a comment, or plainly a title.
TableCursor::Place find_numbers(TopLines& top, TableLayout& layout);

/// Whether the first of a table's lines is 0,1,2..., as pandas writes above columns that have no
/// names, and nothing in the others says that it is a row. Fewer lines never say more. A space
/// before the 0 makes it a row.
bool may_number_the_columns(std::span<const std::string_view> lines, char separator);

}  // namespace tessel::files
