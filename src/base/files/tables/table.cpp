#include "base/files/tables/table.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <charconv>
#include <cmath>
#include <map>
#include <ranges>
#include <sstream>

#include "base/files/strided.h"
#include "base/files/tables/layout.h"
#include "base/scanner.h"
#include "base/types/catalogue_types.h"

namespace tessel::files {
namespace {

using Column = TableLayout::Column;
using Kind = Number::Kind;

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

/// From 0. Nothing if `word` is another option.
std::optional<std::size_t> line_index_in(const std::string& word, std::string_view option) {
  Scanner rest{word};
  if (!rest.take(option)) return std::nullopt;
  std::int64_t line = 0;
  if (!rest.take_number(line) || !rest.at_end() || line < 1)
    throw Malformed(fmt::format("expected a line's number, as in {}3, but found {}", option, word));
  return line - 1;
}

/// The last few, since those are the likeliest to be rows.
std::string quoted(const std::map<std::int64_t, std::string>& lines) {
  constexpr std::size_t kMostShown = 5;
  const std::size_t hidden = lines.size() - std::min(lines.size(), kMostShown);
  std::vector<std::string> parts;
  if (hidden > 0) parts.push_back(fmt::format("{} from line {} on", hidden, lines.begin()->first));
  for (const auto& [number, text] : lines | std::views::drop(hidden))
    parts.push_back(fmt::format("line {}, \"{:.80}\"", number, text));
  return fmt::format("{}", fmt::join(parts, "; "));
}

class Table : public BufferedSource {
 public:
  /// A list of names or of times is the column called `own_name`, unless the choices name another.
  Table(std::unique_ptr<ByteSource> contents, const std::string& choices, const Type& wanted,
        const std::string& own_name = "")
      : contents_(std::move(contents)) {
    std::string chosen = obey(choices);
    if (chosen.empty() && is_catalogue_type(wanted)) chosen = own_name;
    const bool is_record = !wanted.field_names.empty() && !is_catalogue_type(wanted);
    if (is_record && !chosen.empty())
      throw Malformed(
          "a record takes its columns by its fields' names, so name none after the colon");
    std::vector<Column> columns;
    for (const TableField& field : table_fields(wanted))
      columns.push_back(
          {is_record ? field.name : chosen, field.number, columns.size(), {}, field.kind});
    if (columns.empty()) throw Malformed("its declared elements hold no numbers");
    if (is_record || (is_catalogue_type(wanted) && !chosen.empty())) {
      survey(columns, ColumnChoice::by_name);
      element = parsed(element_of(wanted));
    } else if (!std::ranges::all_of(columns, &Column::takes_numbers)) {
      throw Malformed("names and times are found by their columns' names, so declare a record");
    } else if (!chosen.empty()) {
      survey({columns[0]}, ColumnChoice::by_name);
      element = parsed(Element::of(columns[0].wanted));
    } else if (!patterns_.empty()) {
      throw Malformed("to choose rows, declare a record, or also name one column after the colon");
    } else if (is_uniform(wanted)) {
      take_as_matrix(columns);
    } else {
      take_by_place(columns, wanted);
    }
  }

  const TableLayout& layout() const { return layout_; }

 private:
  void survey(std::vector<Column> columns, ColumnChoice choice) {
    for (const auto& [name, patterns] : patterns_)
      columns.push_back({.name = name, .patterns = patterns});
    layout_ = survey_table(*contents_, std::move(columns), choice, stated_);
    shape = {layout_.rows};
    rows_left_out = layout_.rows_left_out;
    skipped_lines = quoted(layout_.skipped);
  }

  void take_as_matrix(const std::vector<Column>& columns) {
    is_matrix_ = true;
    survey(columns, ColumnChoice::all);
    shape.push_back(layout_.numbers_in_a_row());
    element = parsed(Element::of(layout_.columns[0].wanted));
  }

