// Why a line that has the wanted names, and the rows' width, may still not be the header.
#pragma once

#include "base/files/tables/layout.h"
#include "base/files/tables/lines.h"

namespace tessel::files {

/// Whether the header of `reading`, at that index, is a sentence, a line of a legend, or a row.
bool is_no_list_of_names(TopLines& top, std::size_t index, const TableLayout& reading);

/// Of a list of names: what else the lines may mean, and how to mend the file. Nothing if they have
/// no other reading.
std::optional<std::string> doubt_about_header(TopLines& top, std::size_t index,
                                              const TableLayout& reading);

}  // namespace tessel::files
