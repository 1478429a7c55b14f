// SAC's binary files, of header version 6 or 7, in either byte order: 70 floats, 40 integers and
// 192 letters, then the samples as float32. Version 7 ends with 22 of those floats again, as
// float64.
#pragma once

#include "base/files/source.h"

namespace tessel::files {

/// Whether a file of this size has the header that it would need.
bool is_sac(std::string_view head, std::int64_t size);

/// With the name of a `header`, or "headers" for a record of them all, it is one element.
std::unique_ptr<DenseSource> open_sac(InputFile file, const std::string& header);

}  // namespace tessel::files
