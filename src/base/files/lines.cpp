#include "base/files/lines.h"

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
    if (bytes < left && buffer_.back() == '\r') buffer_.pop_back();  // A line feed may follow.
    buffer_ = with_line_feeds(std::move(buffer_));
    rest_ = buffer_;
    if (const std::size_t end = rest_.find('\n'); end != rest_.npos || bytes >= left) return end;
  }
  throw Malformed(fmt::format("expected a line of text at byte {}, but found no end", offset_));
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
