#include "base/files/formats/lines.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <limits>

#include "base/text.h"

namespace tessel::files {

std::size_t LineReader::refill() {
  constexpr std::int64_t kBufferBytes = 256 << 10, kLongestLine = 64 << 20;
  const std::int64_t left = contents_.size() - offset_;
  for (std::int64_t bytes = kBufferBytes; bytes <= kLongestLine; bytes *= 4) {
    buffer_.resize(std::min(bytes, left));
    contents_.read_at(offset_, std::as_writable_bytes(std::span(buffer_)));
    if (const std::size_t zero = buffer_.find('\0'); zero != buffer_.npos)
      throw Malformed(
          fmt::format("expected text, but found a zero byte at offset {}. It is damaged, or "
                      "binary, or else UTF-16, which must be saved as UTF-8",
                      offset_ + zero));
    if (bytes < left && buffer_.back() == '\r') buffer_.pop_back();  // A line feed may follow.
    buffer_ = with_line_feeds(std::move(buffer_));
    rest_ = buffer_;
    if (const std::size_t end = rest_.find('\n'); end != rest_.npos || bytes >= left) return end;
  }
  throw Malformed(fmt::format("expected a line of text at byte {}, but found no end", offset_));
}

std::string_view respelled(std::string_view word, std::string& buffer) {
  if (word.starts_with('+') && !word.starts_with("+-")) word.remove_prefix(1);
  if (std::ranges::none_of(word, [](char c) { return c == ',' || c == 'D' || c == 'd'; }))
    return word;
  buffer = word;
  for (char& letter : buffer) letter = letter == ',' ? '.' : (letter | 32) == 'd' ? 'e' : letter;
  return buffer;
}

bool is_rounded_integer(std::string_view word, double value) {
  if (!(std::abs(value) >= 0x1p53)) return false;
  if (const std::size_t point = word.find('.');
      point != word.npos && word.find_first_not_of('0', point + 1) == word.npos)
    word = word.substr(0, point);
  word.remove_prefix(word.find_first_not_of("-0"));
  if (word.find_first_not_of("0123456789") != word.npos) return false;
  // Beyond every integer type, zeros at the end only say how large it is.
  if (std::abs(value) >= 0x1p64 &&
      word.find_last_not_of('0') < std::numeric_limits<double>::max_digits10)
    return false;
  return word != fmt::format("{:.0f}", std::abs(value));
}

double as_single(std::string_view word, double value) {
  float single = 0;
  if (std::from_chars(word.begin(), word.end(), single).ec != std::errc() ||
      !std::isfinite(single) || single == value)
    return value;
  const std::string_view digits =
      word.substr(0, word.find_first_of("eE")).substr(word.find_first_of("123456789"));
  const int count = std::ssize(digits) - std::ranges::count(digits, '.');
  if (count <= std::numeric_limits<float>::digits10 && std::isnormal(single)) return single;
  const std::string printed = fmt::format("{:.{}e}", double{single}, count - 1);
  double read_back = 0;
  std::from_chars(printed.data(), printed.data() + printed.size(), read_back);
  return read_back == value ? single : value;
}

}  // namespace tessel::files
