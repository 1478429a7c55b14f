#include "base/files/tables/cells.h"

#include <algorithm>
#include <charconv>

#include "base/files/formats/lines.h"

namespace tessel::files {
namespace {

bool is_space(char c) { return c == ' ' || c == '\t' || c == '\r' || c == '\n'; }
bool is_digit(char c) { return c >= '0' && c <= '9'; }

std::string_view trimmed(std::string_view text) {
  while (!text.empty() && is_space(text.front())) text.remove_prefix(1);
  while (!text.empty() && is_space(text.back())) text.remove_suffix(1);
  return text;
}

/// Two quotes in a row stand for one.
std::size_t closing_quote(std::string_view row, std::size_t opening) {
  std::size_t at = row.find('"', opening + 1);
  while (at != row.npos && row.substr(at + 1).starts_with('"')) at = row.find('"', at + 2);
  return at;
}

}  // namespace

bool split_cells(std::string_view row, char separator, Cells& cells) {
  cells.clear();
  const bool by_spaces = separator == ' ';
  for (std::size_t at = 0; at <= row.size(); ++at) {
    while (at < row.size() && is_space(row[at]) && (by_spaces || row[at] != separator)) ++at;
    if (by_spaces && at == row.size()) break;
    const std::size_t begin = at;
    if (row.substr(at).starts_with('"')) at = closing_quote(row, at);
    if (at == row.npos) return false;
    while (at < row.size() && !(by_spaces ? is_space(row[at]) : row[at] == separator)) ++at;
    std::string_view cell = trimmed(row.substr(begin, at - begin));
    if (by_spaces && cell == "#") break;  // A remark follows.
    if (cell.size() > 1 && cell.front() == '"' && cell.back() == '"')
      cell = trimmed(cell.substr(1, cell.size() - 2));
    cells.push_back(cell);
  }
  return true;
}

Cells cells_of(std::string_view row, char separator) {
  Cells cells;
  split_cells(row, separator, cells);
  return cells;
}

bool is_blank(std::string_view line) {
  return std::ranges::all_of(
      line, [](char c) { return is_space(c) || c == ',' || c == ';' || c == '|'; });
}

bool is_all_signs(std::string_view line) {
  return !is_blank(line) && line.find_first_not_of("-=_*~+!/: \t,;|") == line.npos;
}

bool is_comment(std::string_view line) {
  line = trimmed(line);
  if (!line.starts_with('#')) return line.starts_with('%');
  // In any language an error is in capitals, and all but "not available" end in ! or ?.
  const std::string_view cell = line.substr(0, line.find_first_of(kSeparators));
  constexpr std::string_view kUnavailable[] = {"#N/A", "#NV", "#N/D", "#N/B"};
  const bool is_error = cell.size() > 4 && (cell.ends_with('!') || cell.ends_with('?')) &&
                        std::ranges::none_of(cell, [](unsigned char c) { return std::islower(c); });
  return !is_error && std::ranges::count(kUnavailable, cell) == 0;
}

bool is_missing(std::string_view cell) {
  constexpr std::string_view kMarks[] = {"", "NA", "N/A", "n/a", "#N/A", "null", "NULL", "None"};
  return std::ranges::count(kMarks, cell) > 0;
}

std::optional<double> real_in(std::string_view respelled) {
  double value = 0;
  const auto [end, error] = std::from_chars(respelled.begin(), respelled.end(), value);
  if (error != std::errc() || end != respelled.end()) return std::nullopt;
  return value;
}

std::optional<bool> truth_in(std::string_view cell) {
  for (const std::string_view word : {"true", "True", "TRUE", "1"})
    if (cell == word) return true;
  for (const std::string_view word : {"false", "False", "FALSE", "0"})
    if (cell == word) return false;
  return std::nullopt;
}

bool is_number(std::string_view cell) {
  std::string buffer;
  return real_in(respelled(cell, buffer)).has_value();
}

bool starts_as_number(std::string_view cell) {
  return !cell.empty() && (is_digit(cell[0]) || cell[0] == '-' || cell[0] == '+' || cell[0] == '.');
}

bool is_text(std::string_view cell) {
  return !is_number(cell) && !is_missing(cell) && !truth_in(cell);
}

bool may_be_thousands(std::string_view cell) {
  if (cell.starts_with('-') || cell.starts_with('+')) cell.remove_prefix(1);
  return cell.size() >= 5 && cell.size() <= 7 && cell[0] != '0' &&
         (cell[cell.size() - 4] == '.' || cell[cell.size() - 4] == ',') &&
         std::ranges::count_if(cell, is_digit) == std::ssize(cell) - 1;
}

}  // namespace tessel::files
