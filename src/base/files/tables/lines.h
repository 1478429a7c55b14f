// The lines of a table that are no rows, and the names in them.
#pragma once

#include <deque>
#include <map>

#include "base/files/tables/cursor.h"

namespace tessel::files {

/// A table's first lines, each read when it is first asked for, and then kept.
class TopLines {
 public:
  struct Line {
    std::string text;
    TableCursor::Place before, after;
    [[nodiscard]] std::int64_t number() const { return after.lines; }
  };
  static constexpr std::size_t kSampleRows = 50;

  explicit TopLines(ByteSource& contents) : cursor_(contents, {}) {}

  /// Counting from 0. Null beyond the end.
  const Line* at(std::size_t index);
  /// Up to kSampleRows lines from `index` on that are neither blank nor comments.
  std::vector<std::string_view> sample_from(std::size_t index);
  /// The index of the first line with the text of one that has been read.
  [[nodiscard]] std::size_t first_index_of(std::string_view text) const {
    return first_indices_.at(text);
  }

 private:
  TableCursor cursor_;
  std::deque<Line> lines_;
  std::map<std::string_view, std::size_t> first_indices_;
};

/// What follows a comment's mark, and a label such as `Columns:`.
std::string_view uncommented(std::string_view line);

/// As `split_cells`, for a header. Between spaces, a unit in brackets stays with its name.
/// Empty if a quote is not closed.
Cells names_in(std::string_view line, char separator);

/// Makes `Travel time (s)` and `travel_time` alike, but not `t*` and `t`.
std::string plain_name(std::string_view name);

/// Where `name` stands exactly, or else with the same `plain_name`.
std::vector<std::size_t> columns_called(const Cells& names, std::string_view name);

}  // namespace tessel::files
