// Finds a table's header, separator and rows, and keeps no values. Every line is accounted for:
//
//   titles and comments     table_header.h, or table_numbers.h if no column is chosen by its name
//   the header, and units   likewise
//   rows and comments       table_audit.h
//
// Where a line can be read in two ways that give other values, it is Malformed, and the message
// names the line and the option that settles it.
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
  /// What the path's options say of the lines that could be read in two ways.
  struct Stated {
    std::optional<bool> keeps_empty_rows, has_comments, has_column_numbers, has_row_names;
    bool may_have_totals = true;
  };
  enum class Role { row, blank, comment, header };
  static constexpr std::int64_t kRowsPerPlace = 256;

  std::vector<Column> columns;  // Those that are read, and then those that choose rows.
  Stated stated;
  std::string header, units;       // Those lines. Empty if columns are taken by their places.
  std::vector<std::string> names;  // The header's cells, with any empty ones at its end.
  char separator = ' ';
  bool has_commas = false, has_points = false;  // As decimal marks.
  std::size_t width = 0;
  bool is_width_settled = false;  // Otherwise a last column that is always empty is none.
  std::int64_t rows = 0;
  std::vector<TableCursor::Place> places;  // Of every kRowsPerPlace-th row.

  bool chooses_rows() const { return !columns.back().patterns.empty(); }
  /// Of a line below the header. Files that were joined repeat that.
  Role role_of(std::string_view line) const;
  /// Whether a blank line has the separators of a row.
  bool is_empty_row(std::string_view line) const;
  /// Whether they are as many as a row has, but for empty ones at the end.
  bool fits(const Cells& cells) const;
  /// Of cells that fit: whether any that is read holds text.
  bool reads_text(const Cells& cells) const;
  bool chooses(const Cells& cells) const;

  /// The next that is chosen. `cells` is scratch.
  std::optional<std::string_view> next_row(TableCursor& cursor, Cells& cells) const;
  /// Throws Malformed unless the row's cells fit.
  void split(std::string_view row, std::int64_t line, Cells& cells) const;
};

/// With `all`, any further columns are read like the first.
enum class ColumnChoice { by_name, by_place, all };

TableLayout survey_table(ByteSource& contents, std::vector<TableLayout::Column> columns,
                         ColumnChoice choice, const TableLayout::Stated& stated);

}  // namespace tessel::files
