#include "base/files/table_layout.h"

#include <fmt/format.h>
#include <fnmatch.h>

#include <algorithm>
#include <functional>

namespace tessel::files {
namespace {

using Column = TableLayout::Column;
using Place = TableCursor::Place;

constexpr std::int64_t kMostLinesAbove = 10000;  // The header is not sought further down.

/// Exact matches, or else those that differ only as `plain_name` allows.
std::vector<std::size_t> columns_called(const Cells& names, const std::string& name) {
  std::vector<std::size_t> exact, alike;
  for (std::size_t i = 0; i < names.size(); ++i) {
    if (names[i] == name) exact.push_back(i);
    if (plain_name(names[i]) == plain_name(name)) alike.push_back(i);
  }
  return exact.empty() ? alike : exact;
}

bool is_number(std::string_view cell) {
  std::string buffer;
  return real_in(respelled(cell, buffer)).has_value();
}

/// Such as a Fortran number that has run into its neighbour, or lost its E.
bool is_garbled_number(std::string_view line) {
  return std::ranges::any_of(line, [](unsigned char c) { return std::isdigit(c); }) &&
         std::ranges::none_of(line, [](unsigned char c) {
           return std::isalpha(c) && (c | 32) != 'e' && (c | 32) != 'd';
         });
}

/// What follows a comment's mark, and a label such as `Columns:`.
std::string_view uncommented(std::string_view line) {
  std::string_view text = line.substr(std::min(line.size(), line.find_first_not_of("#% ")));
  const std::size_t end = text.find_first_of(kSeparators);
  if (is_comment(line) && end != text.npos && text.substr(0, end + 1).ends_with(": "))
    text.remove_prefix(end + 1);
  return text;
}

/// The separators that cut the line. Tabs that only line up columns count as spaces.
std::string separators_in(std::string_view line) {
  std::string found;
  for (const char separator : kSeparators)
    if (separator == ' ' || line.find(separator) != line.npos) found += separator;
  if (const std::size_t at = line.find("\t\t");
      at != line.npos && line.find_first_not_of('\t', at) != line.npos)
    std::erase(found, '\t');
  return found;
}

/// `,0,1,2` is what pandas writes above an index and columns that have no names.
bool counts_columns(const Cells& cells) {
  for (std::size_t i = 1; i < cells.size(); ++i)
    if (cells[i] != std::to_string(i - 1)) return false;
  return cells.size() > 1 && cells[0].empty();
}

class Survey {
 public:
  Survey(ByteSource& contents, TableLayout& layout) : contents_(contents), layout_(layout) {}

  void run(ColumnChoice choice) {
    const Place start = choice == ColumnChoice::by_name ? find_header() : find_numbers();
    std::vector<Column>& columns = layout_.columns;
    while (choice == ColumnChoice::all && columns.size() < layout_.width)
      columns.push_back({"", columns[0].wanted, columns.size()});
    layout_.rows = count_rows(start);
  }

 private:
  /// The header is the last line above the rows that names every column, also in a comment.
  Place find_header() {
    Place start;
    std::string nearest, lacking = layout_.columns[0].name;
    std::size_t most_found = 0;
    TableCursor cursor(contents_, {});
    while (const auto line = cursor.next_line()) {
      if (cursor.place().lines > kMostLinesAbove) break;
      const std::string_view text = uncommented(*line);
      // A lone # may be the name of a column that counts the rows.
      const bool is_counter =
          line->size() > 1 && kSeparators.substr(0, 4).find((*line)[1]) != line->npos;
      bool is_header = false;
      for (const char separator : separators_in(text)) {
        if (!split_cells(is_counter ? *line : text, separator, cells_)) continue;
        const auto is_there = [&](const Column& column) {
          return !columns_called(cells_, column.name).empty();
        };
        const std::size_t found = std::ranges::count_if(layout_.columns, is_there);
        // A comment below a header does not take its place.
        is_header = found == layout_.columns.size() &&
                    (layout_.header.empty() || is_comment(layout_.header) || !is_comment(*line));
        if (is_header) {
          take_header(*line, separator);
          start = cursor.place();
          break;
        }
        if (found < layout_.columns.size() && (found > most_found || nearest.empty())) {
          most_found = found;
          nearest = fmt::format("Line {} is \"{:.200}\"", cursor.place().lines, *line);
          lacking = std::ranges::find_if_not(layout_.columns, is_there)->name;
        }
      }
      if (is_header || layout_.header.empty() || is_comment(*line)) continue;
      split_cells(*line, layout_.separator, cells_);
      if (cells_.size() >= layout_.width && std::ranges::any_of(cells_, is_number)) break;
    }
    if (layout_.header.empty())
      throw Malformed(
          fmt::format("expected a line that names the columns, but found no column `{}`. {}. Add "
                      "that name to the header, or rename the field",
                      lacking, nearest.empty() ? "It is empty" : nearest));
    if (!repeated_.empty())
      throw Malformed(fmt::format("line {} has several columns called `{}`. Rename all but one",
                                  start.lines, repeated_));
    return start;
  }

