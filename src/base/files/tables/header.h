// Finds the line of a table that names its columns.
#pragma once

#include "base/files/tables/layout.h"
#include "base/files/tables/lines.h"

namespace tessel::files {

/// Sets the layout's header, separator and width, and where each of its columns is. Returns where
/// the rows begin.
///
/// A line may be the header if it lies above the first row, is a list of names with all that are
/// wanted, and has as many cells as the rows. It is the rows that decide the separator, not the
/// names. One that is no comment makes titles of those above it. All that are left must agree on
/// where the columns are, and tables/doubts.h must find no other reading.
TableCursor::Place find_header(TopLines& top, TableLayout& layout);

}  // namespace tessel::files
