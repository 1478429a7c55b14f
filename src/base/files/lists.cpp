#include "base/files/lists.h"

#include <fmt/format.h>

#include <cstring>
#include <sstream>

#include "base/files/formats/lines.h"
#include "base/files/reader.h"
#include "base/hash.h"
#include "base/text.h"
#include "base/types/values.h"

namespace tessel::files {
namespace {

constexpr std::string_view kSpaces = " \t\r\n";

/// Spelt as the verb's number, the other numbers, a colon, and the text.
struct Recipe {
  static Recipe from(const std::string& spelt) {
    const std::size_t colon = spelt.find(':');
    std::istringstream head(spelt.substr(0, colon));
    int verb = int(TextVerb::split);  // A list that was given no value is empty.
    if (!spelt.empty()) head >> verb;
    Recipe recipe{TextVerb(verb), {}, spelt.substr(colon + 1)};
    for (std::int64_t number = 0; head >> number;) recipe.numbers.push_back(number);
    return recipe;
  }
  std::string spelt() const {
    return fmt::format("{} {}:{}", int(verb), fmt::join(numbers, " "), text);
  }

  TextVerb verb;
  /// A `Found::version`, the hash of a file's lines, or the length of the separator that starts
  /// `text`.
  std::vector<std::int64_t> numbers;
  std::string text;
};

std::string recipe_of_lines(const std::string& path, const Names& lines) {
  std::uint64_t hash = 0;
  for (const std::string& line : lines) hash = hash_text(line, hash);
  return Recipe{TextVerb::lines, {std::int64_t(hash)}, path}.spelt();
}

Bytes as_string(const std::string& text) {
  if (text.size() >= Type::kStringBytes)
    throw BadText(fmt::format("a `string` holds at most {} bytes, but this needs {}: {:.60}...",
                              Type::kStringBytes - 1, text.size(), text));
  return parse_value("", {Type::Kind::string}, text);
}

Names split(const std::string& text, const std::string& separator) {
  Names parts;
  if (separator.empty()) {
    std::istringstream words(text);
    for (std::string word; words >> word;) parts.push_back(word);
    return parts;
  }
  for (std::size_t at = 0; at <= text.size(); at += parts.back().size() + separator.size())
    parts.push_back(text.substr(at, text.find(separator, at) - at));
  return parts;
}

/// A recipe for `split` that is at most one byte longer than the text was: each item follows a byte
/// that none of them has. That is no digit, with which other recipes start.
std::optional<Bytes> packed(const std::string& text, const std::string& separator) {
  if (text.size() >= Type::kStringBytes) return std::nullopt;
  for (int mark = 0xff; mark > '9'; --mark) {
    if (text.find(char(mark)) != std::string::npos) continue;
    std::string recipe;
    for (const std::string& item : split(text, separator)) recipe += char(mark) + item;
    Bytes value(Type::kStringBytes);
    std::memcpy(value.data(), recipe.data(), recipe.size());
    return value;
  }
  return std::nullopt;
}

Bytes number_in(const std::string& text, const Type& type) try {
  return parse_value("", type, text);
} catch (const UserError&) {
  throw BadText(fmt::format("\"{}\" does not spell a value of type `{}`", text, to_string(type)));
}

}  // namespace

Bytes Lists::answer(TextVerb verb, const std::string& text, const Type& result) {
  switch (verb) {
    case TextVerb::keep:
      return as_string(text);
    case TextVerb::parse:
      return number_in(text, result);
    case TextVerb::exists:
      return to_bytes(exists(text));
    case TextVerb::glob:
      return glob(text);
    case TextVerb::lines: {
      folder_.claim_input(text);
      Names lines = folder_.lines_of_input(text);
      const std::string recipe = recipe_of_lines(text, lines);
      remember(recipe, std::move(lines));
      return as_string(recipe);
    }
    case TextVerb::split: {
      const std::size_t length = text.find('\0');
      const std::string recipe =
          Recipe{verb, {std::int64_t(length)}, std::string(text).erase(length, 1)}.spelt();
      if (recipe.size() >= Type::kStringBytes)
        if (auto shorter = packed(text.substr(length + 1), text.substr(0, length))) return *shorter;
      return as_string(recipe);
    }
    case TextVerb::count:
      return to_bytes(std::int64_t(items_of(text).size()));
    case TextVerb::item: {
      const std::int64_t position = std::stoll(text);
      const Names& items = items_of(text.substr(text.find(' ') + 1));
      if (position < 0 || position >= std::ssize(items))
        throw BadText(fmt::format("a subscript is outside its list: {} is not in 0..{}", position,
                                  items.size()));
      return as_string(items[position]);
    }
  }
  TESSEL_UNREACHABLE("unknown verb");
}

bool Lists::exists(const std::string& path) const {
  const Location location = locate(path);
  if (!location.dataset.empty() && input_format_by_ending(location.path) != Format::raw)
    throw BadText(
        fmt::format("`exists` asks about a whole file, so leave out `:{}`", location.dataset));
  return !folder_.search({exact_pattern(location.path)}).names.empty();
}

Bytes Lists::glob(const std::string& pattern) {
  Found found = folder_.search({pattern});
  if (only_match(pattern)) {  // A later write may change the answer, so the list holds it.
    if (found.names.empty()) return as_string("");
    return as_string(Recipe{TextVerb::split, {1}, '\n' + found.names[0]}.spelt());
  }
  const std::string recipe = Recipe{TextVerb::glob, {found.version}, pattern}.spelt();
  remember(recipe, std::move(found.names));
  return as_string(recipe);
}

const Names& Lists::items_of(const std::string& recipe) {
  if (const auto known = recent_.find(recipe); known != recent_.end()) return known->second;
  if (auto known = older_.extract(recipe)) return remember(recipe, std::move(known.mapped()));
  if (static_cast<unsigned char>(recipe[0]) > '9')
    return remember(recipe, split(recipe.substr(1), recipe.substr(0, 1)));
  const auto [verb, numbers, text] = Recipe::from(recipe);
  if (verb == TextVerb::glob) return remember(recipe, folder_.search({text, numbers.at(0)}).names);
  if (verb == TextVerb::lines) {
    Names lines = folder_.lines_of_input(text);
    if (recipe_of_lines(text, lines) != recipe)
      throw BadText(fmt::format(
          "{} has changed since `lines` read it. Leave it as it is while the list is in use",
          text));
    return remember(recipe, std::move(lines));
  }
  const std::size_t length = numbers.empty() ? 0 : numbers[0];
  return remember(recipe, split(text.substr(length), text.substr(0, length)));
}

/// Making a list can be collective. Workers ask for the same lists, so they forget the same.
const Names& Lists::remember(const std::string& recipe, Names items) {
  constexpr std::size_t kMostRecent = 256;
  if (recent_.size() == kMostRecent) older_ = std::exchange(recent_, {});
  return recent_[recipe] = std::move(items);
}

Names lines_of(const Location& location) {
  Names lines;
  read_text(location, [&](ByteSource& contents) {
    LineReader reader(contents, 0);
    for (auto line = without_byte_order_mark(reader.next()); !line.empty(); line = reader.next()) {
      const std::size_t first = line.find_first_not_of(kSpaces);
      if (first != std::string_view::npos && line[first] != '#')
        lines.emplace_back(line.substr(first, line.find_last_not_of(kSpaces) + 1 - first));
    }
  });
  return lines;
}

void refuse_lines_of_own_file(const std::string& path) {
  throw BadText(fmt::format("`lines` reads only inputs, but the job has written {}", path));
}

}  // namespace tessel::files
