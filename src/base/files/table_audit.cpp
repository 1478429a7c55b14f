#include "base/files/table_audit.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <set>

namespace tessel::files {
namespace {

using Column = TableLayout::Column;
using LineNumber = std::int64_t;  // From 1. In what follows, 0 is for none.

constexpr std::size_t kNone = std::string_view::npos;

void keep_first(LineNumber& kept, LineNumber line) { kept = kept == 0 ? line : kept; }

enum Initial { kDigit, kLetter, kOther, kInitials };

Initial initial_of(std::string_view cell) {
  const unsigned char first = cell.empty() ? 0 : cell[0];
  if ((first >= '0' && first <= '9') || first == '-' || first == '+' || first == '.') return kDigit;
  return ((first | 32) >= 'a' && (first | 32) <= 'z') || first >= 0x80 ? kLetter : kOther;
}

/// `,,` may set off groups of rows, or be a sample that is missing in every column.
class EmptyRows {
 public:
  void see_blank(const TableLayout& layout, std::string_view text, LineNumber line) {
    if (layout.is_empty_row(text)) keep_first(first_, line);
  }

  /// In a list of things that have names or numbers, a row without one is none of them.
  void finish(const TableLayout& layout, const Cells& first_row) const {
    const auto reads = [&](Number::Kind kind) {
      return std::ranges::any_of(layout.columns,
                                 [&](const Column& column) { return column.wanted.kind == kind; });
    };
    const bool is_list = std::ranges::any_of(first_row, is_text) || layout.chooses_rows() ||
                         (reads(Number::Kind::integer) && reads(Number::Kind::real));
    if (first_ != 0 && !is_list && !layout.stated.keeps_empty_rows)
      throw Malformed(
          fmt::format("line {} has only empty cells, so it may be a row of NaNs or no row. Add "
                      ":empty_rows=nan or :empty_rows=skip to the path",
                      first_));
  }

 private:
  LineNumber first_ = 0;
};

/// `#7,0.5` is a row that was struck out if the others begin like `6`. If none does, or most are
/// marked, the mark may be a part of its name.
class MarkedRows {
 public:
  void see_comment(const TableLayout& layout, std::string_view text, LineNumber line) {
    text.remove_prefix(text.find_first_not_of(" \t"));
    const std::string_view rest = text.substr(std::min(text.find_first_not_of("#%"), text.size()));
    if (!split_cells(rest, layout.separator, cells_) || !layout.fits(cells_) ||
        layout.reads_text(cells_) || std::ranges::none_of(cells_, is_number))
      return;
    if (layout.header.empty() && !cells_[0].empty()) return;  // Plain numbers have no names.
    keep_first(any_, line);
    surplus_ += rest.starts_with(' ') ? 0 : 1;
    if (!rest.starts_with(' ')) keep_first(first_with_[initial_of(cells_[0])], line);
  }

  void see_row(const Cells& cells) {
    has_row_with_[initial_of(cells[0])] = true;
    has_rows_ = true;
    --surplus_;
  }

  void finish(const TableLayout& layout) const {
    LineNumber line = has_rows_ && surplus_ <= 0 ? 0 : any_;
    for (int initial = 0; initial < kInitials; ++initial)
      if (!has_row_with_[initial]) keep_first(line, first_with_[initial]);
    if (line != 0 && !layout.stated.has_comments)
      throw Malformed(
          fmt::format("line {} may be a comment, or a row whose first cell starts with # or %. Add "
                      ":comments=skip or :comments=none to the path",
                      line));
  }

 private:
  Cells cells_;
  LineNumber any_ = 0;
  std::array<LineNumber, kInitials> first_with_{};
  std::array<bool, kInitials> has_row_with_{};
  bool has_rows_ = false;
  std::int64_t surplus_ = 0;  // Of the marked rows over the others.
};

/// Files that were joined each have a header, perhaps in a comment.
class OtherHeaders {
 public:
  explicit OtherHeaders(const TableLayout& layout) {
    for (const std::string& name : layout.names)
      if (is_text(name)) names_.insert(plain_name(name));
  }

