// A file that gzip has compressed.
#pragma once

#include "base/files/source.h"

namespace tessel::files {

bool is_gzip(const InputFile& file);

/// At most so many of its first bytes, and fewer if it is damaged.
std::string gzip_head(const InputFile& file, int bytes);

/// Decompresses it once to learn its size and test its checksum, and then again as it is read.
/// Reading before the start of the previous read begins again from the top.
std::unique_ptr<ByteSource> gzip_contents(const InputFile& file);

}  // namespace tessel::files
