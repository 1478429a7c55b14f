#include "base/files/table_header.h"

#include <fmt/format.h>

#include <algorithm>

namespace tessel::files {
namespace {

using Column = TableLayout::Column;
using Line = TopLines::Line;
using Sample = std::vector<std::string_view>;

constexpr std::size_t kMostLinesAbove = 10000;  // The header is not sought further down.
constexpr std::size_t kNone = std::string_view::npos;

Cells cells_of(std::string_view line, char separator) {
  Cells cells;
  split_cells(line, separator, cells);
  return cells;
}

/// The table as it would be if one line, cut in one way, were its header.
struct Reading : TableLayout {
  Reading(const TableLayout& wanted, const Line& line, const Cells& cells, char between)
      : TableLayout(wanted), index(line.before.lines) {
    header = line.text;
    separator = between;
    names.resize(stated.has_row_names == true ? 1 : 0);
    for (Column& column : columns) {
      const std::vector<std::size_t> found = columns_called(cells, column.name);
      if (found.empty()) lacking.push_back(column.name);
      if (found.size() > 1) repeated = column.name;
      column.index = found.empty() ? 0 : names.size() + found[0];
    }
    names.insert(names.end(), cells.begin(), cells.end());
    width = names.size();
    while (width > 1 && names[width - 1].empty()) --width;
    is_width_settled = true;
  }

  [[nodiscard]] bool is_row(std::string_view line) const {
    const Cells cells = cells_of(line, separator);
    return role_of(line) == Role::row && fits(cells) && !reads_text(cells);
  }

  std::size_t index;  // Of the line.
  std::vector<std::string> lacking;
  std::string repeated;
  double agreement = 0;  // The share of the first lines below it that have its width.
};

/// In the order of kSeparators.
std::vector<Reading> readings_of(const Line& line, const TableLayout& wanted) {
  const std::string_view text = uncommented(line.text);
  std::vector<Reading> readings;
  for (const char separator : kSeparators) {
    if (separator != ' ' && text.find(separator) == kNone) continue;
    // A lone # may be the name of a column that counts the rows, or only mark the line.
    const bool follows_mark = is_comment(line.text) && text.starts_with(separator);
    if (follows_mark)
      readings.emplace_back(wanted, line, names_in(line.text, separator), separator);
    readings.emplace_back(wanted, line, names_in(text.substr(follows_mark ? 1 : 0), separator),
                          separator);
  }
  readings.emplace_back(wanted, line, Cells{text}, ' ');  // One name, which may have spaces.
  return readings;
}

/// A few bad rows do not unseat a header. They are refused later, by their lines.
bool suits_the_rows(const Reading& reading) { return reading.agreement > 0.5; }

/// The first that suits the rows. If none does, the one by which they are best refused.
const Reading& choose_separator(std::vector<Reading>& readings, const Sample& rows) {
  for (Reading& reading : readings) {
    const auto agreeing = std::ranges::count_if(
        rows, [&](std::string_view row) { return reading.fits(cells_of(row, reading.separator)); });
    reading.agreement = rows.empty() ? 1 : double(agreeing) / double(rows.size());
  }
  // Rows that begin with their names have a tab more. An empty cell must not make up for that.
  const auto by_tabs = std::ranges::find(readings, '\t', &Reading::separator);
  if (by_tabs != readings.end() && by_tabs->lacking.empty() &&
      std::ranges::all_of(rows, [&](std::string_view row) {
        return std::ranges::count(row, '\t') == std::ssize(by_tabs->names);
      }))
    return *by_tabs;
  const Reading& by_spaces = *std::ranges::find(readings, ' ', &Reading::separator);
  for (const Reading& reading : readings) {
    const bool only_lines_up =
        reading.separator == '\t' && by_spaces.lacking.empty() && suits_the_rows(by_spaces) &&
        (!reading.lacking.empty() || by_spaces.agreement > reading.agreement);
    if (suits_the_rows(reading) && !only_lines_up && (reading.width > 1 || reading.lacking.empty()))
      return reading;
  }
  return *std::ranges::max_element(readings, {}, [](const Reading& reading) {
    return std::pair(reading.lacking.empty(), reading.agreement);
  });
}

/// A column's number, or a unit.
bool belongs_in_a_legend(std::string_view cell) {
  const std::size_t begin = std::min(cell.find_first_not_of("([$"), cell.size());
  return is_unit(cell) || is_number(cell.substr(begin, cell.find_first_of(")]") - begin));
}

[[noreturn]] void refuse_two_headers(std::size_t upper, std::size_t lower) {
  throw Malformed(fmt::format(
      "line {} and line {} may each be the header, and they disagree. Remove one of them",
      upper + 1, lower + 1));
}

class Search {
 public:
  Search(TopLines& top, const TableLayout& wanted) : top_(top), wanted_(wanted) {}