  void see_comment(const TableLayout& layout, std::string_view text, LineNumber line) const {
    const Cells cells = names_in(uncommented(text), layout.separator);
    const std::size_t known = count_names(cells);
    if (!layout.fits(cells) || (layout.separator == ' ' && is_prose(cells)) ||
        (known < 2 && (!is_comment(layout.header) || 2 * known < layout.width ||
                       std::ranges::any_of(cells, is_number))))
      return;
    for (const Column& column : layout.columns) {
      const std::vector<std::size_t> found = columns_called(cells, column.name);
      if (std::ranges::count(found, column.index) == 0 && (known > 1 || !found.empty()))
        refuse(line);
    }
  }

  void see_row(const TableLayout& layout, const Cells& cells, LineNumber line) const {
    const auto starts_as_number = [&](const Column& column) {
      return !column.patterns.empty() || initial_of(cells[column.index]) == kDigit;
    };
    if (names_.empty() || std::ranges::all_of(layout.columns, starts_as_number) ||
        !layout.reads_text(cells))
      return;
    if (count_names(cells) > (std::ranges::any_of(cells, is_number) ? 1U : 0U)) refuse(line);
  }

 private:
  [[nodiscard]] std::size_t count_names(const Cells& cells) const {
    return std::ranges::count_if(
        cells, [&](std::string_view cell) { return names_.contains(plain_name(cell)); });
  }

  [[noreturn]] static void refuse(LineNumber line) {
    throw Malformed(fmt::format(
        "line {} seems to be a header that differs from the first. Give all the rows the same "
        "columns in one order, and remove that line",
        line));
  }

  std::set<std::string> names_;
};

/// A spreadsheet's totals and means. Such a word may also be one of a column's ordinary values.
class Totals {
 public:
  void see_row(const Cells& cells, const Cells& first_row, LineNumber line) {
    at_end_ = {};
    bool is_leading = true;
    for (std::size_t i = 0; i < cells.size(); is_leading = is_leading && cells[i].empty(), ++i) {
      if (cells[i].size() < 3 || initial_of(cells[i]) == kDigit) continue;
      const bool is_remark =
          !is_leading && std::ranges::count(cells[i], ' ') > 1 &&
          !is_among(first_word(cells[i].substr(cells[i].find(' ') + 1)), "for of in");
      const bool is_total = !is_remark && says_total(cells[i]);
      // In capitals, MIN or STD is as likely a station.
      const bool lists_statistics = i < first_row.size() && says_statistic(first_row[i]) &&
                                    std::islower(static_cast<unsigned char>(first_row[i][1])) != 0;
      const bool is_statistic = is_leading && says_statistic(cells[i]) && !lists_statistics;
      if (!is_total && !is_statistic) continue;
      const Label label{line, std::string(cells[i])};
      const bool is_out_of_place = (i < first_row.size() && is_number(first_row[i])) ||
                                   (is_leading && i > 0 && !first_row[0].empty());
      if (is_out_of_place) refuse(label);
      count_ += is_total ? 1 : 0;
      if (is_leading || count_ == 1) at_end_ = label;
      if (is_leading && is_total) leading_ = label;
    }
  }

  void finish() const {
    if (at_end_.line != 0) refuse(at_end_);
    if (leading_.line != 0 && count_ == 1) refuse(leading_);
  }

 private:
  struct Label {
    LineNumber line = 0;
    std::string text;
  };

  static bool is_letter(char c) { return initial_of({&c, 1}) == kLetter; }

  static std::string_view first_word(std::string_view cell) {
    const auto* begin = std::ranges::find_if(cell, is_letter);
    return {begin, std::find_if_not(begin, cell.end(), is_letter)};
  }

  static std::string_view last_word(std::string_view cell) {
    const auto end = std::find_if(cell.rbegin(), cell.rend(), is_letter);
    return {std::find_if_not(end, cell.rend(), is_letter).base(), end.base()};
  }

  /// Few labels pass this, which is much quicker than a list of words.
  static bool starts_with_any(std::string_view word, std::initializer_list<const char*> pairs) {
    return word.size() > 2 && std::ranges::any_of(pairs, [&](const char* pair) {
             return (word[0] | 32) == pair[0] && (word[1] | 32) == pair[1];
           });
  }

