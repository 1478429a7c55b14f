// Tells a line of units below a table's header from a first row without values.
//
//   station,depth,vp     station,depth,vp     station,depth,vp
//   code,km,km/s         ST01,,               ST01,(lost),
//   is units             is a row             is in doubt
//
// Only a known unit makes a line one of units, and only a line with no text above numbers is a row.
// So a unit that is not known costs a refusal, and never a value.
#pragma once

#include "base/files/tables/layout.h"
#include "base/files/tables/lines.h"

namespace tessel::files {

/// Whether they would be a line of units above columns of numbers.
bool are_units(const Cells& cells);

/// Sets the layout's `units` and `doubtful_line`, and adds the rules below the header to its
/// titles. `header` is that line's index. Returns where the rows may begin.
TableCursor::Place find_units(TopLines& top, std::size_t header, TableLayout& layout);

}  // namespace tessel::files