  Reading run() {
    for (std::size_t index = 0; index < kMostLinesAbove && top_.at(index) != nullptr; ++index) {
      const Line& line = *top_.at(index);
      if (is_blank(line.text)) continue;
      if (best_ && suits_the_rows(*best_) && best_->is_row(line.text)) break;
      consider(line);
    }
    if (!best_)
      throw Malformed(
          !rejection_.empty()
              ? rejection_
              : fmt::format("expected a line that names the columns, but found no column `{}`. {}. "
                            "Add that name to the header, or rename the field",
                            lacking_.empty() ? wanted_.columns[0].name : lacking_[0], nearest_));
    return *best_;
  }

 private:
  void consider(const Line& line) {
    std::vector<Reading> readings = readings_of(line, wanted_);
    const Reading& fullest =
        *std::ranges::min_element(readings, {}, [](const Reading& r) { return r.lacking.size(); });
    if (!fullest.lacking.empty()) return note_lack(fullest);
    const Sample rows = top_.sample_from(fullest.index + 1);
    const Reading& reading = choose_separator(readings, rows);
    if (!reading.lacking.empty()) return note_lack(reading);
    if (!is_list_of_names(reading) || (rows.empty() && follows_numbers(reading))) {
      if (rejection_.empty())
        rejection_ = fmt::format(
            "expected a line that names the columns, but line {}, \"{:.80}\", seems to be a "
            "remark, "
            "a legend or a row. Put a line of only their names above the rows, without a #",
            line.number(), line.text);
      return;
    }
    if (!best_ || !suits_the_rows(*best_)) {
      if (!best_ || reading.agreement >= best_->agreement) best_ = reading;
    } else if (suits_the_rows(reading)) {
      best_ = settle(*best_, reading);
    }
  }

  /// Of two lines that may be the header.
  static const Reading& settle(const Reading& upper, const Reading& lower) {
    if (is_comment(upper.header) && !is_comment(lower.header)) return lower;
    if (!std::ranges::equal(upper.columns, lower.columns, {}, &Column::index, &Column::index) &&
        upper.width > 1 && lower.width > 1)
      refuse_two_headers(upper.index, lower.index);
    const bool is_remark =
        is_comment(lower.header) && (!is_comment(upper.header) || lower.width < upper.width);
    return is_remark ? upper : lower;
  }

  void note_lack(const Reading& reading) {
    if (!lacking_.empty() && lacking_.size() <= reading.lacking.size()) return;
    lacking_ = reading.lacking;
    nearest_ = fmt::format("Line {} is \"{:.200}\"", reading.index + 1, reading.header);
  }

  /// Rather than a sentence, or one line of a legend that has a line for each column.
  bool is_list_of_names(const Reading& reading) {
    const Cells names(reading.names.begin(), reading.names.end());
    if (reading.separator == ' ' &&
        (is_prose(names) || (is_comment(reading.header) && std::ranges::any_of(names, is_number))))
      return false;
    for (const std::size_t index : {reading.index - 1, reading.index + 1}) {
      const Line* other = index == kNone ? nullptr : top_.at(index);
      if (other == nullptr || is_comment(other->text) != is_comment(reading.header) ||
          (index > reading.index && reading.is_row(other->text)))
        continue;
      const Cells others = names_in(uncommented(other->text), reading.separator);
      if (std::ranges::all_of(others, belongs_in_a_legend)) continue;
      for (std::size_t i = 0; i < std::min(names.size(), others.size()); ++i)
        if (belongs_in_a_legend(names[i]) && belongs_in_a_legend(others[i]) &&
            is_unit(names[i]) == is_unit(others[i]) &&
            std::ranges::count(reading.columns, i, &Column::index) == 0)
          return false;
    }
    return true;
  }

