#include "base/files/tables/layout.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/files/tables/audit.h"
#include "base/files/tables/header.h"
#include "base/files/tables/numbers.h"
#include "base/files/tables/words.h"
#include "base/files/wildcards.h"

namespace tessel::files {

bool TableLayout::uses(std::size_t index) const {
  return std::ranges::count(columns, index, &Column::index) > 0;
}

TableLayout::Role TableLayout::role_of(std::string_view line) const {
  if (is_blank(line))
    return stated.keeps_empty_rows == true && is_empty_row(line) ? Role::row : Role::blank;
  if (line == header || units.contains(line) || titles.contains(line)) return Role::header;
  return stated.has_comments != false && is_comment(line) ? Role::comment : Role::row;
}

bool TableLayout::is_empty_row(std::string_view line) const {
  const std::size_t separators = separator == ' ' ? 0 : std::ranges::count(line, separator);
  return separators + 1 >= width + (has_empty_last_column ? 1 : 0);
}

bool TableLayout::fits(const Cells& cells) const {
  return cells.size() >= width &&
         (cells.size() == names.size() ||
          std::ranges::all_of(std::span(cells).subspan(width), &std::string_view::empty));
}

bool TableLayout::reads_text(const Cells& cells) const {
  return std::ranges::any_of(columns, [&](const Column& column) {
    const std::string_view cell = cells[column.index];
    if (column.kind == CellKind::time)
      return !starts_as_number(cell) && is_text(cell) && cell != "NaT";
    return column.takes_numbers() && is_text(cell);
  });
}

bool TableLayout::chooses(const Cells& cells) const {
  return std::ranges::all_of(columns, [&](const Column& column) {
    const auto matches = [&](const std::string& pattern) {
      return matches_wildcards(pattern, cells[column.index], 0);
    };
    return column.patterns.empty() || std::ranges::any_of(column.patterns, matches);
  });
}

bool TableLayout::is_row(std::string_view line) const {
  const Cells cells = cells_of(line, separator);
  return role_of(line) == Role::row && fits(cells) && !reads_text(cells);
}

bool TableLayout::is_rule(std::string_view line) const {
  const bool is_drawn =
      line.find(separator == '|' ? "---" : "----") != line.npos || line.find("===") != line.npos;
  return is_all_signs(line) && ((is_drawn && width > 1) || !fits(cells_of(line, separator)));
}

bool TableLayout::are_words_of_a_title(const Cells& cells) const {
  return separator == ' ' &&
         std::ranges::count_if(cells, is_word) >= std::ranges::count_if(cells, is_number) &&
         (is_sentence(cells) ||
          (is_dated_title(cells) && std::ranges::none_of(held, &Held::four_digits)));
}

void TableLayout::note_kinds(std::span<const std::string_view> lines) {
  held.assign(width, {});
  for (const std::string_view line : lines) {
    const Cells cells = cells_of(line, separator);
    if (!fits(cells) || std::ranges::none_of(cells, is_number) || line == header) continue;
    for (std::size_t i = 0; i < width; ++i) {
      held[i].numbers |= is_number(cells[i]);
      held[i].text |= is_text(cells[i]);
      held[i].words |= is_word(cells[i]);
      held[i].gaps |= is_missing(cells[i]);
      held[i].four_digits |=
          cells[i].size() == 4 && cells[i].find_first_not_of("0123456789") == line.npos;
    }
  }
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

void TableLayout::refuse_width() const {
  throw Malformed(fmt::format("expected {} numbers in a row, but found {}", columns.size(),
                              numbers_in_a_row()));
}

TableLayout survey_table(ByteSource& contents, std::vector<TableLayout::Column> columns,
                         ColumnChoice choice, const TableLayout::Stated& stated) {
  TableLayout layout{.columns = std::move(columns), .stated = stated};
  TopLines top(contents);
  expect_no_octave_variables(contents, top, choice);
  const TableCursor::Place start =
      choice == ColumnChoice::by_name ? find_header(top, layout) : find_numbers(top, layout);
  if (choice != ColumnChoice::by_name) {
    const std::size_t first = stated.has_row_names == true ? 1 : 0;
    if (choice == ColumnChoice::all)
      layout.columns.resize(layout.width - first, TableLayout::Column(layout.columns[0]));
    if (layout.width < first + layout.columns.size()) layout.refuse_width();
    for (std::size_t i = 0; i < layout.columns.size(); ++i) layout.columns[i].index = first + i;
  }
  audit_rows(contents, start, layout);
  if (layout.rows == 0 && layout.chooses_rows())
    throw Malformed(
        "expected rows with the text that follows the colon, but found none. Case matters");
  return layout;
}

}  // namespace tessel::files
