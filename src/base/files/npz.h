// .npz: a zip archive of .npy files. It holds a SciPy sparse matrix, or dense arrays by name.
#pragma once

#include "base/files/source.h"

namespace tessel::files {

std::unique_ptr<Source> open_npz(FileDescriptor file, const Location& location);

/// Opens a .npy member by its name, such as `indptr`.
using Members = std::function<std::unique_ptr<ByteSource>(const std::string& name)>;
std::unique_ptr<Source> open_scipy_matrix(const Members& archive);

}  // namespace tessel::files
