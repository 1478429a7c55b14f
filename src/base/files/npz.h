// .npz: a zip archive of .npy files. It holds a SciPy sparse matrix, or dense arrays by name.
#pragma once

#include "base/files/source.h"

namespace tessel::files {

std::unique_ptr<Source> open_npz(FileDescriptor file, const Location& location);

}  // namespace tessel::files
