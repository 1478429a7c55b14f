#include "base/files/table.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <charconv>
#include <cmath>
#include <functional>
#include <sstream>

#include "base/files/lines.h"
#include "base/files/strided.h"
#include "base/files/table_cells.h"
#include "base/text.h"

namespace tessel::files {
namespace {

using Kind = Number::Kind;

constexpr std::int64_t kRowsPerPlace = 256;
constexpr std::int64_t kMostLinesAbove = 10000;  // The header is not sought further down.

struct Place {
  std::int64_t offset = 0, lines = 0;  // How many bytes and lines come before it.
};

/// Goes through a table from some place on.
class Cursor {
 public:
  /// Hears of each blank line and comment that is passed over.
  using Skipped = std::function<void(std::string_view line, std::int64_t number)>;

  Cursor(ByteSource& contents, Place place, Skipped skipped = {})
      : reader_(contents, place.offset), lines_(place.lines), skipped_(std::move(skipped)) {}

  Place place() const { return {reader_.offset(), lines_}; }
  Place before_last_line() const { return {reader_.offset() - last_bytes_, lines_ - 1}; }

  /// The next that is not blank, without its ending. Valid until the next call.
  std::optional<std::string_view> next_line() {
    for (std::string_view line; !(line = reader_.next()).empty();) {
      ++lines_;
      last_bytes_ = std::ssize(line);
      line = without_byte_order_mark(line);
      if (!is_blank(line)) return line.substr(0, line.find_last_not_of("\r\n") + 1);
      if (skipped_) skipped_(line, lines_);
    }
    return std::nullopt;
  }

  /// Skips comments, and the `header` where files were joined. Quotes may hold line ends.
  std::optional<std::string_view> next_row(char separator, std::string_view header) {
    std::optional<std::string_view> line = next_line();
    for (; line && (is_comment(*line) || *line == header); line = next_line())
      if (skipped_ && *line != header) skipped_(*line, lines_);
    if (!line || line->find('"') == line->npos || split_cells(*line, separator, cells_))
      return line;
    constexpr std::size_t kLongestRow = 64 << 10;
    const std::int64_t first = lines_;
    joined_ = *line;
    while (joined_.size() < kLongestRow && (line = next_line())) {
      joined_.append("\n").append(*line);
      if (!split_cells(joined_, separator, cells_)) continue;
      // Two stray quotes would otherwise swallow the rows between them.
      if (std::ranges::count(joined_, '"') % 2 != 0 || !closes_a_cell(*line, separator)) break;
      return joined_;
    }
    throw Malformed(
        fmt::format("line {} opens a quote that is not closed. Close or remove it", first));
  }

 private:
  static bool closes_a_cell(std::string_view line, char separator) {
    const std::size_t after = line.rfind('"') + 1;
    return after == line.size() || line[after] == separator;
  }

  LineReader reader_;
  std::int64_t lines_, last_bytes_ = 0;
  Skipped skipped_;
  std::string joined_;
  Cells cells_;
};

struct Column {
  std::string name;  // Empty if it is taken by its place.
  Number wanted;
  std::size_t index = 0;
};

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

/// Whether an element is one number, or a row of numbers of one type.
bool is_uniform(const Type& type) {
  return std::ranges::all_of(type.fields, [&](const Type& field) {
    return field.fields.empty() && field == type.fields[0];
  });
}

/// How `value_in` gives its numbers.
Element parsed(const Element& wanted) {
  Element element;
  for (const Element::Field& field : wanted.fields) {
    const bool is_integer =
        field.number.kind == Kind::integer || field.number.kind == Kind::boolean;
    element.add(field.name, Element::of({is_integer ? Kind::integer : Kind::real, 8}),
                element.bytes);
    element.bytes += 8;
  }
  return element;
}

/// `,0,1,2` is what pandas writes above an index and columns that have no names.
bool counts_columns(const Cells& cells) {
  for (std::size_t i = 1; i < cells.size(); ++i)
    if (cells[i] != std::to_string(i - 1)) return false;
  return cells.size() > 1 && cells[0].empty();
}

class Table : public BufferedSource {
 public:
  Table(std::unique_ptr<ByteSource> contents, const std::string& choices, const Type& wanted)
      : contents_(std::move(contents)) {
    expect_narrow_text();
    const std::string chosen = obey(choices);
    const bool is_record = !wanted.field_names.empty();
    if (is_record && !chosen.empty())
      throw Malformed(
          "a record takes its columns by its fields' names, so name none after the colon");
    for (const Element::Field& field : element_of(wanted).fields)
      columns_.push_back({is_record ? field.name : chosen, field.number, columns_.size()});
    if (columns_.empty()) throw Malformed("its declared elements hold no numbers");
    if (is_record) {
      shape = {count_rows(find_header())};
      element = parsed(element_of(wanted));
    } else if (!chosen.empty()) {
      columns_.resize(1);
      shape = {count_rows(find_header())};
      element = parsed(Element::of(columns_[0].wanted));
    } else if (is_uniform(wanted)) {
      take_as_matrix();
    } else {
      take_by_place(wanted);
    }
  }

