#include "base/files/tables/header.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/files/tables/doubts.h"
#include "base/files/tables/units.h"
#include "base/files/tables/words.h"

namespace tessel::files {
namespace {

using Column = TableLayout::Column;
using Line = TopLines::Line;
using Sample = std::vector<std::string_view>;

constexpr std::size_t kMostLinesAbove = 10000;  // The header is not sought further down.
constexpr std::size_t kNone = std::string_view::npos;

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

  /// The spaces in `1, 2` or `1 | 2` separate nothing.
  [[nodiscard]] bool cuts_well(std::string_view row) const {
    const Cells cells = cells_of(row, separator);
    return fits(cells) &&
           (separator != ' ' || std::ranges::none_of(cells, [](std::string_view cell) {
              return !cell.empty() && kSeparators.find(cell.back()) != kNone;
            }));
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
    const auto agreeing =
        std::ranges::count_if(rows, [&](std::string_view row) { return reading.cuts_well(row); });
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

[[noreturn]] void refuse(const std::string& doubt, const Reading& reading) {
  throw Malformed(fmt::format(
      "{0}; or, if line {1} is the header as it stands, add :header=line{1} to the path", doubt,
      reading.index + 1));
}

class Search {
 public:
  Search(TopLines& top, const TableLayout& wanted) : top_(top), wanted_(wanted) {}

  Reading take(std::size_t index) {
    if (top_.at(index) == nullptr)
      nearest_ = fmt::format("It has no line {}", index + 1);
    else if (std::optional<Reading> reading = read(*top_.at(index)))
      return *reading;
    refuse_for_lack();
  }

  Reading run() {
    for (std::size_t index = 0; index < kMostLinesAbove && top_.at(index) != nullptr; ++index) {
      const Line& line = *top_.at(index);
      if (is_blank(line.text) || top_.first_index_of(line.text) < index) continue;
      if (std::ranges::any_of(headers_, [&](const Reading& above) {
            return above.is_row(line.text) &&
                   !above.are_words_of_a_title(cells_of(line.text, above.separator));
          }))
        break;
      if (std::optional<Reading> reading = read(line)) sort(std::move(*reading));
    }
    const bool has_likelier_remark =
        remark_ && suits_the_rows(*remark_) && std::ranges::none_of(remark_->names, is_number);
    if (headers_.empty() && misfit_ && !has_likelier_remark)
      headers_.push_back(*misfit_);  // Its bad rows will be named.
    if (!headers_.empty()) return agreed();
    if (!remark_) refuse_for_lack();
    refuse(
        fmt::format("expected a line that names the columns, but line {}, \"{:.80}\", seems to be "
                    "a remark, a legend or a row. Put a line of only their names above the rows",
                    remark_->index + 1, remark_->header),
        *remark_);
  }

 private:
  /// Nothing if it lacks a name.
  std::optional<Reading> read(const Line& line) {
    std::vector<Reading> readings = readings_of(line, wanted_);
    Reading reading =
        *std::ranges::min_element(readings, {}, [](const Reading& r) { return r.lacking.size(); });
    if (reading.lacking.empty()) {
      Sample rows = top_.sample_from(reading.index + 1);
      std::erase_if(rows, [&](auto row) {
        return is_all_signs(row) || top_.first_index_of(row) <= reading.index;
      });
      reading = choose_separator(readings, rows);
      reading.note_kinds(rows);
    }
    if (reading.lacking.empty()) return reading;
    if (lacking_.empty() || reading.lacking.size() < lacking_.size()) {
      lacking_ = reading.lacking;
      nearest_ = fmt::format("Line {} is \"{:.200}\"", reading.index + 1, reading.header);
    }
    return std::nullopt;
  }

  void sort(Reading reading) {
    if (is_no_list_of_names(top_, reading.index, reading)) {
      if (!remark_ || reading.agreement > remark_->agreement) remark_ = std::move(reading);
    } else if (!suits_the_rows(reading)) {
      if (!misfit_ || reading.agreement >= misfit_->agreement) misfit_ = std::move(reading);
    } else {
      // Below any other header, this line would be neither a row nor a comment. But `K,GPa` may be
      // the units of `T,K`.
      const bool may_be_units = std::ranges::all_of(reading.names, [](const std::string& name) {
        return unit_in(name) != Unit::none || says_no_unit(name) || says_units(name);
      });
      if (!is_comment(reading.header))
        std::erase_if(headers_, [&](const Reading& above) {
          return is_comment(above.header) ||
                 (!may_be_units && std::ranges::none_of(reading.names, is_number));
        });
      headers_.push_back(std::move(reading));
    }
  }

  Reading agreed() {
    // One word suits any rows that have no spaces, so it counts only if nothing else does.
    const auto is_one_word = [](const Reading& reading) { return reading.width == 1; };
    if (!std::ranges::all_of(headers_, is_one_word)) std::erase_if(headers_, is_one_word);
    const auto unmarked = std::find_if(headers_.rbegin(), headers_.rend(),
                                       [](const Reading& r) { return !is_comment(r.header); });
    const Reading& chosen = unmarked == headers_.rend() ? headers_.back() : *unmarked;
    for (const Reading& other : headers_)
      if (!std::ranges::equal(chosen.columns, other.columns, {}, &Column::index, &Column::index) ||
          chosen.repeated != other.repeated)
        throw Malformed(fmt::format(
            "line {0} and line {1} may each be the header, and they disagree. Remove one of them, "
            "or "
            "add :header=line{0} or :header=line{1} to the path",
            std::min(chosen.index, other.index) + 1, std::max(chosen.index, other.index) + 1));
    if (const auto doubt = doubt_about_header(top_, chosen.index, chosen)) refuse(*doubt, chosen);
    return chosen;
  }

  [[noreturn]] void refuse_for_lack() const {
    throw Malformed(
        fmt::format("expected a line that names the columns, but found no column `{}`. {}. "
                    "Add that name to the header, or rename the field",
                    lacking_.empty() ? wanted_.columns[0].name : lacking_[0], nearest_));
  }

  TopLines& top_;
  const TableLayout& wanted_;
  std::vector<Reading> headers_;
  // For the message, if there are none.
  std::optional<Reading> misfit_, remark_;
  std::vector<std::string> lacking_;
  std::string nearest_ = "It is empty";
};

/// Of a line above the header: whether it could be taken for no row further down either.
bool may_come_again(const Reading& reading, std::string_view title) {
  const Cells cells = cells_of(title, reading.separator);
  return reading.role_of(title) != TableLayout::Role::row || !reading.fits(cells) ||
         (std::ranges::none_of(cells, is_number) &&
          (reading.stated.keeps_empty_rows != true || reading.reads_text(cells))) ||
         reading.are_words_of_a_title(cells);
}

}  // namespace

TableCursor::Place find_header(TopLines& top, TableLayout& layout) {
  const std::optional<std::size_t> stated = layout.stated.header_index;
  Reading reading = stated ? Search(top, layout).take(*stated) : Search(top, layout).run();
  if (!reading.repeated.empty())
    throw Malformed(fmt::format("line {} has several columns called `{}`. Rename all but one",
                                reading.index + 1, reading.repeated));
  for (std::size_t index = 0; index < reading.index; ++index)
    if (const std::string& text = top.at(index)->text; may_come_again(reading, text))
      reading.titles.insert(text);
  layout = static_cast<const TableLayout&>(reading);
  return find_units(top, reading.index, layout);
}

}  // namespace tessel::files
