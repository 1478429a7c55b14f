#include "base/files/tables/doubts.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/files/tables/words.h"

namespace tessel::files {
namespace {

using Line = TopLines::Line;
using Doubt = std::optional<std::string>;

constexpr std::size_t kNone = std::string_view::npos;

/// As `col1` and `col2` do.
bool differ_only_in_digits(std::string_view word, std::string_view other) {
  const auto stem = [](std::string_view whole) {
    std::string rest(whole);
    std::erase_if(rest, [](unsigned char c) { return std::isdigit(c) != 0; });
    return rest;
  };
  return word != other && stem(word) == stem(other) && stem(word) != word && stem(other) != other;
}

bool has_digits_and(std::string_view cell, std::string_view marks) {
  const std::size_t mark = cell.find_first_not_of("0123456789");
  return mark > 0 && mark != kNone && marks.find(cell[mark]) != kNone && !is_number(cell);
}

class Header {
 public:
  Header(TopLines& top, std::size_t index, const TableLayout& reading)
      : top_(top),
        index_(index),
        reading_(reading),
        names_(reading.names.begin(), reading.names.end()),
        by_spaces_(reading.separator == ' ') {
    const auto below = top.sample_from(index + 1);
    const auto row = std::ranges::find_if(below, [&](auto line) { return reading.is_row(line); });
    if (row != below.end()) first_row_ = *row;
  }

  [[nodiscard]] bool is_no_list() const {
    return (by_spaces_ && is_sentence(names_, is_comment(reading_.header))) ||
           (index_ > 0 && makes_a_legend_with(*top_.at(index_ - 1))) ||
           (top_.at(index_ + 1) != nullptr && makes_a_legend_with(*top_.at(index_ + 1))) ||
           (looks_like_a_row(reading_.header) && !is_of_a_pivot_table());
  }

  /// A sort may have moved it there.
  [[nodiscard]] Doubt row_above() const {
    for (std::size_t index = 0; index < index_; ++index)
      if (const Line& line = *top_.at(index); looks_like_a_row(line.text))
        return fmt::format(
            "line {}, \"{:.80}\", looks like a row, but the header is line {}. Move it below that, "
            "or put # before it",
            line.number(), line.text, index_ + 1);
    return std::nullopt;
  }

  /// `# Marrow depth model` may be the title of `# z vp vs`. And above `10,5`, the comments `#
  /// depth` and `# count` may each name a column.
  [[nodiscard]] Doubt other_comment() const {
    const auto has_capital = [](std::string_view text) {
      return !text.empty() && std::isupper(static_cast<unsigned char>(text[0])) != 0;
    };
    const bool may_be_title = by_spaces_ && reading_.columns.size() < reading_.width &&
                              has_capital(names_[0]) && !std::ranges::all_of(names_, has_capital);
    const bool may_be_legend = reading_.width == 1 && first_row_.find(',') != kNone;
    if (!is_comment(reading_.header) || first_row_.empty() || !(may_be_title || may_be_legend))
      return std::nullopt;
    for (std::size_t index = may_be_legend && index_ > 0 ? index_ - 1 : index_;
         top_.at(index)->text != first_row_; ++index) {
      const std::string& text = top_.at(index)->text;
      const Cells names = names_in(uncommented(text), ' ');
      if (text != reading_.header && is_comment(text) && reading_.fits(names) &&
          !is_sentence(names, true) && std::ranges::none_of(names, is_unit) &&
          std::ranges::any_of(names, is_word))
        return fmt::format("line {} and line {} may each be the header. Remove one of them",
                           std::min(index, index_) + 1, std::max(index, index_) + 1);
    }
    return std::nullopt;
  }

  /// Above `12,5`, the header `Depth, km` may name one column or two. And between spaces, the `km`
  /// of `depth km` can make up for a cell of two words.
  [[nodiscard]] Doubt unit_as_a_name() const {
    const bool may_have_decimal_commas =
        reading_.separator == ',' && first_row_.find('.') == kNone &&
        first_row_.find(", ") == kNone &&
        std::ranges::none_of(cells_of(first_row_, ' '), [](std::string_view cell) {
          return std::ranges::count(cell, ',') > 1;
        });
    const bool may_have_two_words =
        by_spaces_ && std::ranges::any_of(reading_.held, &TableLayout::Held::text);
    for (std::size_t i = 1; i < reading_.width && !first_row_.empty(); ++i) {
      const std::string word(names_[i].substr(0, names_[i].find(' ')));
      // One letter is more often a name: `P S`, `n m`.
      if (is_unit(word) && !reading_.uses(i) &&
          ((may_have_two_words && (word == "km" || word.find('/') != kNone)) ||
           (may_have_decimal_commas && reading_.header.find(", " + word) != kNone)))
        return fmt::format("in line {0}, `{1}` may be a column or a unit. Write ({1}) for a unit",
                           index_ + 1, word);
    }
    return std::nullopt;
  }

