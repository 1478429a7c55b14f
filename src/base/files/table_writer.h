// Tables as outputs. Lines differ in length, so the draft is the packed elements, which any process
// can write, and one process then turns that into text.
#pragma once

#include "base/file.h"
#include "base/files/shapes.h"
#include "base/files/source.h"

namespace tessel::files {

/// Throws Malformed unless it is a list of records, or numbers in at most two dimensions.
void expect_fit_for_table(const Declared& array);

/// Each number gets the fewest digits that give it back. Only records get a header.
/// If the array updates the table `old`, that keeps its separator, and the lines that are no rows.
void copy_to_table(const Declared& array, char separator, const FileDescriptor& draft,
                   const FileDescriptor& out, ByteSource* old = nullptr);

/// Those that such an update replaces.
std::int64_t rows_of_numbers_in(ByteSource& table);

}  // namespace tessel::files
