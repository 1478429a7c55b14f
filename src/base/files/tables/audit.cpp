#include "base/files/tables/audit.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <set>

#include "base/files/tables/totals.h"
#include "base/files/tables/words.h"

namespace tessel::files {
namespace {

using Column = TableLayout::Column;
using LineNumber = std::int64_t;  // From 1. In what follows, 0 is for none.

constexpr std::size_t kNone = std::string_view::npos;

void keep_first(LineNumber& kept, LineNumber line) { kept = kept == 0 ? line : kept; }

enum Initial { kDigit, kLetter, kOther, kInitials };

Initial initial_of(std::string_view cell) {
  const unsigned char first = cell.empty() ? 0 : cell[0];
  if (starts_as_number(cell)) return kDigit;
  return ((first | 32) >= 'a' && (first | 32) <= 'z') || first >= 0x80 ? kLetter : kOther;
}

bool is_flag(std::string_view cell) { return cell.size() == 1 && cell[0] >= 'A' && cell[0] <= 'Z'; }

/// `,,` may set off groups of rows, or be a sample that is missing in every column. So may an empty
/// line in a single column, unless it only ends the file.
class EmptyRows {
 public:
  void see_blank(const TableLayout& layout, std::string_view text, LineNumber line) {
    if (!layout.is_empty_row(text)) return;
    const bool has_cells = layout.separator != ' ' && text.find(layout.separator) != kNone;
    keep_first(has_cells ? first_ : first_line_, line);
  }

  void see_row(const TableLayout& layout) const {
    if (first_line_ != 0 && !layout.stated.keeps_empty_rows)
      throw Malformed(
          fmt::format("line {} is empty, so in a single column it may be a missing value or no "
                      "row. Add :empty_rows=nan or :empty_rows=skip to the path",
                      first_line_));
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
  LineNumber first_ = 0, first_line_ = 0;  // With separators, and without.
};

/// `#7,0.5` is a row that was struck out if the others begin like `6`. If none does, or most are
/// marked, the mark may be a part of its name.
class MarkedRows {
 public:
  void see_comment(const TableLayout& layout, std::string_view text, LineNumber line) {
    // A tab may indent a comment, or end an empty cell.
    if (layout.separator == '\t' && text.starts_with('\t') && split_cells(text, '\t', cells_) &&
        layout.fits(cells_) && !layout.reads_text(cells_) && std::ranges::any_of(cells_, is_number))
      keep_first(first_after_a_tab_, line);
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
    has_first_cells_ = has_first_cells_ || !cells[0].empty();
    --surplus_;
  }

  void finish(const TableLayout& layout) const {
    LineNumber line = has_rows_ && surplus_ <= 0 ? 0 : any_;
    const bool is_indented =
        has_rows_ && !has_first_cells_ && (layout.names.empty() || layout.names[0].empty());
    if (!is_indented) keep_first(line, first_after_a_tab_);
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
  LineNumber any_ = 0, first_after_a_tab_ = 0;
  std::array<LineNumber, kInitials> first_with_{};
  std::array<bool, kInitials> has_row_with_{};
  bool has_rows_ = false, has_first_cells_ = false;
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
    if (!layout.fits(cells) || (layout.separator == ' ' && is_sentence(cells, true)) ||
        (known < 2 && (!is_comment(layout.header) || 2 * known < layout.width ||
                       std::ranges::any_of(cells, is_number))))
      return;
    for (const Column& column : layout.columns) {
      const std::vector<std::size_t> found = columns_called(cells, column.name);
      if (std::ranges::count(found, column.index) == 0 && (known > 1 || !found.empty()))
        refuse(line, ". If it is only a comment, add :comments=skip to the path");
    }
  }