  static bool says_total(std::string_view cell) {
    const auto is_total = [](std::string_view word) {
      return starts_with_any(word, {"to", "su", "gr", "ge"}) &&
             is_among(word, "total totals subtotal grandtotal summe gesamt");
    };
    // In capitals, SUM is also a station.
    return is_total(first_word(cell)) || is_total(last_word(cell)) || cell == "Sum";
  }

  static bool says_statistic(std::string_view cell) {
    return starts_with_any(cell, {"su", "me", "av", "co", "st", "mi", "ma"}) &&
           cell.substr(first_word(cell).size(), 1).find_first_not_of(" :(.") == kNone &&
           is_among(first_word(cell),
                    "sum mean median average avg count std stdev min max minimum maximum");
  }

  [[noreturn]] static void refuse(const Label& label) {
    throw Malformed(
        fmt::format("line {}, \"{:.40}\", seems to sum up the others. Remove it, or add "
                    ":totals=none to the path if it is a row",
                    label.line, label.text));
  }

  Label at_end_, leading_;  // In the last row so far; and the last total that begins its row.
  std::int64_t count_ = 0;
};

/// A row with a cell too many still fits if its last is empty.
class ExtraCells {
 public:
  void see_row(const TableLayout& layout, std::string_view row, const Cells& cells,
               LineNumber line) {
    if (layout.names.empty()) return;
    if (layout.separator == '\t') expect_no_lining_up(layout, cells, line);
    if (cells.size() > layout.names.size())
      keep_first(first_long_, line);
    else
      may_end_empty_ = may_end_empty_ || cells[layout.width - 1].empty();
    // Rows have names that differ, and that are no fractions.
    may_be_named_ = may_be_named_ && cells.size() == layout.names.size() + 1 && !cells[0].empty() &&
                    (row.starts_with('"') || cells[0].find('.') == kNone || is_text(cells[0])) &&
                    (labels_.size() > kMostLabels || labels_.emplace(cells[0]).second);
  }

  void finish(const TableLayout& layout) const {
    if (first_long_ == 0) return;
    if (may_end_empty_)
      throw Malformed(fmt::format(
          "line {} has more cells than the header, so they may be below the wrong names. Put "
          "quotes around a cell that holds a separator, or remove the one at the line's end",
          first_long_));
    if (may_be_named_ && !layout.stated.has_row_names)
      throw Malformed(fmt::format(
          "from line {} on, each row has one cell more than the header. Add :row_names=skip to the "
          "path if the first is the row's name, as R writes it, and otherwise :row_names=none",
          first_long_));
  }

 private:
  static constexpr std::size_t kMostLabels = 1000;

  /// The row has a value for each name, but one that is read is not below its own.
  static void expect_no_lining_up(const TableLayout& layout, const Cells& cells, LineNumber line) {
    const auto filled = [](const auto& items, std::size_t end) {
      return std::ranges::count_if(std::span(items).first(end),
                                   [](std::string_view item) { return !item.empty(); });
    };
    if (filled(cells, layout.width) == std::ssize(layout.names) ||
        filled(cells, cells.size()) != filled(layout.names, layout.width) ||
        layout.names[0].empty())
      return;
    for (const Column& column : layout.columns)
      if (cells[column.index].empty() ||
          filled(cells, column.index) != filled(layout.names, column.index))
        throw Malformed(fmt::format(
            "line {} has tabs that may mark empty cells or only line up columns. Give each column "
            "a name, and put one tab between cells",
            line));
  }

  LineNumber first_long_ = 0;
  bool may_end_empty_ = false, may_be_named_ = true;
  std::set<std::string> labels_;
};

class Audit {
 public:
  explicit Audit(TableLayout& layout) : layout_(layout), other_headers_(layout) {}

  void run(TableCursor& cursor) {
    layout_.places.push_back(cursor.place());
    while (const auto text = cursor.next_line()) {
      const LineNumber line = cursor.place().lines;
      const TableLayout::Role role = layout_.role_of(*text);
      if (role == TableLayout::Role::blank) empty_rows_.see_blank(layout_, *text, line);
      if (role == TableLayout::Role::comment) {
        marked_rows_.see_comment(layout_, *text, line);
        other_headers_.see_comment(layout_, *text, line);
      }
      if (role == TableLayout::Role::row &&
          see_row(cursor.whole_row(*text, layout_.separator), line) &&
          ++layout_.rows % TableLayout::kRowsPerPlace == 0)
        layout_.places.push_back(cursor.place());
    }
    marked_rows_.finish(layout_);
    extra_cells_.finish(layout_);
    totals_.finish();
    empty_rows_.finish(layout_, first_row_);
    if (!layout_.is_width_settled) --layout_.width;
  }