 private:
  void take_as_matrix() {
    is_matrix_ = true;
    const Place start = find_numbers();
    while (columns_.size() < width_) columns_.push_back({"", columns_[0].wanted, columns_.size()});
    shape = {count_rows(start)};
    shape.push_back(width_);
    element = parsed(Element::of(columns_[0].wanted));
  }

  /// Each row is one element, with its numbers in order.
  void take_by_place(Type item) {
    shape = {count_rows(find_numbers())};
    if (width_ != columns_.size())
      throw Malformed(
          fmt::format("expected {} numbers in a row, but found {}", columns_.size(), width_));
    for (; item.kind == Type::Kind::small; item = Type(item.fields[0]))
      shape.push_back(item.length);
    element = parsed(element_of(item));
  }

  void expect_narrow_text() {
    std::string head(std::min<std::int64_t>(contents_->size(), 64), '\0');
    contents_->read_at(0, std::as_writable_bytes(std::span(head)));
    if (head.find('\0') != head.npos)
      throw Malformed(
          "expected a table of text, but found UTF-16 or binary data. Save it as UTF-8");
  }

  /// Gives the column that is named, if any.
  std::string obey(const std::string& choices) {
    std::string column;
    std::istringstream list(choices);
    for (std::string word; std::getline(list, word, ',');) {
      if (word == "decimal=point" || word == "decimal=comma") {
        stated_decimal_ = word == "decimal=point" ? '.' : ',';
      } else if (column.empty()) {
        column = word;
      } else {
        throw Malformed("expected one column after the colon. Declare a record to read several");
      }
    }
    return column;
  }

  /// The header is the last line above the rows that names every column, also in a comment.
  Place find_header() {
    Place start;
    std::string nearest, lacking = columns_[0].name;
    std::size_t most_found = 0;
    Cursor cursor(*contents_, {});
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
        const std::size_t found = std::ranges::count_if(columns_, is_there);
        // A comment below a header does not take its place.
        is_header = found == columns_.size() &&
                    (header_.empty() || is_comment(header_) || !is_comment(*line));
        if (is_header) {
          take_header(*line, separator);
          start = cursor.place();
          break;
        }
        if (found < columns_.size() && (found > most_found || nearest.empty())) {
          most_found = found;
          nearest = fmt::format("Line {} is \"{:.200}\"", cursor.place().lines, *line);
          lacking = std::ranges::find_if_not(columns_, is_there)->name;
        }
      }
      if (is_header || header_.empty() || is_comment(*line)) continue;
      split_cells(*line, separator_, cells_);
      if (cells_.size() >= width_ && std::ranges::any_of(cells_, is_number)) break;
    }
    if (header_.empty())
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
    header_ = line;
    names_.assign(cells_.begin(), cells_.end());
    separator_ = separator;
    repeated_.clear();
    for (Column& column : columns_) {
      const std::vector<std::size_t> found = columns_called(cells_, column.name);
      if (found.size() > 1) repeated_ = column.name;
      column.index = found[0];
    }
    take_width();
  }