  void see_row(const TableLayout& layout, const Cells& cells, LineNumber line) const {
    const auto may_be_number = [&](const Column& column) {
      return !column.patterns.empty() || column.kind == CellKind::name ||
             starts_as_number(cells[column.index]);
    };
    // Where only names are read, no cell can be wrong.
    if (std::ranges::count(layout.columns, CellKind::name, &Column::kind) ==
            std::ssize(layout.columns) &&
        names_.size() > 1 && count_names(cells) == names_.size())
      refuse(line);
    if (names_.empty() || std::ranges::all_of(layout.columns, may_be_number) ||
        !layout.reads_text(cells))
      return;
    if (count_names(cells) > (std::ranges::any_of(cells, is_number) ? 1U : 0U)) refuse(line);
  }

 private:
  [[nodiscard]] std::size_t count_names(const Cells& cells) const {
    return std::ranges::count_if(
        cells, [&](std::string_view cell) { return names_.contains(plain_name(cell)); });
  }

  [[noreturn]] static void refuse(LineNumber line, std::string_view otherwise = "") {
    throw Malformed(fmt::format(
        "line {} seems to be a header that differs from the first. Give all the rows the same "
        "columns in one order, and remove that line{}",
        line, otherwise));
  }

  std::set<std::string> names_;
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

/// Whether it has a number in which a point would separate thousands, with no letter before it:
/// `0,5`, `1 234,5 kg`, `<,5` or `1.234.567`. A list such as `1,2` cannot be told from one.
bool may_group_by_points(std::string_view cell) {
  constexpr std::string_view kOfNumbers = "0123456789.,";
  const std::size_t mark = cell.find_first_of(".,");
  const auto is_letter = [](unsigned char letter) { return std::isalpha(letter) != 0; };
  if (mark == kNone || std::ranges::any_of(cell.substr(0, mark), is_letter)) return false;
  cell.remove_prefix(cell.find_last_not_of(kOfNumbers, mark) + 1);
  cell = cell.substr(0, cell.find_first_not_of(kOfNumbers));
  const std::size_t comma = cell.find(',');
  if (comma != kNone)
    return comma + 1 < cell.size() && cell.find_first_of(".,", comma + 1) == kNone &&
           !may_be_thousands(cell);
  const std::size_t point = cell.find('.');
  bool has_groups = point != cell.rfind('.') && may_be_thousands(cell.substr(0, point + 4));
  for (std::size_t at = point; has_groups && at < cell.size(); at += 4)
    has_groups = cell[at] == '.' && at + 4 <= cell.size();
  return has_groups;
}

class Audit {
 public:
  explicit Audit(TableLayout& layout) : layout_(layout), other_headers_(layout) {}

  void run(ByteSource& contents, TableCursor::Place start) {
    TableCursor cursor(contents, start);
    layout_.places.push_back(cursor.place());
    while (const auto text = cursor.next_line()) {
      const LineNumber line = cursor.place().lines;
      const TableLayout::Role role = layout_.role_of(*text);
      if (role == TableLayout::Role::blank) empty_rows_.see_blank(layout_, *text, line);
      if (role == TableLayout::Role::comment) {
        marked_rows_.see_comment(layout_, *text, line);
        if (!layout_.stated.has_comments) other_headers_.see_comment(layout_, *text, line);
      }
      if (role == TableLayout::Role::header) see_repeat(*text, line);
      if (role != TableLayout::Role::row) continue;
      expect_no_lone_title();
      if (!see_row(cursor.whole_row(*text, layout_.separator), line))
        ++layout_.rows_left_out;
      else if (++layout_.rows % TableLayout::kRowsPerPlace == 0)
        layout_.places.push_back(cursor.place());
    }
    expect_no_lone_title();
    marked_rows_.finish(layout_);
    extra_cells_.finish(layout_);
    totals_.finish(contents, layout_, first_row_);
    empty_rows_.finish(layout_, first_row_);
    layout_.has_empty_last_column = !layout_.is_width_settled;
    if (layout_.has_empty_last_column) --layout_.width;
  }