  void take_header(std::string_view line, char separator) {
    layout_.header = line;
    names_.assign(cells_.begin(), cells_.end());
    layout_.separator = separator;
    repeated_.clear();
    for (Column& column : layout_.columns) {
      const std::vector<std::size_t> found = columns_called(cells_, column.name);
      if (found.size() > 1) repeated_ = column.name;
      column.index = found[0];
    }
    take_width();
  }

  void take_width() {
    layout_.width = cells_.size();
    while (layout_.width > 1 && cells_[layout_.width - 1].empty()) --layout_.width;
  }

  /// A table of plain numbers starts at the first line that has one.
  Place find_numbers() {
    const auto is_value = [](std::string_view cell) { return is_missing(cell) || is_number(cell); };
    TableCursor cursor(contents_, {});
    std::int64_t stars = 0;  // The line above, if it is a rule or a Fortran number that overflowed.
    while (const auto line = cursor.next_line()) {
      if (is_comment(*line)) continue;
      bool has_number = is_garbled_number(*line);
      for (const char separator : kSeparators) {
        if (separator != ' ' && line->find(separator) == line->npos) continue;
        split_cells(*line, separator, cells_);
        has_number |= std::ranges::any_of(cells_, is_number);
        if (cells_.empty() || !std::ranges::all_of(cells_, is_value)) continue;
        if (counts_columns(cells_))
          throw Malformed(fmt::format(
              "line {} seems to number the columns, as pandas does. Save the table with "
              "header=False, index=False; or if it is a row, write nan in its empty cell",
              cursor.place().lines));
        if (separator == '\t' && std::count(cells_.begin(), cells_.end() - 1, std::string_view()))
          throw Malformed(
              fmt::format("line {} has a tab that may mark an empty cell or only line up columns. "
                          "Write nan, or remove the tab",
                          cursor.place().lines));
        if (stars > 0 && cells_.size() == 1)
          throw Malformed(fmt::format(
              "expected a number, but line {} has only stars. If it is no row, put # before it",
              stars));
        layout_.separator = separator;
        layout_.width = cells_.size();
        return cursor.before_last_line();
      }
      if (has_number)
        throw Malformed(
            fmt::format("expected only numbers, but line {} is \"{:.80}\". If it is a title, put # "
                        "before it. Otherwise declare a record, or name one column after a colon",
                        cursor.place().lines, *line));
      stars = line->find_first_not_of("* ") == line->npos ? cursor.place().lines : 0;
    }
    throw Malformed("expected a table of numbers, but found none");
  }

  std::int64_t count_rows(Place start) {
    TableCursor cursor(contents_, start, std::bind_front(&Survey::expect_harmless, this));
    std::string label;
    std::int64_t last_line = 0;
    bool all_end_in_separator = layout_.header.empty();  // A header settles the width by itself.
    for (std::int64_t rows = 0;; ++rows) {
      if (rows % TableLayout::kRowsPerPlace == 0) layout_.places.push_back(cursor.place());
      const auto row = layout_.next_row(cursor, cells_);
      if (!row) {
        expect_no_total(label, last_line);
        if (all_end_in_separator) --layout_.width;
        return rows;
      }
      label = row->substr(0, row->find_first_of(",;\t|0123456789"));
      last_line = cursor.place().lines;
      all_end_in_separator =
          all_end_in_separator && (*row)[row->find_last_not_of(' ')] == layout_.separator;
      if (layout_.separator != ',' || row->find('"') != row->npos) note_decimals(*row);
    }
  }

