// Tables of text: CSV and its kin, and columns between spaces. docs/formats.md has the rules.
//
// Nothing says where a row is, so each reader checks all the lines, but parses only its own rows.
#pragma once

#include "base/files/source.h"

namespace tessel::files {

/// Records take their fields from the columns of those names. Plain numbers are rows by columns,
/// or the one column that `choices` names: what follows the path's colon.
std::unique_ptr<DenseSource> open_table(std::unique_ptr<ByteSource> contents,
                                        const std::string& choices, const Declared& array);

struct TableLayout;
/// As `open_table` finds it, for elements of that type.
TableLayout layout_of_table(std::unique_ptr<ByteSource> contents, const std::string& choices,
                            const Type& wanted);

}  // namespace tessel::files
