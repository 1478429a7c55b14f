#include "base/files/tables/units.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/files/tables/words.h"

namespace tessel::files {
namespace {

using Held = TableLayout::Held;

enum class Verdict { row, units, doubtful };

bool is_gap(std::string_view cell) {
  return is_missing(cell) || std::isnan(real_in(cell).value_or(0));
}

/// What a line's cells say, each judged by what its column holds further down.
struct Evidence {
  Unit above_figures = Unit::none, elsewhere = Unit::none;  // The surest.
  std::set<std::string_view> units;                         // Above figures: numbers or dates.
  bool has_text_above_numbers = false, has_other_text = false;
  bool has_name = false;                     // Such as ST01, or a date.
  bool has_label = false;                    // Such as A, above other words.
  bool has_number = false, has_one = false;  // 1 is also the unit of a ratio.

  void see(std::string_view cell, Held held) {
    if (is_gap(cell)) return;
    if (!is_text(cell)) {
      (cell == "1" ? has_one : has_number) = true;
      return;
    }
    has_text_above_numbers |= held.is_numeric();
    const Unit unit = unit_in(cell);
    if (unit == Unit::none) {
      has_other_text |= !says_no_unit(cell);
      has_name |= held.text && cell.find_first_of("0123456789") != std::string_view::npos;
    } else if (!held.words && (held.numbers || held.text)) {
      above_figures = std::max(above_figures, unit);
      units.insert(cell);
    } else if (!held.words || (held.numbers && unit == Unit::surely)) {
      elsewhere = std::max(elsewhere, unit);
    } else {
      has_label = true;
    }
  }

  /// The more the line looks like a row, the more it needs. One flag may pass for a unit, but
  /// hardly two.
  [[nodiscard]] bool suffices() const {
    if (has_name) return above_figures == Unit::surely && units.size() > 1;
    if (above_figures == Unit::surely || (above_figures == Unit::perhaps && units.size() > 1))
      return true;
    return !has_other_text &&
           (above_figures == Unit::perhaps || (elsewhere == Unit::surely && !has_label));
  }
};

Verdict verdict_on(const Cells& cells, std::span<const Held> held) {
  Evidence seen;
  for (std::size_t i = 0; i < held.size(); ++i) seen.see(cells[i], held[i]);
  if (seen.has_number) return Verdict::row;
  // Where the rows have names, a line of dashes is none of them.
  const bool is_labelled_so =
      seen.has_text_above_numbers &&
      (says_units(cells[0]) ||
       (!seen.has_one && std::ranges::all_of(cells, says_no_unit) &&
        std::ranges::any_of(held, [](Held column) { return column.text && !column.numbers; })));
  const bool is_units = is_labelled_so || seen.suffices();
  if (seen.has_one)
    return is_units && seen.has_text_above_numbers ? Verdict::doubtful : Verdict::row;
  if (is_units) return Verdict::units;
  const bool may_have_unit = std::max(seen.above_figures, seen.elsewhere) >= Unit::perhaps;
  return seen.has_text_above_numbers || (may_have_unit && !seen.has_name) ? Verdict::doubtful
                                                                          : Verdict::row;
}

Verdict verdict_on_line(TopLines& top, std::size_t index, TableLayout layout) {
  const Cells cells = cells_of(top.at(index)->text, layout.separator);
  if (!layout.fits(cells)) {  // As a row, it is refused later for its width.
    const bool is_phrase = std::ranges::any_of(
        names_in(top.at(index)->text, layout.separator), [](std::string_view cell) {
          return is_word(cell) && !is_unit(cell) && unit_in(cell) == Unit::none &&
                 !says_units(cell);
        });
    return !is_phrase && are_units(cells) ? Verdict::units : Verdict::row;
  }
  std::vector<std::string_view> below = top.sample_from(index + 1);
  std::erase(below, top.at(index)->text);
  layout.note_kinds(below);
  if (std::ranges::none_of(layout.held, &Held::numbers) && !layout.reads_text(cells))
    return Verdict::row;
  for (const TableLayout::Column& column : layout.columns)
    if (column.takes_numbers() && column.wanted.kind != Number::Kind::boolean &&
        !layout.held[column.index].text)
      layout.held[column.index].numbers = true;
  return verdict_on(cells, layout.held);
}

/// Below a header of several levels, pandas gives the names of the index a line of their own.
bool may_name_the_index(TopLines& top, std::size_t header, std::size_t index,
                        const TableLayout& layout) {
  const Cells cells = cells_of(top.at(index)->text, layout.separator);
  if (index < 2 || cells.size() != layout.width || !cells.back().empty() ||
      !std::ranges::all_of(cells, [](auto cell) { return cell.empty() || is_word(cell); }))
    return false;
  const auto is_level = [&](std::size_t above) {
    const std::string& text = top.at(above)->text;
    const Cells names = cells_of(text, layout.separator);
    return !is_comment(text) && !is_all_signs(text) && names.size() == layout.width &&
           text.find(std::string{layout.separator, ' '}) == std::string::npos &&
           (above >= header || !names.back().empty()) &&
           (above <= header || layout.names[0].empty() || is_word(names[0]));
  };
  return is_level(index - 1) && is_level(index - 2);
}

}  // namespace

bool are_units(const Cells& cells) {
  return verdict_on(cells, std::vector(cells.size(), Held{.numbers = true})) == Verdict::units;
}

TableCursor::Place find_units(TopLines& top, std::size_t header, TableLayout& layout) {
  const std::size_t last_stated = layout.stated.units_index.value_or(header);
  if (layout.stated.units_index && (last_stated <= header || top.at(last_stated) == nullptr))
    throw Malformed(fmt::format("expected units=line{} to name a line below the header, line {}",
                                last_stated + 1, header + 1));
  for (std::size_t index = header + 1; top.at(index) != nullptr; ++index) {
    const std::string& text = top.at(index)->text;
    if (is_blank(text) || layout.role_of(text) != TableLayout::Role::row) continue;
    if (layout.is_rule(text)) {
      layout.titles.insert(text);
      continue;
    }
    const Verdict verdict =
        index <= last_stated ? Verdict::units : verdict_on_line(top, index, layout);
    if (verdict == Verdict::units && (layout.units.empty() || index <= last_stated)) {
      layout.units.insert(text);
      continue;
    }
    if (verdict != Verdict::row || may_name_the_index(top, header, index, layout))
      layout.doubtful_line = top.at(index)->number();
    break;
  }
  return top.at(last_stated)->after;
}

}  // namespace tessel::files
