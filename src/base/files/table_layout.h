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
    /// If it has any, it is not read, but chooses the rows in which it matches one.
    std::vector<std::string> patterns;
  };
  static constexpr std::int64_t kRowsPerPlace = 256;

  std::vector<Column> columns;  // Those that are read, and then those that choose rows.
  std::string header;           // Empty if they are taken by their places.
  char separator = ' ';
  bool has_commas = false, has_points = false;  // As decimal marks.
  std::size_t width = 0;
  std::int64_t rows = 0;
  std::vector<TableCursor::Place> places;  // Of every kRowsPerPlace-th row.

  bool chooses_rows() const { return !columns.back().patterns.empty(); }
  /// The next that is chosen. `cells` is scratch.
  std::optional<std::string_view> next_row(TableCursor& cursor, Cells& cells) const;
  /// Throws Malformed unless the row has `width` cells.
  void split(std::string_view row, std::int64_t line, Cells& cells) const;
};

/// With `all`, any further columns are read like the first.
enum class ColumnChoice { by_name, by_place, all };

TableLayout survey_table(ByteSource& contents, std::vector<TableLayout::Column> columns,
                         ColumnChoice choice);

}  // namespace tessel::files
