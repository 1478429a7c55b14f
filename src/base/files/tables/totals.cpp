#include "base/files/tables/totals.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/files/tables/words.h"

namespace tessel::files {
namespace {

constexpr std::size_t kMostLabels = 1000;

/// Such as MIN or STD, which may be a station.
bool is_code(std::string_view cell) {
  return cell.size() <= 4 &&
         std::ranges::none_of(cell, [](unsigned char c) { return std::islower(c) != 0; });
}

/// Of one column, over some rows.
struct Sum {
  double value = 0;
  double rounding = 0;  // Half of the last decimal place of each.
  std::int64_t terms = 0;

  void add(std::string_view cell) {
    std::string buffer;
    const std::string_view word = respelled(cell, buffer);
    const double term = real_in(word).value_or(0);
    if (term == 0 || std::isnan(term)) return;
    value += term;
    ++terms;
    if (const std::size_t point = word.find('.'); point != std::string_view::npos)
      rounding += 5 * std::pow(0.1, word.size() - point);
  }

  [[nodiscard]] bool is_stated_by(const Sum& total) const {
    const double size = std::abs(total.value);
    return terms > 1 && std::abs(value - total.value) <
                            std::clamp(rounding + total.rounding, 1e-6 * size, 0.05 * size);
  }
};

/// Rows that say Total, and the last if `is_last_too`, may each be the sum of two or more numbers
/// since the one before, or up to the next. If half of them are, in a column that is read, gives
/// the line of one.
std::optional<std::int64_t> line_that_adds_up(ByteSource& contents, const TableLayout& layout,
                                              bool is_last_too, std::string& text) {
  struct Suspect {
    std::int64_t line = 0;
    std::string text;
    std::vector<Sum> values;  // None once it is counted.
  } suspect;
  const std::vector<Sum> zeros(layout.columns.size());
  std::vector<Sum> sums = zeros;
  std::int64_t rows = 0, suspects = 0, matches = 0, line = 0;
  const auto compare = [&] {
    for (std::size_t i = 0; i < suspect.values.size(); ++i) {
      if (!sums[i].is_stated_by(suspect.values[i])) continue;
      suspect.values.clear();
      if (++matches > 1) return;
      line = suspect.line;
      text = suspect.text;
    }
  };
  TableCursor cursor(contents, layout.places[0]);
  Cells cells;
  const auto add_to = [&](std::vector<Sum>& each) {
    for (std::size_t i = 0; i < each.size(); ++i) each[i].add(cells[layout.columns[i].index]);
  };
  while (const auto row = layout.next_row(cursor, cells)) {
    layout.split(*row, cursor.place().lines, cells);
    if ((++rows < layout.rows || !is_last_too) && std::ranges::none_of(cells, says_total)) {
      add_to(sums);
      continue;
    }
    compare();
    suspect = {cursor.place().lines, std::string(*row), zeros};
    add_to(suspect.values);
    ++suspects;
    compare();
    sums = zeros;
  }
  compare();
  return matches > 0 && 2 * matches >= suspects ? std::optional(line) : std::nullopt;
}

}  // namespace

void Totals::see_row(std::string_view row, const Cells& cells, const Cells& first_row,
                     std::int64_t line) {
  last_row_.line = line;
  last_row_.text = row;
  bool is_leading = true;
  for (std::size_t i = 0; i < cells.size(); is_leading = is_leading && cells[i].empty(), ++i) {
    if (cells[i].size() < 3 || starts_as_number(cells[i])) continue;
    const Summary summary = summary_in(cells[i]);
    const std::string_view first = i < first_row.size() ? first_row[i] : "";
    if (summary == Summary::none) {
      if (starts_as_number(first) && is_text(cells[i])) mixed_columns_.insert(i);
      continue;
    }
    const bool is_remark = std::ranges::count(cells[i], ' ') > 1 && !is_leading &&
                           std::ranges::none_of(std::span(cells).subspan(i), is_number);
    const bool is_usual =
        (summary == Summary::perhaps && !is_leading) ||
        (!says_total(cells[i]) && summary_in(first) != Summary::none && !is_code(first));
    if (is_remark || is_usual) continue;

    const Text label{line, std::string(cells[i])};
    if ((is_number(first) && !mixed_columns_.contains(i)) ||
        (is_leading && i > 0 && !first_row[0].empty()))
      refuse(label);
    // Further along a row, a word that comes again is one of its column's values.
    sure_labels_ += summary == Summary::surely ? 1 : 0;
    if (is_leading || sure_labels_ == 1) last_label_ = label;
    if (is_leading && summary == Summary::surely && leading_.size() < kMostLabels) {
      const auto [entry, is_new] = leading_.emplace(label.text, line);
      if (!is_new) entry->second = 0;
    }
  }
}

void Totals::finish(ByteSource& contents, const TableLayout& layout, const Cells& first_row) const {
  if (last_row_.line == 0) return;
  if (last_label_.line == last_row_.line) refuse(last_label_);
  for (const auto& [text, line] : leading_)
    if (line != 0) refuse({line, text});
  // In any language, or with no label at all, a total does not begin as the other rows do.
  const std::string_view start = cells_of(last_row_.text, layout.separator)[0];
  const bool is_set_off = !layout.uses(0) && !first_row[0].empty() &&
                          (start.empty() || (is_text(start) && is_number(first_row[0])));
  if (!is_set_off && sure_labels_ == 0) return;
  std::string text;
  if (const auto line = line_that_adds_up(contents, layout, is_set_off, text))
    refuse({*line, text});
}

void Totals::refuse(const Text& label) {
  throw Malformed(
      fmt::format("line {}, \"{:.40}\", seems to sum up the others. Remove it, or add "
                  ":totals=none to the path if it is a row",
                  label.line, label.text));
}

}  // namespace tessel::files
