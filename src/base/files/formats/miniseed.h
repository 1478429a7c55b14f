// miniSEED 2, through libmseed, in the process of decoder.h.
#pragma once

#include "base/files/formats/decoder.h"

namespace tessel::files {

/// Of any version.
bool starts_as_miniseed(std::string_view head);

/// Gives one array: a channel's samples, or channels by samples, with each sample at its time. The
/// location's dataset lists any of a channel, `fill=VALUE`, `from=TIME`, `seconds=LENGTH` and
/// `headers`, as docs/formats.md says.
std::vector<Decoded> decode_miniseed(const FileDescriptor& file, const Location& location,
                                     Need need);

}  // namespace tessel::files