  /// Then a last line is no header of a table without rows.
  bool follows_numbers(const Reading& reading) {
    if (std::ranges::any_of(reading.names, is_number)) return true;
    for (std::size_t index = 0; index < reading.index; ++index) {
      const std::string& line = top_.at(index)->text;
      for (const char separator : kSeparators)
        if (const Cells cells = cells_of(line, separator);
            !is_comment(line) && !is_prose(cells) && std::ranges::any_of(cells, is_number))
          return true;
    }
    return false;
  }

  TopLines& top_;
  const TableLayout& wanted_;
  std::optional<Reading> best_;
  // For the message, if no line will do.
  std::vector<std::string> lacking_;
  std::string nearest_ = "It is empty", rejection_;
};

/// A comment that happens to have the wanted words may be the title of one that names the columns.
/// And one word may be a line of a legend, if a comma could part the rows' cells.
void expect_no_rival_comment(TopLines& top, const Reading& reading, std::string_view first_row) {
  if (!is_comment(reading.header) || (reading.width == 1 && first_row.find(',') == kNone)) return;
  // Usually it is the other way round, and a remark follows the header. Only a capital tells.
  const auto has_capital = [](std::string_view text) {
    return !text.empty() && std::isupper(static_cast<unsigned char>(text[0])) != 0;
  };
  if (reading.width > 1 &&
      (reading.separator != ' ' || !has_capital(reading.names[0]) ||
       std::ranges::count_if(reading.names, has_capital) == std::ssize(reading.names)))
    return;
  const std::size_t first =
      reading.width == 1 && reading.index > 0 ? reading.index - 1 : reading.index;
  for (std::size_t index = first; top.at(index)->text != first_row; ++index) {
    const Line& line = *top.at(index);
    const Cells names = names_in(uncommented(line.text), reading.separator);
    if (line.text == reading.header || !is_comment(line.text) || !reading.fits(names) ||
        is_prose(names) || std::ranges::any_of(names, belongs_in_a_legend) ||
        std::ranges::none_of(line.text, [](unsigned char c) { return std::isalpha(c) != 0; }))
      continue;
    refuse_two_headers(std::min(index, reading.index), std::max(index, reading.index));
  }
}

/// A row that a sort has moved up, say, has numbers just where the first row has them.
void expect_no_row_above(TopLines& top, const Reading& reading, const Cells& first_row) {
  for (std::size_t index = 0; index < reading.index; ++index) {
    const Line& line = *top.at(index);
    const Cells cells = cells_of(line.text, reading.separator);
    if (!reading.is_row(line.text) || std::ranges::none_of(cells, is_number) || is_prose(cells))
      continue;
    // As in `Survey 2020`. A row has other numbers, or begins with a code such as ANMO.
    const bool has_words_of_title =
        reading.separator == ' ' && std::ranges::count_if(cells, is_number) == 1 &&
        cells[0].size() > 1 && std::islower(static_cast<unsigned char>(cells[0][1])) != 0;
    const auto are_alike = [&](std::string_view cell, std::string_view below) {
      const bool is_titles_year = cell.size() == 4 && below.size() != 4 && has_words_of_title &&
                                  (cell.starts_with("19") || cell.starts_with("20")) &&
                                  cell.find_first_not_of("0123456789") == kNone;
      if (is_titles_year) return false;
      return is_missing(below) || (is_text(cell) == is_text(below) && !cell.empty());
    };
    if (std::ranges::equal(std::span(cells).first(reading.width),
                           std::span(first_row).first(reading.width), are_alike))
      throw Malformed(
          fmt::format("line {}, \"{:.80}\", looks like a row, but the header is line {}. Move it "
                      "below that, or "
                      "put # before it",
                      line.number(), line.text, reading.index + 1));
  }
}

/// Above `12,5`, the header `Depth, km` may name one column or two.
void expect_no_unit_after_a_comma(const Reading& reading, std::string_view first_row) {
  if (reading.separator != ',' || first_row.find('.') != kNone || first_row.find(", ") != kNone)
    return;
  for (std::size_t i = 1; i < reading.width; ++i) {
    const std::string word = reading.names[i].substr(0, reading.names[i].find(' '));
    if (is_unit(word) && reading.header.find(", " + word) != kNone &&
        std::ranges::count(reading.columns, i, &Column::index) == 0 &&
        std::ranges::none_of(cells_of(first_row, ' '), [](std::string_view cell) {
          return std::ranges::count(cell, ',') > 1;
        }))
      throw Malformed(fmt::format(
          "in line {0}, `{1}` may be a column, or a unit above decimal commas. Write ({1}) for a "
          "unit, or remove the space before a column",
          reading.index + 1, word));
  }
}

/// Between spaces a date and its time are two cells, and so is a name of two words. One of each
/// gives header and rows the same width, with the names above the wrong cells.
void expect_a_name_for_each_time(const Reading& reading, const Cells& first_row) {
  const auto has_digits_and = [](std::string_view cell, std::string_view marks) {
    const std::size_t mark = cell.find_first_not_of("0123456789");
    return mark > 0 && mark != kNone && marks.find(cell[mark]) != kNone && !is_number(cell);
  };
  for (std::size_t i = 1; reading.separator == ' ' && i < reading.width; ++i) {
    if (!has_digits_and(first_row[i - 1], "-/.") || !has_digits_and(first_row[i], ":")) continue;
    const std::string name = plain_name(reading.names[i]);
    const auto is_in_name = [&](std::string_view part) { return name.find(part) != kNone; };
    if (std::ranges::any_of(Cells{"time", "hh", "hms", "utc", "gmt", "zeit", ":"}, is_in_name) ||
        is_among(name, "t t0 ot ut lt hour heure hora clock origin arrival onset pick") ||
        std::ranges::max(reading.columns, {}, &Column::index).index < i)
      continue;
    throw Malformed(fmt::format(
        "line {} has `{}` above the time {:.20}, so its names may be above the wrong cells. Give "
        "the date and the time a name each, such as `date time`, and put no space in any name",
        reading.index + 1, reading.names[i], first_row[i]));
  }
}

/// In the same way, the `km` of `depth km` can make up for a cell of two words.
void expect_no_bare_unit(const Reading& reading) {
  for (std::size_t i = 1; reading.separator == ' ' && i < reading.width; ++i) {
    const std::string& name = reading.names[i];
    if ((name == "km" || (is_unit(name) && name.find('/') != kNone)) &&
        std::ranges::count(reading.columns, i, &Column::index) == 0)
      throw Malformed(
          fmt::format("in line {0}, `{1}` may be a column or a unit. Write ({1}) for a unit, or "
                      "rename the column",
                      reading.index + 1, name));
  }
}

bool is_line_of_units(const Reading& reading, std::string_view line) {
  const Cells cells = cells_of(line, reading.separator);
  const auto is_unit_or_none = [](std::string_view cell) {
    return cell.empty() || cell == "-" || is_unit(cell);
  };
  // One letter may be a phase or a component, in a row that has no values.
  if (std::ranges::all_of(cells, is_unit_or_none) &&
      std::ranges::any_of(cells, [](std::string_view cell) { return cell.size() > 1; }))
    return true;
  return reading.fits(cells) && std::ranges::none_of(cells, is_number) &&
         std::ranges::any_of(reading.columns, [&](const Column& column) {
           return column.patterns.empty() && is_unit(cells[column.index]);
         });
}

}  // namespace

TableCursor::Place find_header(TopLines& top, TableLayout& layout) {
  Reading reading = Search(top, layout).run();
  if (!reading.repeated.empty())
    throw Malformed(fmt::format("line {} has several columns called `{}`. Rename all but one",
                                reading.index + 1, reading.repeated));
  std::size_t last = reading.index;
  if (const Line* next = top.at(last + 1); next != nullptr && is_line_of_units(reading, next->text))
    reading.units = top.at(++last)->text;
  if (const Sample rows = top.sample_from(last + 1); !rows.empty()) {
    expect_no_rival_comment(top, reading, rows[0]);
    expect_no_unit_after_a_comma(reading, rows[0]);
    if (const Cells first_row = cells_of(rows[0], reading.separator); reading.fits(first_row)) {
      expect_no_row_above(top, reading, first_row);
      expect_a_name_for_each_time(reading, first_row);
      expect_no_bare_unit(reading);
    }
  }
  layout = static_cast<const TableLayout&>(reading);
  return top.at(last)->after;
}

}  // namespace tessel::files
