#include "base/files/tables/cursor.h"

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

/// A quote that is a whole cell may mean "as above".
bool has_ditto_mark(std::string_view line, char separator) {
  const std::string cells = separator + std::string(line) + separator;
  return cells.find(std::string{separator, '"', separator}) != cells.npos;
}

}  // namespace

std::optional<std::string_view> TableCursor::next_line() {
  std::string_view line = reader_.next();
  if (line.empty()) return std::nullopt;
  ++lines_;
  line = without_byte_order_mark(line);
  return line.substr(0, line.find_last_not_of("\r\n") + 1);
}

std::string_view TableCursor::whole_row(std::string_view line, char separator) {
  if (line.find('"') == line.npos || split_cells(line, separator, cells_)) return line;
  constexpr std::size_t kLongestRow = 64 << 10;
  const std::int64_t first = lines_;
  const bool may_be_ditto = has_ditto_mark(line, separator);
  joined_ = line;
  for (std::optional<std::string_view> more;
       joined_.size() < kLongestRow && (more = next_line());) {
    joined_.append("\n").append(*more);
    if (!split_cells(joined_, separator, cells_)) continue;
    // Two stray quotes would otherwise swallow the rows between them.
    if (std::ranges::count(joined_, '"') % 2 != 0 || !closes_a_cell(*more, separator) ||
        (may_be_ditto && has_ditto_mark(*more, separator)))
      break;
    return joined_;
  }
  throw Malformed(
      fmt::format("line {} opens a quote that is not closed. Close or remove it", first));
}

}  // namespace tessel::files