  void take_width() {
    width_ = cells_.size();
    while (width_ > 1 && cells_[width_ - 1].empty()) --width_;
  }

  /// A table of plain numbers starts at the first line that has one.
  Place find_numbers() {
    const auto is_value = [](std::string_view cell) { return is_missing(cell) || is_number(cell); };
    Cursor cursor(*contents_, {});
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
        separator_ = separator;
        width_ = cells_.size();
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
    Cursor cursor(*contents_, start, std::bind_front(&Table::expect_harmless, this));
    std::string label;
    std::int64_t last_line = 0;
    bool all_end_in_separator = header_.empty();  // A header settles the width by itself.
    for (std::int64_t rows = 0;; ++rows) {
      if (rows % kRowsPerPlace == 0) places_.push_back(cursor.place());
      const auto row = cursor.next_row(separator_, header_);
      if (!row) {
        expect_no_total(label, last_line);
        if (all_end_in_separator) --width_;
        return rows;
      }
      label = row->substr(0, row->find_first_of(",;\t|0123456789"));
      last_line = cursor.place().lines;
      all_end_in_separator =
          all_end_in_separator && (*row)[row->find_last_not_of(' ')] == separator_;
      if (separator_ != ',' || row->find('"') != row->npos) note_decimals(*row);
    }
  }

  /// Of a line that is skipped.
  void expect_harmless(std::string_view line, std::int64_t number) {
    if (header_.empty() && is_blank(line) && separator_ != ' ' &&
        columns_[0].wanted.kind == Kind::real &&
        std::ranges::count(line, separator_) + 1 == std::int64_t(width_))
      throw Malformed(fmt::format(
          "line {} has only empty cells, so it may be a row of NaNs or a gap. Write nan in them, "
          "or remove the line",
          number));
    // Files that were joined may each have their header in a comment.
    if (header_.empty() || !split_cells(uncommented(line), separator_, cells_)) return;
    const auto is_name = [&](std::string_view cell) {
      return !cell.empty() && std::ranges::count(names_, cell) > 0;
    };
    if (cells_.size() != names_.size() || std::ranges::count_if(cells_, is_name) < 2) return;
    for (const Column& column : columns_)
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
    if (!is_news(',', has_commas_) && !(separator_ == ';' && is_news('.', has_points_))) return;
    split_cells(row, separator_, cells_);
    for (const Column& column : columns_) {
      if (column.index >= cells_.size()) continue;
      const std::string_view cell = cells_[column.index];
      if (may_be_thousands(cell) || !is_number(cell)) continue;
      has_commas_ |= cell.find(',') != cell.npos;
      has_points_ |= cell.find('.') != cell.npos;
    }
  }

  std::span<const std::byte> elements_of(const Box& box) override {
    const std::int64_t first = box.begin[0];
    std::span<const Column> columns = columns_;
    if (is_matrix_) columns = columns.subspan(box.begin[1], box.count[1]);
    if (!cursor_ || first < next_row_ || first - next_row_ > kRowsPerPlace) {
      cursor_.emplace(*contents_, places_[first / kRowsPerPlace]);
      next_row_ = first / kRowsPerPlace * kRowsPerPlace;
    }
    values_.clear();
    for (; next_row_ < first + box.count[0]; ++next_row_) {
      const auto row = cursor_->next_row(separator_, header_);
      if (!row) throw Malformed("it has become shorter while it was read");
      if (next_row_ < first) continue;
      split_cells(*row, separator_, cells_);
      while (cells_.size() > width_ && cells_.back().empty()) cells_.pop_back();
      if (cells_.size() != width_)
        throw Malformed(
            fmt::format("expected {} cells, but line {} has {}: \"{:.80}\". Correct it, or put # "
                        "before it if it is no row",
                        width_, cursor_->place().lines, cells_.size(), *row));
      for (const Column& column : columns) values_.push_back(value_in(column));
    }
    return std::as_bytes(std::span(values_));
  }