 private:
  /// Returns whether it is chosen.
  bool see_row(std::string_view row, LineNumber line) {
    layout_.split(row, line, cells_);
    other_headers_.see_row(layout_, cells_, line);
    if (is_blank(row)) return layout_.chooses(cells_);
    if (++rows_seen_ == 1) {
      first_line_ = line;
      split_cells(first_text_ = row, layout_.separator, first_row_);
    }
    if (rows_seen_ == 2) expect_no_units();
    marked_rows_.see_row(cells_);
    extra_cells_.see_row(layout_, row, cells_, line);
    if (layout_.chooses_rows() && !layout_.chooses(cells_)) return false;
    if (layout_.stated.may_have_totals) totals_.see_row(cells_, first_row_, line);
    if (row[row.find_last_not_of(' ')] != layout_.separator) layout_.is_width_settled = true;
    if (layout_.separator != ',' || row.find('"') != kNone) note_decimals(row);
    return true;
  }

  /// The first row has no number, and has text where the second has one.
  void expect_no_units() const {
    if (layout_.header.empty() || std::ranges::any_of(first_row_, is_number) ||
        layout_.reads_text(first_row_) || !layout_.chooses(first_row_))
      return;
    for (std::size_t i = 0; i < layout_.width; ++i)
      if (is_text(first_row_[i]) && is_number(cells_[i]))
        throw Malformed(fmt::format(
            "line {}, \"{:.80}\", may be a row or a part of the header. Put # before it, or write "
            "nan in its empty cells",
            first_line_, first_text_));
  }

  /// A number such as 0,5 or 12.25 shows which mark is the decimal one.
  void note_decimals(std::string_view row) {
    const auto is_news = [&](char mark, bool is_seen) {
      return !is_seen && row.find(mark) != kNone;
    };
    if (!is_news(',', layout_.has_commas) &&
        !(layout_.separator == ';' && is_news('.', layout_.has_points)))
      return;
    for (const Column& column : layout_.columns) {
      if (column.index >= cells_.size()) continue;
      const std::string_view cell = cells_[column.index];
      if (may_be_thousands(cell) || !is_number(cell)) continue;
      layout_.has_commas |= cell.find(',') != kNone;
      layout_.has_points |= cell.find('.') != kNone;
    }
  }

  TableLayout& layout_;
  EmptyRows empty_rows_;
  MarkedRows marked_rows_;
  OtherHeaders other_headers_;
  Totals totals_;
  ExtraCells extra_cells_;

  std::int64_t rows_seen_ = 0;
  LineNumber first_line_ = 0;
  std::string first_text_;
  Cells first_row_, cells_;
};

}  // namespace

void audit_rows(ByteSource& contents, TableCursor::Place start, TableLayout& layout) {
  TableCursor cursor(contents, start);
  Audit(layout).run(cursor);
}

void expect_no_octave_variables(ByteSource& contents, TopLines& top, ColumnChoice choice) {
  const auto starts = [&](std::size_t index, std::string_view words) {
    return top.at(index) != nullptr && top.at(index)->text.starts_with(words);
  };
  const std::size_t name = starts(0, "# name: ") ? 0 : 1;  // "Created by Octave" may come first.
  if (!starts(name, "# name: ") || !starts(name + 1, "# type: ")) return;
  const std::string& type = top.at(name + 1)->text;
  if (!starts(0, "# Created by Octave") && !type.ends_with("matrix") && !type.ends_with("scalar"))
    return;
  bool is_table = choice != ColumnChoice::by_name && !starts(name + 2, "# ndims: ") &&
                  (type == "# type: matrix" || type == "# type: scalar");
  TableCursor cursor(contents, top.at(name)->after);
  while (const auto line = is_table ? cursor.next_line() : std::nullopt)
    is_table = !line->starts_with("# name: ");
  if (!is_table)
    throw Malformed(
        "it is in Octave's own text format, whose variables are not read. Save it with `save -v7`");
}

}  // namespace tessel::files
