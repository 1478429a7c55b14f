// Goes through the lines and rows of a table of text, from some place on.
#pragma once

#include "base/files/formats/lines.h"
#include "base/files/tables/cells.h"

namespace tessel::files {

class TableCursor {
 public:
  struct Place {
    std::int64_t offset = 0, lines = 0;  // How many bytes and lines come before it.
  };

  TableCursor(ByteSource& contents, Place place)
      : reader_(contents, place.offset), lines_(place.lines) {}

  Place place() const { return {reader_.offset(), lines_}; }

  /// Without its ending. Valid until the next call.
  std::optional<std::string_view> next_line();
  /// The line that was given last, and as many more as its quotes hold.
  std::string_view whole_row(std::string_view line, char separator);

 private:
  LineReader reader_;
  std::int64_t lines_;
  std::string joined_;
  Cells cells_;
};

}  // namespace tessel::files
