// Finds a table's header, separator and rows, in one pass that keeps no values.
#pragma once

#include "base/files/elements.h"
#include "base/files/table_cursor.h"

namespace tessel::files {

struct TableLayout {
  struct Column {
    std::string name;  // Empty if it is taken by its place.
    Number wanted;
    std::size_t index = 0;
  };
  static constexpr std::int64_t kRowsPerPlace = 256;

  std::vector<Column> columns;  // Those that are read.
  std::string header;           // Empty if they are taken by their places.
  char separator = ' ';
  bool has_commas = false, has_points = false;  // As decimal marks.
  std::size_t width = 0;
  std::int64_t rows = 0;
  std::vector<TableCursor::Place> places;  // Of every kRowsPerPlace-th row.
};

/// With `all`, any further columns are read like the first.
enum class ColumnChoice { by_name, by_place, all };

TableLayout survey_table(ByteSource& contents, std::vector<TableLayout::Column> columns,
                         ColumnChoice choice);

}  // namespace tessel::files
