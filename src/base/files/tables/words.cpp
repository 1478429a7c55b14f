#include "base/files/tables/words.h"

#include <algorithm>

namespace tessel::files {
namespace {

constexpr std::size_t kNone = std::string_view::npos;

bool is_capital(char c) { return c >= 'A' && c <= 'Z'; }
bool is_small(char c) { return c >= 'a' && c <= 'z'; }
bool is_letter(char c) { return is_capital(c) || is_small(c) || (c & 0x80) != 0; }
char in_lower_case(char c) { return is_capital(c) ? char(c - 'A' + 'a') : c; }

/// In any case.
bool is_among(std::string_view word, std::initializer_list<std::string_view> list) {
  return std::ranges::any_of(list, [&](std::string_view known) {
    return std::ranges::equal(word, known, {}, in_lower_case);
  });
}

bool is_year(std::string_view word) {
  return word.size() == 4 && (word.starts_with("19") || word.starts_with("20")) &&
         word.find_first_not_of("0123456789") == kNone;
}

/// `dt=0.01` is a setting, but `T=5 T=10` are columns.
bool is_setting(std::string_view word, const Cells& words) {
  const std::size_t sign = word.find('=');
  const auto has_its_key = [&](std::string_view other) {
    return other.starts_with(word.substr(0, sign + 1));
  };
  return sign != kNone && is_number(word.substr(sign + 1)) &&
         std::ranges::count_if(words, has_its_key) == 1;
}

std::string_view first_word(std::string_view cell) {
  const auto* begin = std::ranges::find_if(cell, is_letter);
  return {begin, std::find_if_not(begin, cell.end(), is_letter)};
}

std::string_view last_word(std::string_view cell) {
  const auto end = std::find_if(cell.rbegin(), cell.rend(), is_letter);
  return {std::find_if_not(end, cell.rend(), is_letter).base(), end.base()};
}

std::string_view without_brackets(std::string_view cell) {
  const bool has_them = (cell.starts_with('(') && cell.ends_with(')')) ||
                        (cell.starts_with('[') && cell.ends_with(']'));
  return has_them ? cell.substr(1, cell.size() - 2) : cell;
}

/// `list` has a space before and after each word.
bool is_listed(std::string_view word, std::string_view list) {
  return list.find(' ' + std::string(word) + ' ') != kNone;
}

/// One factor of a unit, such as `mGal`, or one part of a date's format.
bool is_known_factor(std::string_view word) {
  constexpr std::string_view kPrefixes = "pnumcdhkMG";
  constexpr std::string_view kSymbols =
      " m s g l L Pa Hz N Nm J W V A K C T S Gal gal bar rad mol ohm Ohm yr ";
  constexpr std::string_view kNames =
      " h hr hour min minute second msec day yr year ka ma meter metre kilometer kilometre feet "
      "mile inch degree degc degf celsius kelvin radian arcsec volt ohm ohmm mgal cc psi db ppm "
      "ppb "
      "percent wt dyn dyne count gmt yyyy yy dd hh ss sss yyyymmdd hhmmss ";
  std::string lower(word);
  std::ranges::transform(lower, lower.begin(), in_lower_case);
  if (lower.size() > 3 && lower.ends_with('s') && !lower.ends_with("ss")) lower.pop_back();
  return is_unit(word) || is_listed(lower, kNames) || is_listed(word, kSymbols) ||
         (kPrefixes.find(word[0]) != kNone && is_listed(word.substr(1), kSymbols));
}

/// Its runs of ASCII letters. So powers, and signs such as those for micro and degree, are left
/// out.
Cells factors_of(std::string_view unit) {
  const auto is_ascii = [](char c) { return is_capital(c) || is_small(c); };
  Cells factors;
  for (const auto* at = std::ranges::find_if(unit, is_ascii); at != unit.end();) {
    factors.emplace_back(at, std::find_if_not(at, unit.end(), is_ascii));
    at = std::find_if(factors.back().end(), unit.end(), is_ascii);
  }
  return factors;
}

Unit bare_unit_in(std::string_view cell) {
  const Cells factors = factors_of(cell.substr(0, cell.find('_')));  // As in `degrees_north`.
  if (factors.empty()) return is_among(cell, {"%", "\u00b0"}) ? Unit::surely : Unit::none;
  const bool is_quantity =
      cell.find_first_of("0123456789") < std::size_t(factors[0].begin() - cell.begin()) &&
      !cell.starts_with("1/") && !cell.starts_with("10^");
  if (is_quantity || stands_for_a_number(cell) || !std::ranges::all_of(factors, is_known_factor))
    return Unit::none;
  const bool has_small = std::ranges::any_of(cell, is_small);
  // `m2` is an area, but `S1`, `km07` and `A_3` are names.
  if (factors.size() == 1 && is_letter(cell[0]) && std::isdigit(std::uint8_t(cell.back())) != 0 &&
      (!has_small || cell.find_first_of("0456789 ") != kNone))
    return Unit::none;
  // As for "not measured": nm, N/M.
  const bool may_say_not = cell[0] == (has_small ? 'n' : 'N') &&
                           std::ranges::count_if(cell, has_small ? is_small : is_capital) == 2;
  if (!has_small && is_capital(cell[0]))
    return cell.size() <= 2 || may_say_not ? Unit::or_flag : Unit::perhaps;
  return cell.size() == 1 || may_say_not ? Unit::perhaps : Unit::surely;
}

}  // namespace

Unit unit_in(std::string_view cell) {
  const std::string_view bare = without_brackets(cell);
  const Unit unit = bare_unit_in(bare);
  if (unit == Unit::none || bare == cell) return unit;
  return unit == Unit::or_flag ? Unit::perhaps : Unit::surely;
}

bool says_no_unit(std::string_view cell) {
  cell = without_brackets(cell);
  return cell.find_first_not_of("- ") == kNone || is_among(cell, {"1", "#", "\u2013", "\u2014"});
}

bool says_units(std::string_view cell) {
  return is_among(without_brackets(cell), {"unit", "units", "unit:", "units:"});
}

bool is_unit(std::string_view cell) {
  if (cell.starts_with('(') || cell.starts_with('['))
    return (cell.ends_with(')') || cell.ends_with(']')) &&
           !is_number(cell.substr(1, cell.size() - 2));
  return is_among(cell.substr(0, cell.find('/')),
                  {"km",  "m",       "cm",  "mm",  "nm",      "ft",  "s", "ms",
                   "sec", "seconds", "hz",  "deg", "degrees", "rad", "g", "kg",
                   "pa",  "kpa",     "mpa", "gpa", "counts",  "utc", "%", "\u00b0"});
}

bool stands_for_a_number(std::string_view cell) {
  std::string letters;
  std::ranges::copy_if(cell, std::back_inserter(letters),
                       [](unsigned char c) { return std::isalnum(c) != 0; });
  return (cell.starts_with('#') && !is_comment(cell)) || cell.starts_with("Err:") ||
         is_among(letters, {"na", "nat", "nd", "nil", "null", "none", "missing", "nodata",
                            "unknown", "undefined", "invalid"});
}

bool is_word(std::string_view cell) {
  cell.remove_prefix(std::min(cell.find_first_not_of("([\"'*!/_"), cell.size()));
  // From 0xc3 on, UTF-8 has letters, but for the signs and dashes at 0xe2.
  const unsigned char first = cell.empty() ? 0 : cell[0];
  return (std::isalpha(first) != 0 || (first >= 0xc3 && first != 0xe2)) && is_text(cell) &&
         !stands_for_a_number(cell);
}

bool is_sentence(const Cells& words, bool is_in_comment) {
  for (std::size_t i = 0; i < words.size(); ++i) {
    const std::string_view word = words[i];
    if (word.ends_with(':') || word.ends_with('=') || is_setting(word, words) ||
        (is_in_comment && is_number(word)))
      return true;
    if (i == 0 || i + 1 == words.size()) continue;
    if (is_among(word, {"the", "of", "and", "for", "with", "are", "versus", "against"}))
      return true;
    if (word == "-" && is_word(words[i - 1]) && is_word(words[i + 1])) return true;
    // These are names too, as in `bx by bz` and `freq per vel`.
    constexpr std::size_t kShortName = 4;
    if (is_among(word, {"by", "in", "is", "per"}) &&
        (is_in_comment || (!words[0].empty() && is_capital(words[0][0]) && is_small(word[0]))) &&
        (std::max(words[i - 1].size(), words[i + 1].size()) > kShortName || is_unit(words[i + 1])))
      return true;
  }
  return false;
}

bool is_dated_title(const Cells& words) {
  const auto is_capitalised = [](std::string_view word) {
    return word.size() > 1 && is_capital(word[0]) && is_small(word[1]) && !is_unit(word);
  };
  return std::ranges::any_of(words, is_year) && std::ranges::any_of(words, is_capitalised) &&
         std::ranges::count_if(words, is_word) + 1 == std::ssize(words);
}

bool introduces_names(std::string_view plain_name) {
  return is_among(plain_name, {"columns", "cols", "columnnames", "names", "fields", "format",
                               "header", "variables"});
}

bool names_a_time_of_day(std::string_view plain_name) {
  const auto is_in_name = [&](std::string_view part) { return plain_name.find(part) != kNone; };
  return std::ranges::any_of(Cells{"time", "hh", "hms", "utc", "gmt", "zeit", ":"}, is_in_name) ||
         is_among(plain_name, {"t", "t0", "ot", "ut", "lt", "hour", "heure", "hora", "clock",
                               "origin", "arrival", "onset", "pick"});
}

bool says_total(std::string_view cell) {
  const auto is_total = [](std::string_view word) {
    return is_among(word, {"total", "totals", "subtotal", "grandtotal", "summe", "gesamt"});
  };
  // In capitals, SUM is also a station.
  return is_total(first_word(cell)) || is_total(last_word(cell)) || cell == "Sum";
}

Summary summary_in(std::string_view cell) {
  if (says_total(cell)) return Summary::surely;
  if (cell == "All") return Summary::perhaps;  // As pandas calls its margins.
  const std::string_view first = first_word(cell);
  const bool is_statistic =
      is_among(first, {"overall", "sum", "mean", "median", "average", "avg", "count", "std",
                       "stdev", "min", "max", "minimum", "maximum"}) &&
      cell.substr(first.size(), 1).find_first_not_of(" :(.") == kNone;
  if (!is_statistic) return Summary::none;
  return first.size() > 3 && is_capital(first[0]) && (is_small(first[1]) || first.size() > 5)
             ? Summary::surely
             : Summary::perhaps;
}

}  // namespace tessel::files
