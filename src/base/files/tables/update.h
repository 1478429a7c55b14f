// An array that replaces the numbers of a table which the program has read.
#pragma once

#include <map>

#include "base/files/intake.h"
#include "base/files/tables/layout.h"

namespace tessel::files {

/// All of a table's text but its numbers.
struct TableForm {
  /// That of a new table.
  TableForm(const Declared& array, char separator);

  char separator;
  bool has_decimal_commas = false, quotes_cells = false;
  std::vector<std::size_t> order;                  // The element's field for each column.
  std::multimap<std::int64_t, std::string> notes;  // By the row that they come before.
  std::map<std::int64_t, std::string> remarks;     // By the row that they end.
};

/// As one of those readings found it, but with all its rows. One that took columns by their names
/// comes first. Nothing if the table has since been replaced by another that none of them fits.
std::optional<TableLayout> layout_of_old(const Location& old, const Intakes& intakes);

/// Whether one of them took all the columns in the file's order, as an array without names is
/// written.
bool was_read_in_order(const Location& old, const Intakes& intakes);

/// The old table's columns in their order, then any new ones, and every line that is no row.
/// Nothing if the array lacks one of its columns. Throws Malformed if the header cannot stay.
std::optional<TableForm> form_of_update(const Location& old, const TableLayout& layout,
                                        const Declared& array);

}  // namespace tessel::files
