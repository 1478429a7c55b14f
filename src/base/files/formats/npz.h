// .npz: a zip archive of .npy files. It holds a SciPy sparse matrix, or dense arrays by name.
#pragma once

#include "base/files/source.h"

namespace tessel::files {

std::unique_ptr<Source> open_npz(InputFile file, const Location& location);

/// Opens a .npy member by its name, such as `indptr`.
using Members = std::function<std::unique_ptr<ByteSource>(const std::string& name)>;
std::unique_ptr<Source> open_scipy_matrix(const Members& archive);

/// The name of the array that `open_npz` opens, or "" for a sparse matrix.
std::string array_in_npz(InputFile file, const Location& location);
/// As ZipArchive::hash_share, of the members that hold that array. With no share, it is the whole
/// hash if their checksums are right, and they are not read.
std::uint64_t hash_npz_array(InputFile file, const std::string& array, std::optional<Share> share);
/// As files::has_intact_shape.
bool has_intact_shape_member(InputFile file, const Location& location);

}  // namespace tessel::files