  /// Each row is one element, with its numbers in order.
  void take_by_place(const std::vector<Column>& columns, Type item) {
    survey(columns, ColumnChoice::by_place);
    if (layout_.numbers_in_a_row() != layout_.columns.size()) layout_.refuse_width();
    for (; item.kind == Type::Kind::small; item = Type(item.fields[0]))
      shape.push_back(item.length);
    element = parsed(element_of(item));
  }

  /// Gives the column that is named, if any.
  std::string obey(const std::string& choices) {
    std::string column;
    std::istringstream list(choices);
    for (std::string word; std::getline(list, word, ',');) {
      if (word == "decimal=point" || word == "decimal=comma") {
        stated_.decimal_mark = word == "decimal=point" ? '.' : ',';
      } else if (word == "empty_rows=nan" || word == "empty_rows=skip") {
        stated_.keeps_empty_rows = word == "empty_rows=nan";
      } else if (word == "comments=none" || word == "comments=skip") {
        stated_.has_comments = word == "comments=skip";
      } else if (word == "header=none" || word == "header=numbers") {
        stated_.has_column_numbers = word == "header=numbers";
      } else if (const auto header = line_index_in(word, "header=line")) {
        stated_.header_index = header;
      } else if (const auto units = line_index_in(word, "units=line")) {
        stated_.units_index = units;
      } else if (word == "row_names=none" || word == "row_names=skip") {
        stated_.has_row_names = word == "row_names=skip";
      } else if (word == "dates=dmy" || word == "dates=mdy") {
        date_order_ = word == "dates=dmy" ? DateOrder::day_first : DateOrder::month_first;
      } else if (word == "totals=none") {
        stated_.may_have_totals = false;
      } else if (const std::size_t equals = word.find('='); equals != word.npos) {
        patterns_[word.substr(0, equals)].push_back(word.substr(equals + 1));
      } else if (column.empty()) {
        column = word;
      } else {
        throw Malformed("expected one column after the colon. Declare a record to read several");
      }
    }
    return column;
  }

