#include "base/files/wildcards.h"

#include <fmt/format.h>
#include <fnmatch.h>

#include <algorithm>
#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/errors.h"

namespace tessel::files {
namespace {

constexpr int kFirstWide = 0x80, kFirstLead = 0xc0, kBytes = 0x100;

bool is_wide(std::string_view letter) { return std::uint8_t(letter[0]) >= kFirstWide; }

std::vector<std::string_view> letters_of(std::string_view text) {
  std::vector<std::string_view> letters;
  for (std::size_t at = 0, end = 0; at < text.size(); at = end) {
    const bool leads = std::uint8_t(text[end++]) >= kFirstLead;
    while (leads && end < text.size() && (text[end] & kFirstLead) == kFirstWide) ++end;
    letters.push_back(text.substr(at, end - at));
  }
  return letters;
}

}  // namespace

// A machine may lack a locale for UTF-8, and in one glibc still accepts a match of the bytes. So
// each wide letter becomes one byte, in the letters' order. Those that lie between the same two of
// the pattern's share a byte, since it cannot tell them apart.
bool matches_wildcards(std::string_view pattern, std::string_view text, int flags) {
  const auto is_ascii = [](char byte) { return std::uint8_t(byte) < kFirstWide; };
  if (std::ranges::all_of(text, is_ascii) && std::ranges::all_of(pattern, is_ascii))
    return fnmatch(std::string(pattern).c_str(), std::string(text).c_str(), flags) == 0;
  const std::vector in_pattern = letters_of(pattern), in_text = letters_of(text);
  std::set<std::string_view> named(in_pattern.begin(), in_pattern.end());
  named.insert("");
  using Place = std::pair<std::string_view, bool>;  // At a named letter, or after it.
  const auto place_of = [&](std::string_view letter) {
    const std::string_view last = *std::prev(named.upper_bound(letter));
    return Place(last, last != letter);
  };
  std::map<Place, char> bytes;
  for (const auto* letters : {&in_pattern, &in_text}) {
    for (const std::string_view letter : *letters)
      if (is_wide(letter)) bytes[place_of(letter)];
  }
  if (bytes.size() > kBytes - kFirstWide)
    throw UserError(fmt::format("the pattern \"{}\" has too many different letters", pattern));
  for (int next = kFirstWide; auto& [place, byte] : bytes) byte = char(next++);
  const auto narrowed = [&](const std::vector<std::string_view>& letters) {
    std::string narrow;
    for (const std::string_view letter : letters)
      narrow += is_wide(letter) ? bytes.at(place_of(letter)) : letter[0];
    return narrow;
  };
  return fnmatch(narrowed(in_pattern).c_str(), narrowed(in_text).c_str(), flags) == 0;
}

}  // namespace tessel::files
