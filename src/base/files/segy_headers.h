#pragma once

#include "base/files/elements.h"

namespace tessel::files {

/// A SEG-Y trace header's 240 bytes, seen as the one field that has this name, or for "headers" as
/// a record of them all. Throws Malformed for any other name.
Element trace_header(const std::string& name, bool big_endian);

}  // namespace tessel::files