  /// Between spaces a date and its time are two cells, and so is a name of two words. One of each
  /// gives header and rows the same width, with the names above the wrong cells.
  [[nodiscard]] Doubt time_without_a_name() const {
    const Cells cells = by_spaces_ ? cells_of(first_row_, ' ') : Cells();
    const std::size_t last_used =
        std::ranges::max(reading_.columns, {}, &TableLayout::Column::index).index;
    for (std::size_t i = 1; i < cells.size() && i <= last_used; ++i)
      if (has_digits_and(cells[i - 1], "-/.") && has_digits_and(cells[i], ":") &&
          !names_a_time_of_day(plain_name(names_[i])))
        return fmt::format(
            "line {} has `{}` above the time {:.20}, so its names may be above the wrong cells. "
            "Give "
            "the date and the time a name each, such as `date time`, and put no space in any name",
            index_ + 1, names_[i], cells[i]);
    return std::nullopt;
  }

 private:
  /// Such as `station,2019,2020`, above numbers in the columns that are wanted.
  [[nodiscard]] bool is_of_a_pivot_table() const {
    return !is_number(names_[0]) && std::ranges::all_of(reading_.columns, [&](const auto& column) {
      return !column.takes_numbers() || reading_.held[column.index].numbers;
    });
  }

  /// The lines of a legend have the columns' numbers, or their units, one above the other.
  [[nodiscard]] bool makes_a_legend_with(const Line& line) const {
    if (is_comment(line.text) != is_comment(reading_.header) || reading_.is_row(line.text) ||
        line.text.find('=') != kNone)
      return false;
    const Cells others = names_in(uncommented(line.text), reading_.separator);
    for (std::size_t i = 0; i < std::min(names_.size(), others.size()); ++i)
      if (!reading_.uses(i) && differ_only_in_digits(names_[i], others[i])) return true;
    const auto ends_in_its_unit = [](const Cells& words) {
      return words.size() > 1 && is_unit(words.back()) && is_word(words[0]) && !is_unit(words[0]);
    };
    // One letter, such as S or g, is as often a name.
    return !reading_.uses(names_.size() - 1) && ends_in_its_unit(names_) &&
           ends_in_its_unit(others) &&
           (names_.back().size() > 1 ||
            (others.size() == names_.size() && !is_sentence(others, true)));
  }

  /// It has a number, and each cell is of a kind that its column holds.
  [[nodiscard]] bool looks_like_a_row(std::string_view line) const {
    const Cells cells = cells_of(line, reading_.separator);
    if (reading_.stated.has_comments != false && is_comment(line)) return false;
    if (!reading_.fits(cells) || std::ranges::none_of(cells, is_number) ||
        reading_.are_words_of_a_title(cells))
      return false;
    bool is_padding = true;  // A spreadsheet fills up its titles with empty cells.
    for (std::size_t i = reading_.width; i-- > 0;) {
      const TableLayout::Held held = reading_.held[i];
      is_padding = is_padding && cells[i].empty();
      if (held.is_numeric() && (is_text(cells[i]) || (is_padding && !held.gaps))) return false;
      if (held.text && !held.numbers && is_number(cells[i]) && by_spaces_) return false;
    }
    return true;
  }

  TopLines& top_;
  std::size_t index_;
  const TableLayout& reading_;
  Cells names_;
  bool by_spaces_;
  std::string_view first_row_;
};

}  // namespace

bool is_no_list_of_names(TopLines& top, std::size_t index, const TableLayout& reading) {
  return Header(top, index, reading).is_no_list();
}

Doubt doubt_about_header(TopLines& top, std::size_t index, const TableLayout& reading) {
  const Header header(top, index, reading);
  for (const auto test : {&Header::other_comment, &Header::row_above, &Header::time_without_a_name,
                          &Header::unit_as_a_name})
    if (Doubt doubt = (header.*test)()) return doubt;
  return std::nullopt;
}

}  // namespace tessel::files
