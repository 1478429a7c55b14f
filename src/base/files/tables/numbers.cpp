#include "base/files/tables/numbers.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/files/tables/units.h"
#include "base/files/tables/words.h"

namespace tessel::files {
namespace {

using Line = TopLines::Line;

constexpr std::size_t kNone = std::string_view::npos;

/// The first by which the line has only values. One value by itself shows none but a space.
std::optional<char> separator_of(std::string_view line, bool commas_are_decimal) {
  Cells cells;
  const auto gives_values = [&](char separator) {
    return (separator == ' ' || line.find(separator) != kNone) &&
           split_cells(line, separator, cells) && cells.size() > (separator == ' ' ? 0U : 1U) &&
           std::ranges::none_of(cells, is_text);
  };
  for (const char separator : kSeparators)
    if (!(separator == ',' && commas_are_decimal && gives_values(' ') && cells.size() == 1) &&
        gives_values(separator))
      return separator;
  return std::nullopt;
}

/// With `decimal=comma`, `1,5` is one number, unless a quote among the rows, or a comma in the line
/// above them, shows that commas also separate cells.
bool has_bare_decimal_commas(TopLines& top, std::size_t index, const TableLayout& layout) {
  return layout.stated.decimal_mark == ',' &&
         (index == 0 || top.at(index - 1)->text.find(',') == kNone) &&
         std::ranges::none_of(top.sample_from(index),
                              [](std::string_view row) { return row.find('"') != kNone; });
}

/// Two tabs in a row may mark an empty cell, or only line up the columns. Gives the separator by
/// which the rows have one width.
char meaning_of_tabs(TopLines& top, std::size_t index) {
  const auto rows = top.sample_from(index);
  const Cells first = cells_of(rows[0], '\t');
  if (std::count(first.begin(), first.end() - 1, std::string_view()) == 0) return '\t';
  const auto suits = [&](char separator) {
    const std::size_t width = cells_of(rows[0], separator).size();
    return std::ranges::all_of(
        rows, [&](std::string_view row) { return cells_of(row, separator).size() == width; });
  };
  if (!suits(' ')) return '\t';
  if (!suits('\t')) return ' ';
  const Cells names = index > 0 ? cells_of(top.at(index - 1)->text, '\t') : Cells();
  if (names.size() == first.size() && std::count(names.begin() + 1, names.end(), "") == 0)
    return '\t';
  throw Malformed(
      fmt::format("line {} has a tab that may mark an empty cell or only line up columns. "
                  "Write nan, or remove the tab",
                  index + 1));
}

/// Rather than a row with bad cells: it is a sentence, or it is mostly words and has no value in
/// the place of a row's.
bool is_title(std::string line, const TableLayout& layout) {
  const Cells cells = cells_of(line, layout.separator);
  const bool has_rows_shape =
      layout.fits(cells) && std::ranges::any_of(cells, [](std::string_view cell) {
        return is_number(cell) || stands_for_a_number(cell);
      });
  if (has_rows_shape) return layout.are_words_of_a_title(cells);
  std::ranges::replace_if(
      line, [](char c) { return c == '"' || kSeparators.find(c) != kNone; }, ' ');
  const Cells words = cells_of(line, ' ');
  const auto letters = std::ranges::count_if(words, is_word);
  return letters > 0 && letters >= std::ranges::count_if(words, is_number) &&
         (!is_number(words[0]) || is_dated_title(words));
}

[[noreturn]] void refuse_for_lack_of_numbers(const Line& line) {
  throw Malformed(fmt::format(
      "expected only numbers, but line {0} is \"{1:.80}\". If it is no row, put # before it, or "
      "add "
      ":header=line{0} to the path. Otherwise declare a record, or name one column after a colon",
      line.number(), line.text));
}

bool names_every_column(std::string_view line, const TableLayout& layout) {
  const Cells names = names_in(line, layout.separator);
  return names.size() == layout.width && !names.back().empty();
}

/// Below the columns' names, `lost,lost` or `(lost),` is no title, and is not known as units.
bool may_be_a_row_of_remarks(TopLines& top, std::size_t index, const TableLayout& layout) {
  const Cells cells = cells_of(top.at(index)->text, layout.separator);
  while (index > 0 && is_blank(top.at(index - 1)->text)) --index;
  if (index == 0 || !names_every_column(uncommented(top.at(index - 1)->text), layout) ||
      !layout.fits(cells) || are_units(cells))
    return false;
  const auto is_remark = [](std::string_view cell) {
    return cell.empty() || (is_unit(cell) && cell.find_first_of("([") == 0);
  };
  return std::ranges::all_of(cells, is_remark) ||
         (layout.width > 1 && std::ranges::count(cells, cells[0]) == std::int64_t(layout.width));
}

/// Returns the index of the first row, which is above `numbers` if it has only empty cells.
std::size_t account_for_titles(TopLines& top, std::size_t numbers, TableLayout& layout) {
  std::size_t first_row = numbers;
  bool has_title = false;
  for (std::size_t index = numbers; index-- > 0;) {
    const Line& line = *top.at(index);
    if (is_blank(line.text)) {
      if (!has_title && line.text.find(layout.separator) != kNone && layout.separator != ' ' &&
          layout.is_empty_row(line.text))
        first_row = index;
      continue;
    }
    if (is_comment(line.text)) continue;
    // `not picked` may pass for a title once, but further down it is a row with bad cells.
    const Cells cells = cells_of(line.text, layout.separator);
    if (layout.is_rule(line.text) || (layout.separator != ' ' && layout.fits(cells) &&
                                      std::set(cells.begin(), cells.end()).size() == cells.size() &&
                                      std::ranges::all_of(cells, is_word)))
      layout.titles.insert(line.text);
    // Above a title, signs cannot stand for a row's numbers.
    if (layout.is_rule(line.text) || (has_title && is_all_signs(line.text))) continue;
    if (!is_title(line.text, layout)) refuse_for_lack_of_numbers(line);
    layout.skipped.emplace(line.number(), line.text);
    if (std::exchange(has_title, true)) continue;
    if (may_be_a_row_of_remarks(top, index, layout)) refuse_for_lack_of_numbers(line);
    layout.is_width_settled = names_every_column(line.text, layout);
    // Empty cells below a title only set it off. Below the columns' names they may be a row.
    if (!layout.is_width_settled) first_row = numbers;
  }
  return first_row;
}

/// pandas writes one header. Between spaces, a title's words could pass for names. And a
/// seismogram, which often begins with 0, has only comments above it.
bool is_below_names(TopLines& top, std::size_t index, const TableLayout& layout) {
  if (index == 0 || (layout.separator == ' ' && layout.width > 1)) return false;
  if (layout.width == 1 && is_comment(top.at(index - 1)->text)) return true;
  const std::string_view above = uncommented(top.at(index - 1)->text);
  const Cells names = names_in(above, layout.separator);
  return names.size() == layout.width && std::ranges::all_of(names, is_word) &&
         !is_sentence(names_in(above, ' '));
}

bool counts_up(const Cells& cells, double first) {
  return std::ranges::all_of(cells,
                             [&](std::string_view cell) { return real_in(cell) == first++; });
}

bool is_bare_integer(std::string_view cell) {
  return !cell.empty() && cell.find_first_not_of("-0123456789") == kNone;
}

/// Such as `Annual means`, and unlike `Vp Vs` or `depth vp`.
bool is_a_phrase(const Cells& words) {
  const auto has_capital = [](std::string_view word) {
    return !word.empty() && std::isupper(static_cast<unsigned char>(word[0])) != 0;
  };
  return words.size() > 1 && has_capital(words[0]) &&
         (std::ranges::count_if(words, has_capital) == 1 || is_sentence(words));
}

/// pandas and R leave the column of the rows' names or numbers without a name. R may give it no
/// cell either. Such a header is told from a title by quotes, by its separators, as V1 V2, or by
/// the space that follows pandas's empty name.
void expect_no_row_names(TopLines& top, std::size_t index, const TableLayout& layout) {
  const auto rows = top.sample_from(index);
  while (index > 0 && is_blank(top.at(index - 1)->text)) --index;
  if (index == 0 || rows.empty() || layout.width == 1 || layout.stated.has_row_names) return;
  const std::string& above = top.at(index - 1)->text;
  const Cells names = is_comment(above) ? Cells() : names_in(above, layout.separator);
  const std::string_view row = rows[0];
  const auto named = std::ssize(names) - std::ranges::count(names, "");
  if (named + 1 != std::int64_t(layout.width)) return;
  const bool is_quoted = row.starts_with('"') && std::ranges::count(row, '"') <= 2 * named;
  const auto ends_in_a_value = [&](std::string_view line) {
    return line[line.find_last_not_of(' ')] != layout.separator;
  };
  const bool is_list = named > 1 && layout.separator != ' ' &&
                       above.find(std::string{layout.separator, ' '}) == kNone;
  // Fortran starts a title with a space too, but that reads as a phrase, or its rows are lined up.
  const bool lacks_first_name = layout.separator == ' ' && above.find_first_not_of(' ') == 1 &&
                                !row.starts_with(' ') && row.find("  ") == kNone &&
                                (row.starts_with("0 ") || !is_a_phrase(names));
  if (names[0].empty() || lacks_first_name || names[0] == "V1" || is_quoted ||
      (is_list && !names.back().empty() && std::ranges::any_of(rows, ends_in_a_value)))
    throw Malformed(fmt::format(
        "line {} has no name for the first column, which may only number the rows, as pandas and R "
        "do. Add :row_names=skip to the path if so, and otherwise :row_names=none",
        index));
}

/// As the labels of a grid's columns do.
bool rises(std::span<const std::string_view> cells) {
  std::vector<double> values;
  std::string buffer;
  for (const std::string_view cell : cells)
    values.push_back(real_in(respelled(cell, buffer)).value_or(NAN));
  return std::ranges::adjacent_find(values, std::not_fn(std::less())) == values.end();
}

void expect_no_column_numbers(TopLines& top, std::size_t index, const TableLayout& layout) {
  const auto lines = top.sample_from(index);
  const Cells cells = cells_of(lines[0], layout.separator);
  if (is_below_names(top, index, layout)) return;
  if (cells.size() > 1 && cells[0].empty() && (cells.size() > 2 || cells[1] == "0") &&
      rises(std::span(cells).subspan(1)))
    throw Malformed(fmt::format(
        "line {} seems to number the columns, as pandas does. Save the table with header=False, "
        "index=False, or add :header=numbers,row_names=skip to the path; or :header=none if it is "
        "a row",
        index + 1));
  // R puts names in quotes, and numbers not.
  const bool needs_no_quotes =
      std::ranges::all_of(cells, [](auto cell) { return real_in(cell).has_value(); });
  const auto is_all_quoted = [&](std::string_view line) {
    return std::ranges::count(line, '"') == 2 * std::ssize(cells);
  };
  if (lines.size() > 1 &&
      (may_number_the_columns(lines, layout.separator) ||
       (is_all_quoted(lines[0]) && !is_all_quoted(lines[1]) && needs_no_quotes)))
    throw Malformed(
        fmt::format("line {} may be a row, or may number the columns, as pandas and R do. Add "
                    ":header=none to the path if it is a row, and otherwise :header=numbers",
                    index + 1));
}

/// The index of the first line, from `index` on, that has only values. Sets the separator.
std::optional<std::size_t> first_values(TopLines& top, std::size_t index, TableLayout& layout) {
  constexpr std::size_t kMostTitles = 1000;
  std::vector<const Line*> titles;
  for (; top.at(index) != nullptr && titles.size() <= kMostTitles; ++index) {
    const Line& line = *top.at(index);
    if (is_blank(line.text) || is_comment(line.text)) continue;
    if (const std::optional<char> separator =
            separator_of(line.text, has_bare_decimal_commas(top, index, layout))) {
      layout.separator = *separator == '\t' ? meaning_of_tabs(top, index) : *separator;
      return index;
    }
    titles.push_back(&line);
  }
  if (!titles.empty()) refuse_for_lack_of_numbers(*titles[0]);
  return std::nullopt;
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
  const TableLayout::Stated& stated = layout.stated;
  const std::optional<std::size_t> last_stated = std::max(stated.header_index, stated.units_index);
  const std::size_t begin = last_stated ? *last_stated + 1 : 0;
  const std::optional<std::size_t> index = first_values(top, begin, layout);
  if (!index) {
    if (top.at(0) == nullptr || top.at(0)->text != kEmptyTable)
      throw Malformed("expected a table of numbers, but found none");
    layout.width = layout.columns.size() + (stated.has_row_names == true ? 1 : 0);
    layout.is_width_settled = true;
    return {};
  }
  layout.width = cells_of(top.at(*index)->text, layout.separator).size();
  if (layout.numbers_in_a_row() == 0) refuse_for_lack_of_numbers(*top.at(*index));
  if (last_stated) {
    layout.is_width_settled = names_every_column(top.at(begin - 1)->text, layout);
    expect_no_row_names(top, begin, layout);
    return top.at(begin)->before;
  }
  layout.note_kinds(top.sample_from(*index));
  const std::size_t first_row = account_for_titles(top, *index, layout);
  if (stated.has_column_numbers == true) {
    layout.is_width_settled = names_every_column(top.at(*index)->text, layout);
    expect_no_row_names(top, *index + 1, layout);
    return top.at(*index)->after;
  }
  if (!stated.has_column_numbers) expect_no_column_numbers(top, *index, layout);
  expect_no_row_names(top, *index, layout);
  return top.at(first_row)->before;
}

}  // namespace tessel::files
