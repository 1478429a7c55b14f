// Text as editors save it.
#pragma once

#include <string>
#include <string_view>

namespace tessel {

inline std::string_view without_byte_order_mark(std::string_view text) {
  constexpr std::string_view kMark = "\xef\xbb\xbf";
  return text.substr(text.starts_with(kMark) ? kMark.size() : 0);
}

/// Makes a line feed of each carriage return that ends a line by itself. No byte moves.
inline std::string with_line_feeds(std::string text) {
  for (std::size_t at = 0; (at = text.find('\r', at)) != text.npos; ++at)
    if (text[at + 1] != '\n') text[at] = '\n';
  return text;
}

}  // namespace tessel
