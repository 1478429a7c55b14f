// Lays out the part of an array that `print` shows. See values.h.
#include <fmt/format.h>

#include <algorithm>

#include "base/types/values.h"

namespace tessel {
namespace {

constexpr std::size_t kLineLength = 75;

/// Pads numbers on the right, so that their points line up when their ends do.
void align_points(std::vector<std::string>& numbers) {
  const auto tail = [](const std::string& number) {
    return number.size() - std::min(number.size(), number.find_first_of(".e"));
  };
  std::size_t longest = 0;
  for (const std::string& number : numbers) longest = std::max(longest, tail(number));
  for (std::string& number : numbers) number.append(longest - tail(number), ' ');
}

class Excerpt {
 public:
  Excerpt(const Type& type, const std::byte* value, std::string_view spec) {
    const Type& element = type.fields[2].fields[0];
    std::int64_t count = 1;
    for (std::size_t d = 0; d < type.fields[0].fields.size(); ++d) {
      const auto number = [&](int field) {
        return from_bytes<std::int64_t>(value + offset_of(type, field) + d * sizeof(std::int64_t));
      };
      dimensions_.push_back({.shown = number(1), .is_cut = number(1) < number(0)});
      count *= number(1);
    }
    if (spec.empty() && (element.kind == Type::Kind::f64 || element.kind == Type::Kind::c128))
      spec = ".8g";
    for (std::int64_t i = 0; i < count; ++i)
      words_.push_back(
          format_value(element, value + offset_of(type, 2) + i * size_of(element), spec));
    if (element.is_float()) align_points(words_);
    for (const std::string& word : words_) width_ = std::max(width_, word.size());
  }

  std::string text() && {
    if (words_.empty()) return "[]";
    write_dimension(0);
    return std::move(text_);
  }

 private:
  struct Dimension {
    std::int64_t shown;
    bool is_cut;
  };

  void write_dimension(std::size_t d) {
    if (d == dimensions_.size()) {
      text_ += fmt::format("{:>{}}", words_[next_++], width_);
      return;
    }
    text_ += '[';
    for (std::int64_t i = 0; i < dimensions_[d].shown; ++i) {
      if (dimensions_[d].is_cut && i == kExcerptEdge) {
        separate(d);
        text_ += "...";
      }
      if (i > 0) separate(d);
      write_dimension(d + 1);
    }
    text_ += ']';
  }

  /// A space inside a row, a new line between rows, and blank lines between larger parts.
  void separate(std::size_t d) {
    const std::size_t column = text_.size() - (text_.rfind('\n') + 1);
    const bool is_full = column + 1 + width_ >= kLineLength;
    const std::size_t breaks = std::max<std::size_t>(dimensions_.size() - 1 - d, is_full);
    text_ += std::string(breaks, '\n') + std::string(breaks ? d + 1 : 1, ' ');
  }

  std::vector<Dimension> dimensions_;
  std::vector<std::string> words_;
  std::size_t width_ = 0, next_ = 0;
  std::string text_;
};

}  // namespace

std::string format_excerpt(const Type& type, const std::byte* value, std::string_view spec) {
  return Excerpt(type, value, spec).text();
}

}  // namespace tessel