  [[noreturn]] void refuse(const Column& column, std::string_view expected,
                           std::string_view fix) const {
    throw Malformed(fmt::format(
        "expected {} in column {}, but line {} has \"{:.40}\". {}", expected,
        column.name.empty() ? std::to_string(column.index + 1) : "`" + column.name + "`",
        cursor_->place().lines, cells_[column.index], fix));
  }

  void expect_clear_decimals(const Column& column, std::string_view cell) const {
    if (stated_decimal_) {
      if (cell.find(stated_decimal_ == '.' ? ',' : '.') != cell.npos)
        refuse(column, "the decimal mark that the path names", "Remove what separates thousands");
      return;
    }
    if (!may_be_thousands(cell)) return;
    const bool is_comma = cell[cell.size() - 4] == ',';
    if (is_comma ? has_commas_ && !has_points_ : !has_commas_ && (has_points_ || separator_ != ';'))
      return;
    refuse(
        column, "a number with one meaning",
        is_comma
            ? "If the comma separates thousands, remove it. If not, add :decimal=comma to the path"
            : "If the point separates thousands, remove it. If not, add :decimal=point to the "
              "path");
  }

  /// An integer, or the bits of a float64.
  std::int64_t value_in(const Column& column) {
    const std::string_view cell = cells_[column.index];
    const Number wanted = column.wanted;
    if (wanted.kind == Kind::boolean) {
      for (const std::string_view word : {"true", "True", "TRUE", "1"})
        if (cell == word) return 1;
      for (const std::string_view word : {"false", "False", "FALSE", "0"})
        if (cell == word) return 0;
      refuse(column, "true or false", "Correct it");
    }
    expect_clear_decimals(column, cell);
    const std::string_view word = respelled(cell, buffer_);
    if (wanted.kind == Kind::integer) return integer_in(column, word);
    std::optional<double> value = real_in(word);
    if (!value && is_missing(cell)) value = NAN;
    if (!value)
      refuse(column, "a number",
             "Write only the number, or leave the cell empty for NaN. If the line is no row, put # "
             "before it");
    if (wanted.bytes == (wanted.kind == Kind::complex ? 8 : 4)) {
      value = as_single(word, *value);
      if (std::isfinite(*value) && float(*value) != *value)
        refuse(column, "no more digits than float32 holds", "Declare it f64");
    }
    return std::bit_cast<std::int64_t>(*value);
  }

  std::int64_t integer_in(const Column& column, std::string_view word) const {
    std::int64_t value = 0;
    const auto [end, error] = std::from_chars(word.begin(), word.end(), value);
    if (error != std::errc() || end != word.end()) {
      const double real = real_in(word).value_or(NAN);
      if (!(std::abs(real) < 0x1p53) || real != std::trunc(real))
        refuse(column, "a whole number",
               "Correct it, or declare it f64, for which an empty cell is NaN");
      value = std::int64_t(real);
    }
    if (column.wanted.bytes == 4 && value != std::int32_t(value))
      refuse(column, "a whole number of 32 bits", "Declare it int");
    return value;
  }

  std::unique_ptr<ByteSource> contents_;
  std::vector<Column> columns_;
  std::string header_, repeated_;
  std::vector<std::string> names_;  // The header's cells.
  char separator_ = ' ', stated_decimal_ = 0;
  bool has_commas_ = false, has_points_ = false;
  bool is_matrix_ = false;
  std::size_t width_ = 0;
  std::vector<Place> places_;  // Of every kRowsPerPlace-th row.

  std::optional<Cursor> cursor_;
  std::int64_t next_row_ = 0;
  Cells cells_;
  std::string buffer_;
  std::vector<std::int64_t> values_;
};

}  // namespace

std::unique_ptr<DenseSource> open_table(std::unique_ptr<ByteSource> contents,
                                        const std::string& choices, const Type& wanted) {
  return std::make_unique<Table>(std::move(contents), choices, wanted);
}

}  // namespace tessel::files
