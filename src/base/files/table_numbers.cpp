#include "base/files/table_numbers.h"

#include <fmt/format.h>

#include <algorithm>

namespace tessel::files {
namespace {

using Line = TopLines::Line;

constexpr std::size_t kNone = std::string_view::npos;

/// The first by which the line has only values.
std::optional<char> separator_of(std::string_view line, Cells& cells) {
  for (const char separator : kSeparators)
    if ((separator == ' ' || line.find(separator) != kNone) &&
        split_cells(line, separator, cells) && !cells.empty() &&
        std::ranges::none_of(cells, is_text))
      return separator;
  return std::nullopt;
}

/// What people and spreadsheets put where a number is lacking.
bool stands_for_a_number(std::string_view cell) {
  std::string letters;
  std::ranges::copy_if(cell, std::back_inserter(letters),
                       [](unsigned char c) { return std::isalnum(c) != 0; });
  return (cell.starts_with('#') && !is_comment(cell)) || cell.starts_with("Err:") ||
         is_among(letters, "na nat nd nil null none missing nodata unknown undefined invalid");
}

bool is_word(std::string_view cell) {
  cell.remove_prefix(std::min(cell.find_first_not_of("([\"'*!/_"), cell.size()));
  // From 0xc3 on, UTF-8 has letters, but for the signs and dashes at 0xe2.
  const unsigned char first = cell.empty() ? 0 : cell[0];
  return (std::isalpha(first) != 0 || (first >= 0xc3 && first != 0xe2)) && is_text(cell) &&
         !stands_for_a_number(cell);
}

/// Rather than a row with bad cells.
bool is_title(std::string line, const TableLayout& layout) {
  Cells cells, words;
  split_cells(line, layout.separator, cells);
  const bool has_rows_shape =
      layout.fits(cells) && std::ranges::any_of(cells, [](std::string_view cell) {
        return is_number(cell) || stands_for_a_number(cell);
      });
  std::ranges::replace_if(
      line, [](char c) { return c == '"' || kSeparators.find(c) != kNone; }, ' ');
  split_cells(line, ' ', words);
  const auto letters = std::ranges::count_if(words, is_word);
  return letters > 0 && !is_number(words[0]) &&
         letters >= std::ranges::count_if(words, is_number) &&
         (!has_rows_shape || (layout.separator == ' ' && letters > 1 && is_prose(words)));
}

/// Such as `-----`. In a table of one column it could stand for a number, and so could Fortran's
/// stars in a table of any width.
bool is_rule(std::string_view line, const TableLayout& layout, bool is_above_a_title) {
  Cells cells;
  split_cells(line, layout.separator, cells);
  return line.find_first_not_of("-=_*~+!/ \t,;|") == kNone &&
         (is_above_a_title || !layout.fits(cells));
}

/// Returns the index of the first row, which is above `numbers` if it has only empty cells.
std::size_t account_for_titles(TopLines& top, std::size_t numbers, TableLayout& layout) {
  std::size_t first_row = numbers;
  bool has_title = false;
  for (std::size_t index = numbers; index-- > 0;) {
    const Line& line = *top.at(index);
    if (is_blank(line.text)) {
      if (!has_title && layout.is_empty_row(line.text)) first_row = index;
      continue;
    }
    if (is_comment(line.text) || is_rule(line.text, layout, has_title)) continue;
    if (!is_title(line.text, layout))
      throw Malformed(
          fmt::format("expected only numbers, but line {} is \"{:.80}\". If it is a title, put # "
                      "before it. Otherwise declare a record, or name one column after a colon",
                      line.number(), line.text));
    if (std::exchange(has_title, true)) continue;
    const Cells names = names_in(line.text, layout.separator);
    layout.is_width_settled =
        names.size() == layout.width && !names.back().empty() && !is_prose(names);
    // Empty cells below a title only set it off. Below the columns' names they may be a row.
    if (!layout.is_width_settled) first_row = numbers;
  }
  return first_row;
}

/// pandas writes one header. Between spaces, a title's words could pass for names.
bool is_below_names(TopLines& top, std::size_t index, const TableLayout& layout) {
  if (index == 0 || (layout.separator == ' ' && layout.width > 1)) return false;
  const std::string_view above = uncommented(top.at(index - 1)->text);
  const Cells names = names_in(above, layout.separator);
  return names.size() == layout.width && std::ranges::all_of(names, is_word) &&
         !is_prose(names_in(above, ' '));
}

bool counts_up(const Cells& cells, double first) {
  return std::ranges::all_of(cells,
                             [&](std::string_view cell) { return real_in(cell) == first++; });
}

bool is_bare_integer(std::string_view cell) {
  return !cell.empty() && cell.find_first_not_of("-0123456789") == kNone;
}

[[noreturn]] void refuse_for_lack_of_numbers(const Line& line) {
  throw Malformed(
      fmt::format("expected only numbers, but line {} is \"{:.80}\". Declare a record, or name one "
                  "column after a colon",
                  line.number(), line.text));
}

}  // namespace

bool may_number_the_columns(std::span<const std::string_view> lines, char separator) {
  Cells cells;
  if (lines.empty() || !split_cells(lines[0], separator, cells) || lines[0].starts_with(' ') ||
      !std::ranges::all_of(cells, is_bare_integer) || !counts_up(cells, 0))
    return false;
  const std::size_t width = cells.size();
  // pandas gives a point to every number of a column, or to none. And a list of integers, or
  // integers between spaces, begin with 0 too often to be doubted.
  std::vector<bool> has_integer(width), has_other(width, width == 1 || separator == ' ');
  for (std::size_t row = 1; row < std::min(lines.size(), TopLines::kSampleRows); ++row) {
    split_cells(lines[row], separator, cells);
    if (cells.size() != width) continue;
    if (row == 1 && width > 2 && is_bare_integer(cells[0]) &&
        counts_up(cells, real_in(cells[0]).value_or(0)))
      return false;
    for (std::size_t i = 0; i < width; ++i) {
      if (!cells[i].empty()) (is_bare_integer(cells[i]) ? has_integer : has_other)[i] = true;
      if (has_integer[i] && has_other[i]) return false;
    }
  }
  return true;
}

TableCursor::Place find_numbers(TopLines& top, TableLayout& layout) {
  constexpr std::size_t kMostTitles = 1000;
  Cells cells;
  std::vector<const Line*> titles;
  std::size_t index = 0;
  for (; top.at(index) != nullptr; ++index) {
    const Line& line = *top.at(index);
    if (is_blank(line.text) || is_comment(line.text)) continue;
    if (const std::optional<char> separator = separator_of(line.text, cells)) {
      layout.separator = *separator;
      break;
    }
    titles.push_back(&line);
    if (titles.size() > kMostTitles) refuse_for_lack_of_numbers(*titles[0]);
  }
  if (top.at(index) == nullptr) {
    if (!titles.empty()) refuse_for_lack_of_numbers(*titles[0]);
    if (top.at(0) == nullptr || top.at(0)->text != kEmptyTable)
      throw Malformed("expected a table of numbers, but found none");
    layout.width = layout.columns.size();
    layout.is_width_settled = true;
    return {};
  }

  const Line& first = *top.at(index);
  layout.width = cells.size();
  if (layout.separator == '\t' &&
      std::count(cells.begin(), cells.end() - 1, std::string_view()) > 0)
    throw Malformed(
        fmt::format("line {} has a tab that may mark an empty cell or only line up columns. "
                    "Write nan, or remove the tab",
                    first.number()));
  const std::size_t first_row = account_for_titles(top, index, layout);
  if (layout.stated.has_column_numbers)
    return *layout.stated.has_column_numbers ? first.after : top.at(first_row)->before;
  if (cells.size() > 1 && cells[0].empty() && counts_up({cells.begin() + 1, cells.end()}, 0) &&
      is_bare_integer(cells[1]))
    throw Malformed(
        fmt::format("line {} seems to number the columns, as pandas does. Save the table with "
                    "header=False, index=False; or if it is a row, add :header=none to the path",
                    first.number()));
  if (const auto lines = top.sample_from(index); lines.size() > 1 &&
                                                 !is_below_names(top, index, layout) &&
                                                 may_number_the_columns(lines, layout.separator))
    throw Malformed(
        fmt::format("line {} may be a row, or may number the columns, as pandas does. Add "
                    ":header=none to the path if it is a row, and otherwise :header=numbers",
                    first.number()));
  return top.at(first_row)->before;
}

}  // namespace tessel::files
