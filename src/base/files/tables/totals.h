// A spreadsheet's rows of totals and means, which must not be read as data.
#pragma once

#include <map>

#include "base/files/tables/layout.h"

namespace tessel::files {

/// Each member throws Malformed for a row that seems to sum up the others.
class Totals {
 public:
  /// Takes each chosen row in turn.
  void see_row(std::string_view row, const Cells& cells, const Cells& first_row, std::int64_t line);
  void finish(ByteSource& contents, const TableLayout& layout, const Cells& first_row) const;

 private:
  struct Text {
    std::int64_t line = 0;  // 0 for none.
    std::string text;
  };
  [[noreturn]] static void refuse(const Text& label);

  Text last_row_, last_label_;
  std::map<std::string, std::int64_t>
      leading_;                          // Sure labels that begin a row: its line, or 0 if several.
  std::set<std::size_t> mixed_columns_;  // They began with a number, but have had other text.
  std::int64_t sure_labels_ = 0;
};

}  // namespace tessel::files
