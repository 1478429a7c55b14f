#include "base/files/table_cursor.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/files/elements.h"
#include "base/text.h"

namespace tessel::files {
namespace {

bool closes_a_cell(std::string_view line, char separator) {
  const std::size_t after = line.rfind('"') + 1;
  return after == line.size() || line[after] == separator;
}

}  // namespace

std::optional<std::string_view> TableCursor::next_line() {
  for (std::string_view line; !(line = reader_.next()).empty();) {
    ++lines_;
    last_bytes_ = std::ssize(line);
    line = without_byte_order_mark(line);
    if (!is_blank(line)) return line.substr(0, line.find_last_not_of("\r\n") + 1);
    if (skipped_) skipped_(line, lines_);
  }
  return std::nullopt;
}

std::optional<std::string_view> TableCursor::next_row(char separator, std::string_view header) {
  std::optional<std::string_view> line = next_line();
  for (; line && (is_comment(*line) || *line == header); line = next_line())
    if (skipped_ && *line != header) skipped_(*line, lines_);
  if (!line || line->find('"') == line->npos || split_cells(*line, separator, cells_)) return line;
  constexpr std::size_t kLongestRow = 64 << 10;
  const std::int64_t first = lines_;
  joined_ = *line;
  while (joined_.size() < kLongestRow && (line = next_line())) {
    joined_.append("\n").append(*line);
    if (!split_cells(joined_, separator, cells_)) continue;
    // Two stray quotes would otherwise swallow the rows between them.
    if (std::ranges::count(joined_, '"') % 2 != 0 || !closes_a_cell(*line, separator)) break;
    return joined_;
  }
  throw Malformed(
      fmt::format("line {} opens a quote that is not closed. Close or remove it", first));
}

}  // namespace tessel::files
