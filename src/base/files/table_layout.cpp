#include "base/files/table_layout.h"

#include <fmt/format.h>
#include <fnmatch.h>

#include <algorithm>

#include "base/files/table_audit.h"
#include "base/files/table_header.h"
#include "base/files/table_numbers.h"

namespace tessel::files {

TableLayout::Role TableLayout::role_of(std::string_view line) const {
  if (is_blank(line))
    return stated.keeps_empty_rows == true && (width == 1 || is_empty_row(line)) ? Role::row
                                                                                 : Role::blank;
  if (line == header || line == units) return Role::header;
  return stated.has_comments != false && is_comment(line) ? Role::comment : Role::row;
}

bool TableLayout::is_empty_row(std::string_view line) const {
  const std::size_t separators = separator == ' ' ? 0 : std::ranges::count(line, separator);
  return separators > 0 && separators + 1 >= width;
}

bool TableLayout::fits(const Cells& cells) const {
  return cells.size() >= width &&
         (cells.size() == names.size() ||
          std::ranges::all_of(std::span(cells).subspan(width), &std::string_view::empty));
}

bool TableLayout::reads_text(const Cells& cells) const {
  return std::ranges::any_of(columns, [&](const Column& column) {
    return column.patterns.empty() && is_text(cells[column.index]);
  });
}

bool TableLayout::chooses(const Cells& cells) const {
  return std::ranges::all_of(columns, [&](const Column& column) {
    const auto matches = [&](const std::string& pattern) {
      return fnmatch(pattern.c_str(), std::string(cells[column.index]).c_str(), 0) == 0;
    };
    return column.patterns.empty() || std::ranges::any_of(column.patterns, matches);
  });
}

std::optional<std::string_view> TableLayout::next_row(TableCursor& cursor, Cells& cells) const {
  while (const auto line = cursor.next_line()) {
    if (role_of(*line) != Role::row) continue;
    const std::string_view row = cursor.whole_row(*line, separator);
    if (!chooses_rows()) return row;
    split(row, cursor.place().lines, cells);
    if (chooses(cells)) return row;
  }
  return std::nullopt;
}

void TableLayout::split(std::string_view row, std::int64_t line, Cells& cells) const {
  split_cells(row, separator, cells);
  if (cells.empty() && is_blank(row)) cells.emplace_back();
  if (!fits(cells))
    throw Malformed(fmt::format(
        "expected {} cells, but line {} has {}: \"{:.80}\". Correct it, or put # "
        "before it if it is no row{}",
        width, line, cells.size(), row,
        !names.empty() && cells.size() == names.size() + 1
            ? ". If each row starts with its name, as R writes it, add :row_names=skip to the path"
            : ""));
}

TableLayout survey_table(ByteSource& contents, std::vector<TableLayout::Column> columns,
                         ColumnChoice choice, const TableLayout::Stated& stated) {
  TableLayout layout{.columns = std::move(columns), .stated = stated};
  TopLines top(contents);
  expect_no_octave_variables(contents, top, choice);
  const TableCursor::Place start =
      choice == ColumnChoice::by_name ? find_header(top, layout) : find_numbers(top, layout);
  while (choice == ColumnChoice::all && layout.columns.size() < layout.width)
    layout.columns.push_back({"", layout.columns[0].wanted, layout.columns.size()});
  audit_rows(contents, start, layout);
  if (layout.rows == 0 && layout.chooses_rows())
    throw Malformed(
        "expected rows with the text that follows the colon, but found none. Case matters");
  return layout;
}

}  // namespace tessel::files