  /// Of a line that is skipped.
  void expect_harmless(std::string_view line, std::int64_t number) {
    if (layout_.header.empty() && is_blank(line) && layout_.separator != ' ' &&
        layout_.columns[0].wanted.kind == Number::Kind::real &&
        std::ranges::count(line, layout_.separator) + 1 == std::int64_t(layout_.width))
      throw Malformed(fmt::format(
          "line {} has only empty cells, so it may be a row of NaNs or a gap. Write nan in them, "
          "or remove the line",
          number));
    // Files that were joined may each have their header in a comment.
    if (layout_.header.empty() || !split_cells(uncommented(line), layout_.separator, cells_))
      return;
    const auto is_name = [&](std::string_view cell) {
      return !cell.empty() && std::ranges::count(names_, cell) > 0;
    };
    if (cells_.size() != names_.size() || std::ranges::count_if(cells_, is_name) < 2) return;
    for (const Column& column : layout_.columns)
      if (const auto found = columns_called(cells_, column.name);
          found.size() == 1 && found[0] != column.index)
        throw Malformed(fmt::format(
            "line {} seems to be a header that has `{}` in another column. Give all the rows one "
            "order, and remove that line",
            number, column.name));
  }

  /// A spreadsheet's last row may add up the others.
  static void expect_no_total(std::string_view label, std::int64_t line) {
    const std::string plain = plain_name(label);
    if (plain == "total" || plain == "totals" || plain == "grandtotal")
      throw Malformed(
          fmt::format("line {}, \"{:.40}\", seems to add up the others. Put # before it, or label "
                      "it otherwise if it is a row",
                      line, label));
  }

  /// A number such as 0,5 or 12.25 shows which mark is the decimal one.
  void note_decimals(std::string_view row) {
    const auto is_news = [&](char mark, bool is_seen) {
      return !is_seen && row.find(mark) != row.npos;
    };
    if (!is_news(',', layout_.has_commas) &&
        !(layout_.separator == ';' && is_news('.', layout_.has_points)))
      return;
    split_cells(row, layout_.separator, cells_);
    for (const Column& column : layout_.columns) {
      if (column.index >= cells_.size()) continue;
      const std::string_view cell = cells_[column.index];
      if (may_be_thousands(cell) || !is_number(cell)) continue;
      layout_.has_commas |= cell.find(',') != cell.npos;
      layout_.has_points |= cell.find('.') != cell.npos;
    }
  }

  ByteSource& contents_;
  TableLayout& layout_;
  std::string repeated_;
  std::vector<std::string> names_;  // The header's cells.
  Cells cells_;
};

}  // namespace

std::optional<std::string_view> TableLayout::next_row(TableCursor& cursor, Cells& cells) const {
  const auto allows = [&](const Column& column) {
    const auto matches = [&](const std::string& pattern) {
      return fnmatch(pattern.c_str(), std::string(cells[column.index]).c_str(), 0) == 0;
    };
    return column.patterns.empty() || std::ranges::any_of(column.patterns, matches);
  };
  while (true) {
    const auto row = cursor.next_row(separator, header);
    if (!row || !chooses_rows()) return row;
    split(*row, cursor.place().lines, cells);
    if (std::ranges::all_of(columns, allows)) return row;
  }
}

void TableLayout::split(std::string_view row, std::int64_t line, Cells& cells) const {
  split_cells(row, separator, cells);
  while (cells.size() > width && cells.back().empty()) cells.pop_back();
  if (cells.size() != width)
    throw Malformed(
        fmt::format("expected {} cells, but line {} has {}: \"{:.80}\". Correct it, or put # "
                    "before it if it is no row",
                    width, line, cells.size(), row));
}

TableLayout survey_table(ByteSource& contents, std::vector<Column> columns, ColumnChoice choice) {
  TableLayout layout{.columns = std::move(columns)};
  Survey(contents, layout).run(choice);
  if (layout.rows == 0 && layout.chooses_rows())
    throw Malformed(
        "expected rows with the text that follows the colon, but found none. Case matters");
  return layout;
}

}  // namespace tessel::files