 private:
  /// Returns whether it is chosen.
  bool see_row(std::string_view row, LineNumber line) {
    layout_.split(row, line, cells_);
    other_headers_.see_row(layout_, cells_, line);
    if (is_blank(row)) return layout_.chooses(cells_);
    if (first_row_.empty()) split_cells(first_text_ = row, layout_.separator, first_row_);
    empty_rows_.see_row(layout_);
    marked_rows_.see_row(cells_);
    extra_cells_.see_row(layout_, row, cells_, line);
    if (!layout_.has_points && !layout_.may_group_by_points)
      layout_.may_group_by_points = std::ranges::any_of(cells_, may_group_by_points);
    if (layout_.chooses_rows() && !layout_.chooses(cells_)) return false;
    if (layout_.stated.keeps_empty_rows != true) expect_no_heading(row, line);
    if (layout_.stated.may_have_totals) totals_.see_row(row, cells_, first_row_, line);
    if (row[row.find_last_not_of(' ')] != layout_.separator) layout_.is_width_settled = true;
    note_decimals(row);
    return true;
  }

  /// A heading or a footnote, which would be read as NaNs: it has no number, and has text
  /// where the rows have numbers.
  void expect_no_heading(std::string_view row, LineNumber line) const {
    if (line == layout_.doubtful_line) refuse_first_row(row, line);
    const std::string_view read = cells_[layout_.columns[0].index];
    if (starts_as_number(read) || std::ranges::any_of(cells_, is_number) ||
        layout_.reads_text(cells_))
      return;
    for (std::size_t i = 0; i < layout_.held.size(); ++i)
      if (!is_flag(cells_[i]) && is_text(cells_[i]) && layout_.held[i].is_numeric())
        refuse_remark(row, line);
  }

  /// A title that could be a row without values begins a joined file only if the header follows.
  void see_repeat(std::string_view text, LineNumber line) {
    split_cells(text, layout_.separator, cells_);
    if (text == layout_.header)
      lone_title_ = {};
    else if (!layout_.units.contains(text) && !layout_.is_rule(text) && !is_comment(text) &&
             layout_.fits(cells_) && !layout_.reads_text(cells_))
      lone_title_ = {std::string(text), line};
  }

  void expect_no_lone_title() const {
    if (lone_title_.second != 0) refuse_remark(lone_title_.first, lone_title_.second);
  }

  [[noreturn]] void refuse_first_row(std::string_view row, LineNumber line) const {
    throw Malformed(fmt::format(
        "line {0}, \"{1:.80}\", may be a row without values, or may go with the header, as units "
        "do. To skip it, add :units=line{0} to the path. If it is a row, {2}add :empty_rows=nan",
        line, row, layout_.reads_text(cells_) ? "empty the cells that lack a number, and " : ""));
  }

  [[noreturn]] static void refuse_remark(std::string_view row, LineNumber line) {
    throw Malformed(fmt::format(
        "line {}, \"{:.80}\", may be a remark or a row without values. Put # before it, or add "
        ":empty_rows=nan to the path if it is a row",
        line, row));
  }

  /// A number such as 0,5 or 12.25 shows which mark is the decimal one.
  void note_decimals(std::string_view row) {
    const bool may_show_commas = !layout_.has_commas && row.find(',') != kNone &&
                                 (layout_.separator != ',' || row.find('"') != kNone);
    if (!may_show_commas && (layout_.has_points || row.find('.') == kNone)) return;
    for (const Column& column : layout_.columns)
      if (column.index < cells_.size() && column.kind == CellKind::number)
        note_mark(cells_[column.index], layout_.has_commas, layout_.has_points);
  }

  static void note_mark(std::string_view cell, bool& has_commas, bool& has_points) {
    if (may_be_thousands(cell) || cell.find_first_of(",.") == kNone || !is_number(cell)) return;
    (cell.find(',') != kNone ? has_commas : has_points) = true;
  }

  TableLayout& layout_;
  EmptyRows empty_rows_;
  MarkedRows marked_rows_;
  OtherHeaders other_headers_;
  Totals totals_;
  ExtraCells extra_cells_;

  std::pair<std::string, LineNumber> lone_title_;
  std::string first_text_;
  Cells first_row_, cells_;
};

}  // namespace

void audit_rows(ByteSource& contents, TableCursor::Place start, TableLayout& layout) {
  Audit(layout).run(contents, start);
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
