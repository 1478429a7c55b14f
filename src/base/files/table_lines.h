// The lines of a table that are no rows, and the words in them.
#pragma once

#include <deque>

#include "base/files/table_cursor.h"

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

 private:
  TableCursor cursor_;
  std::deque<Line> lines_;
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

/// Such as `km/s`, or any word in brackets.
bool is_unit(std::string_view cell);

/// Whether the words are those of a sentence, as in `sorted by depth`, rather than a list of names.
bool is_prose(const Cells& words);

/// Whether `word`, in any case, is one of those that spaces separate in `list`.
bool is_among(std::string_view word, std::string_view list);

}  // namespace tessel::files
