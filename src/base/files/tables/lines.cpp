#include "base/files/tables/lines.h"

#include <algorithm>

#include "base/files/tables/words.h"

namespace tessel::files {
namespace {

constexpr std::size_t kNone = std::string_view::npos;

bool is_letter(char c) { return std::isalpha(static_cast<unsigned char>(c)) != 0; }
char in_lower_case(char c) { return char(std::tolower(static_cast<unsigned char>(c))); }

bool opens_bracket(std::string_view word) { return word.starts_with('(') || word.starts_with('['); }

/// `Depth (km)` or `Depth, km`. In `at[0]`, the brackets hold a subscript.
std::string_view without_unit(std::string_view name) {
  if (const std::size_t comma = name.rfind(", "); comma != kNone && is_unit(name.substr(comma + 2)))
    return name.substr(0, comma);
  const std::size_t bracket = name.find_last_of("([");
  const bool has_unit = bracket != kNone && bracket > 0 && is_unit(name.substr(bracket));
  return has_unit ? name.substr(0, bracket) : name;
}

/// `vp_vs` may name `Vp/Vs`, since a field can have no sign.
bool has_underscores_for_signs(std::string_view field, std::string_view column) {
  return !field.starts_with('_') && !field.ends_with('_') &&
         std::ranges::equal(field, column, [](char own, char other) {
           return in_lower_case(own) == in_lower_case(other) ||
                  (own == '_' && (other == '/' || other == '.' || other == '-'));
         });
}

}  // namespace

const TopLines::Line* TopLines::at(std::size_t index) {
  while (lines_.size() <= index) {
    const TableCursor::Place before = cursor_.place();
    const auto text = cursor_.next_line();
    if (!text) return nullptr;
    lines_.push_back({std::string(*text), before, cursor_.place()});
    first_indices_.emplace(lines_.back().text, lines_.size() - 1);
  }
  return &lines_[index];
}

std::vector<std::string_view> TopLines::sample_from(std::size_t index) {
  std::vector<std::string_view> sample;
  for (; sample.size() < kSampleRows && at(index) != nullptr; ++index)
    if (const std::string& text = at(index)->text; !is_blank(text) && !is_comment(text))
      sample.emplace_back(text);
  return sample;
}

std::string_view uncommented(std::string_view line) {
  if (!is_comment(line)) return line;
  line.remove_prefix(line.find_first_of("#%"));
  line.remove_prefix(std::min(line.size(), line.find_first_not_of("#% ")));
  const std::size_t colon = line.find(": ");
  const bool has_label = colon != kNone && introduces_names(plain_name(line.substr(0, colon)));
  return has_label ? line.substr(colon + 2) : line;
}

Cells names_in(std::string_view line, char separator) {
  Cells words;
  if (!split_cells(line, separator, words)) return {};
  if (separator != ' ') return words;
  Cells names;
  for (const std::string_view word : words) {
    const std::string_view last = names.empty() ? "" : names.back();
    const std::size_t bracket = last.find_last_of("([])");
    const bool goes_on = opens_bracket(word) || (last.ends_with(',') && is_unit(word)) ||
                         (bracket != kNone && opens_bracket(last.substr(bracket)));
    if (goes_on && !last.empty())
      names.back() = {last.begin(), word.end()};
    else
      names.push_back(word);
  }
  return names;
}

std::string plain_name(std::string_view name) {
  if (name.size() > 1 && name.front() == '\'' && name.back() == '\'')
    name = name.substr(1, name.size() - 2);
  name = without_unit(name);
  std::string plain;
  for (std::size_t i = 0; i < name.size(); ++i) {
    // A point may end an abbreviation, or be R's space. A hyphen may join two words.
    const bool is_space =
        name[i] == ' ' || name[i] == '_' || name[i] == '\t' ||
        (i > 0 && is_letter(name[i - 1]) &&
         (name[i] == '.' || (name[i] == '-' && i + 1 < name.size() && is_letter(name[i + 1]))));
    if (!is_space) plain += in_lower_case(name[i]);
  }
  return plain;
}

std::vector<std::size_t> columns_called(const Cells& names, std::string_view name) {
  const std::string plain = plain_name(name);
  std::vector<std::size_t> exact, alike;
  for (std::size_t i = 0; i < names.size(); ++i) {
    if (names[i] == name) exact.push_back(i);
    if (plain_name(names[i]) == plain || has_underscores_for_signs(name, names[i]))
      alike.push_back(i);
  }
  return exact.empty() ? alike : exact;
}

}  // namespace tessel::files
