// What the formats of text share.
#pragma once

#include <string>
#include <string_view>

#include "base/files/source.h"

namespace tessel::files {

/// Reads lines from some offset on, through a buffer. They may end in LF, CR LF or CR.
/// A zero byte is Malformed: no text has one, but a crash or a bad copy leaves blocks of them.
class LineReader {
 public:
  LineReader(ByteSource& contents, std::int64_t offset) : contents_(contents), offset_(offset) {}

  /// Where the next line starts.
  std::int64_t offset() const { return offset_; }

  /// With its ending, and valid until the next call. Empty at the end of the file.
  std::string_view next() {
    std::size_t end = rest_.find('\n');
    if (end == rest_.npos) end = refill();
    const std::string_view line = rest_.substr(0, end == rest_.npos ? end : end + 1);
    rest_.remove_prefix(line.size());
    offset_ += line.size();
    return line;
  }

 private:
  /// Returns where the first line ends.
  std::size_t refill();

  ByteSource& contents_;
  std::int64_t offset_;
  std::string buffer_;
  std::string_view rest_;
};

/// The word as C writes a number, if it has a plus sign, a decimal comma or Fortran's D exponent.
/// The result may lie in `buffer`.
std::string_view respelled(std::string_view word, std::string& buffer);

/// Whether `word` spells out an integer that its `value` is only near to.
bool is_rounded_integer(std::string_view word, double value);

/// The float32 that `word` is the rounded form of, if there is one, and otherwise its `value`. Text
/// does not say how wide its numbers were: 1.0000000e-01 may be a float32, 1.000000000e-01 not.
double as_single(std::string_view word, double value);

}  // namespace tessel::files