  std::span<const std::byte> elements_of(const Box& box) override {
    constexpr std::int64_t kRowsPerPlace = TableLayout::kRowsPerPlace;
    const std::int64_t first = box.begin[0];
    std::span<const Column> columns = layout_.columns;
    if (is_matrix_) columns = columns.subspan(box.begin[1], box.count[1]);
    if (!cursor_ || first < next_row_ || first - next_row_ > kRowsPerPlace) {
      cursor_.emplace(*contents_, layout_.places[first / kRowsPerPlace]);
      next_row_ = first / kRowsPerPlace * kRowsPerPlace;
    }
    values_.clear();
    for (; next_row_ < first + box.count[0]; ++next_row_) {
      const auto row = layout_.next_row(*cursor_, cells_);
      if (!row) throw Malformed("it has become shorter while it was read");
      if (next_row_ < first) continue;
      layout_.split(*row, cursor_->place().lines, cells_);
      for (const Column& column : columns) {
        if (column.takes_numbers()) values_.push_back(value_in(column));
        if (column.kind == CellKind::time) values_.push_back(time_in(column));
        if (column.kind == CellKind::name) add_name(column, *row);
      }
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
    if (stated_.decimal_mark) {
      if (cell.find(stated_.decimal_mark == '.' ? ',' : '.') != cell.npos)
        refuse(column, "the decimal mark that the path names", "Remove what separates thousands");
      return;
    }
    if (!may_be_thousands(cell)) return;
    const bool may_use_commas = layout_.separator == ';' || layout_.may_group_by_points;
    const bool is_comma = cell[cell.size() - 4] == ',';
    if (is_comma ? layout_.has_commas && !layout_.has_points
                 : !layout_.has_commas && (layout_.has_points || !may_use_commas))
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
      if (const std::optional<bool> truth = truth_in(cell)) return *truth;
      if (cell == "T" || cell == "F") return cell == "T";  // As Fortran prints them.
      if (const auto real = real_in(cell); real == 0 || real == 1) return real == 1;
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
    if (is_rounded_integer(word, *value))
      refuse(column, "a number that a float holds exactly",
             "Declare it int, and fill any empty cells; or write it with an exponent");
    if (wanted.bytes == (wanted.kind == Kind::complex ? 8 : 4)) {
      value = as_single(word, *value);
      if (std::isfinite(*value) && float(*value) != *value)
        refuse(column, "no more digits than float32 holds", "Declare it f64");
    }
    return std::bit_cast<std::int64_t>(*value);
  }

  void add_name(const Column& column, std::string_view row) {
    const std::string_view cell = cells_[column.index];
    const std::string_view before = row.substr(0, cell.empty() ? 0 : cell.data() - row.data());
    const bool is_quoted = before.substr(0, before.find_last_not_of(" \t") + 1).ends_with('"');
    buffer_.clear();
    for (std::size_t i = 0; i < cell.size(); ++i) {
      buffer_ += cell[i];
      if (is_quoted && cell[i] == '"') ++i;  // Two stand for one.
    }
    const std::optional<Bytes> name = to_short_string(buffer_, cursor_->place().lines);
    if (!name)
      refuse(column, fmt::format("a name of at most {} bytes", kShortStringBytes),
             "Shorten it, or leave that field out");
    const std::size_t end = values_.size();
    values_.resize(end + name->size() / sizeof values_[0]);
    std::memcpy(&values_[end], name->data(), name->size());
  }

  [[nodiscard]] std::int64_t time_in(const Column& column) const {
    const std::string_view cell = cells_[column.index];
    if (is_missing(cell)) return kNoTime;
    if (const auto time = parse_utc(cell, date_order_)) return *time;
    if (date_order_ == DateOrder::year_first &&
        (parse_utc(cell, DateOrder::day_first) || parse_utc(cell, DateOrder::month_first)))
      refuse(column, "a date with one meaning",
             "Add :dates=dmy to the path if days come first, or :dates=mdy if months do");
    refuse(column, "a time such as 2026-03-14T09:26:53.5",
           "Correct it, give its year four digits, or leave the cell empty");
  }

  std::int64_t integer_in(const Column& column, std::string_view word) const {
    std::int64_t value = 0;
    const auto [end, error] = std::from_chars(word.begin(), word.end(), value);
    if (error != std::errc() || end != word.end()) {
      const double real = real_in(word).value_or(NAN);
      if (!(std::abs(real) < 0x1p53) || real != std::trunc(real))
        refuse(column, "a whole number",
               is_missing(word) || real_in(word)
                   ? "Correct it, or declare it f64, for which an empty cell is NaN"
                   : "Write only the number, or declare it `string` or `utc`");
      value = std::int64_t(real);
    }
    if (column.wanted.bytes == 4 && value != std::int32_t(value))
      refuse(column, "a whole number of 32 bits", "Declare it int");
    return value;
  }

  std::unique_ptr<ByteSource> contents_;
  TableLayout layout_;
  std::map<std::string, std::vector<std::string>> patterns_;  // That choose rows, by column.
  TableLayout::Stated stated_;
  bool is_matrix_ = false;
  DateOrder date_order_ = DateOrder::year_first;

  std::optional<TableCursor> cursor_;
  std::int64_t next_row_ = 0;
  Cells cells_;
  std::string buffer_;
  std::vector<std::int64_t> values_;
};

}  // namespace

TableLayout layout_of_table(std::unique_ptr<ByteSource> contents, const std::string& choices,
                            const Type& wanted) {
  return Table(std::move(contents), choices, wanted).layout();
}

std::unique_ptr<DenseSource> open_table(std::unique_ptr<ByteSource> contents,
                                        const std::string& choices, const Declared& array) {
  auto table = std::make_unique<Table>(std::move(contents), choices, array.element, array.name);
  // Without numbers, a table shows neither its rows nor its columns.
  if (table->shape == Shape{0, 1} && array.element.is_scalar() && volume(array.shape) == 0)
    table->shape = array.shape;
  return table;
}

}  // namespace tessel::files
