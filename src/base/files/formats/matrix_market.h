// Matrix Market text files: coordinate or array, of any field and symmetry.
#pragma once

#include "base/files/source.h"

namespace tessel::files {

/// Shares are equal parts of the text, so they are balanced as nearly as lines are equally long.
std::unique_ptr<SparseSource> open_matrix_market(std::unique_ptr<ByteSource> contents);

/// The lines before the entries of a general coordinate file.
std::string matrix_market_header(const Declared& array, std::int64_t entries);

/// A line for each entry, with values that read back exactly.
std::string matrix_market_lines(const Type& element, const Entries& entries);

}  // namespace tessel::files
