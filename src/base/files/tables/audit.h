// Accounts for every line of a table from its first row on.
#pragma once

#include "base/files/tables/layout.h"
#include "base/files/tables/lines.h"

namespace tessel::files {

/// Sets the layout's rows, places and decimal marks. Throws Malformed if a line that would be
/// skipped may be a row, if one that would be read may be a header or a total, or if a row's cells
/// may be below the wrong names.
void audit_rows(ByteSource& contents, TableCursor::Place start, TableLayout& layout);

/// Octave's `save` puts each variable's name, type and shape in comments. Such a file is a table
/// only if it holds one real matrix.
void expect_no_octave_variables(ByteSource& contents, TopLines& top, ColumnChoice choice);

}  // namespace tessel::files
