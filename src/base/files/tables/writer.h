// Tables as outputs. Lines differ in length, so the draft is the packed elements, which any process
// can write, and one process then turns that into text.
#pragma once

#include "base/file.h"
#include "base/files/shapes.h"
#include "base/files/tables/update.h"

namespace tessel::files {

/// Throws Malformed unless it is a list of records, or numbers in at most two dimensions.
void expect_fit_for_table(const Declared& array);

/// Each number gets the fewest digits that give it back. Only records get a header.
void copy_to_table(const Declared& array, TableForm form, const FileDescriptor& draft,
                   const FileDescriptor& out);

}  // namespace tessel::files
