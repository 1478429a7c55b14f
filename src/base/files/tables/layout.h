// Finds a table's header, separator and rows, and keeps no values. Every line is accounted for:
//
//   titles and the header   tables/header.h, or tables/numbers.h if no column is named
//   units                   tables/units.h
//   rows and comments       tables/audit.h
//
// The rows decide: their separator, their width, and the kinds of cell that each column holds.
// Where a line can be read in two ways that give other values, it is Malformed, and the message
// names the line and the option that settles it.
#pragma once

#include <map>
#include <set>

#include "base/files/tables/cursor.h"
#include "base/files/tables/fields.h"

namespace tessel::files {

struct TableLayout {
  struct Column {
    std::string name;  // Empty if it is taken by its place.
    Number wanted;
    std::size_t index = 0;
    /// If it has any, it is not read, but chooses the rows in which it matches one.
    std::vector<std::string> patterns;
    CellKind kind = CellKind::number;

    bool takes_numbers() const { return patterns.empty() && kind == CellKind::number; }
  };
  /// What the path's options say of the lines that could be read in two ways.
  struct Stated {
    std::optional<bool> keeps_empty_rows, has_comments, has_column_numbers, has_row_names;
    bool may_have_totals = true;
    char decimal_mark = 0;
    std::optional<std::size_t> header_index;  // Of its line, from 0. All above it is skipped.
    std::optional<std::size_t> units_index;   // All from the header down to it is skipped.
  };
  /// What a column holds in the first rows.
  struct Held {
    bool numbers = false, text = false, gaps = false;
    bool words = false;        // Text that is neither a date nor in the place of a number.
    bool four_digits = false;  // As a year has.
    bool is_numeric() const { return numbers && !text; }
  };
  enum class Role { row, blank, comment, header };
  static constexpr std::int64_t kRowsPerPlace = 256;

  std::vector<Column> columns;  // Those that are read, and then those that choose rows.
  Stated stated;
  std::string header;              // That line. Empty if columns are taken by their places.
  std::vector<std::string> names;  // The header's cells, with any empty ones at its end.
  std::set<std::string, std::less<>> units;  // The lines that go with the header.
  std::int64_t doubtful_line = 0;  // The first row's number, if it may be one more of those.
  std::set<std::string, std::less<>> titles;    // Other lines above the rows that may come again.
  std::map<std::int64_t, std::string> skipped;  // Unmarked lines above plain numbers, by number.
  std::vector<Held> held;
  char separator = ' ';
  bool has_commas = false, has_points = false;  // As decimal marks, in the cells that are read.
  bool may_group_by_points = false;             // Some cell, read or not, is like 0,5 or 1.234.567.
  std::size_t width = 0;
  bool is_width_settled = false;       // Otherwise a last column that is always empty is none.
  bool has_empty_last_column = false;  // Which `width` no longer counts.
  std::int64_t rows = 0, rows_left_out = 0;  // Those that are chosen, and the others.
  std::vector<TableCursor::Place> places;    // Of every kRowsPerPlace-th row.

  bool chooses_rows() const { return !columns.back().patterns.empty(); }
  /// Whether the column at that place is read, or chooses rows.
  bool uses(std::size_t index) const;
  /// Of a line below the header. Files that were joined repeat that, and their titles.
  Role role_of(std::string_view line) const;
  /// Whether a blank line has the separators of a row, which in a single column are none.
  bool is_empty_row(std::string_view line) const;
  /// Whether they are as many as a row has, but for empty ones at the end.
  bool fits(const Cells& cells) const;
  /// Of cells that fit: whether any holds text in the place of a number or a time.
  bool reads_text(const Cells& cells) const;
  bool chooses(const Cells& cells) const;
  /// It fits, and could be read.
  bool is_row(std::string_view line) const;
  /// Such as `-----`, unless it could be a row whose values are dashes or Fortran's stars.
  bool is_rule(std::string_view line) const;
  /// Of cells that could be a row's: whether their words make a title of them all the same.
  bool are_words_of_a_title(const Cells& cells) const;
  /// Sets `held`, by those of the lines that fit and have a number.
  void note_kinds(std::span<const std::string_view> lines);

  /// For columns that are taken by their places.
  std::size_t numbers_in_a_row() const { return width - (stated.has_row_names == true ? 1 : 0); }
  [[noreturn]] void refuse_width() const;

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
