// Goes through the lines and rows of a table of text, from some place on.
#pragma once

#include <functional>

#include "base/files/lines.h"
#include "base/files/table_cells.h"

namespace tessel::files {

class TableCursor {
 public:
  struct Place {
    std::int64_t offset = 0, lines = 0;  // How many bytes and lines come before it.
  };
  /// Hears of each blank line and comment that is passed over.
  using Skipped = std::function<void(std::string_view line, std::int64_t number)>;

  TableCursor(ByteSource& contents, Place place, Skipped skipped = {})
      : reader_(contents, place.offset), lines_(place.lines), skipped_(std::move(skipped)) {}

  Place place() const { return {reader_.offset(), lines_}; }
  Place before_last_line() const { return {reader_.offset() - last_bytes_, lines_ - 1}; }

  /// The next that is not blank, without its ending. Valid until the next call.
  std::optional<std::string_view> next_line();
  /// Skips comments, and the `header` where files were joined. Quotes may hold line ends.
  std::optional<std::string_view> next_row(char separator, std::string_view header);

 private:
  LineReader reader_;
  std::int64_t lines_, last_bytes_ = 0;
  Skipped skipped_;
  std::string joined_;
  Cells cells_;
};

}  // namespace tessel::files
