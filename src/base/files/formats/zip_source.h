// Opens an archive with libzip.
//
// libzip parses an archive's whole directory, so reading each of many members would take quadratic
// time. The last few large directories are therefore kept, without their files. Dates can miss a
// change, so one is used again only for a member whose entry, with its place and its checksum, is
// still in the file as it was.
#pragma once

#include <map>

#include "base/files/input_file.h"

struct zip;

namespace tessel::files {

struct OpenZip {
  zip* archive = nullptr;
  /// Of two members with one name this has the later, as Python does. libzip takes the earlier.
  std::map<std::string, std::int64_t> indices;
};

/// As zip_fdopen. If the file cannot be read, then or later, libzip fails with errno set.
/// If the result has the member `wanted`, it may be out of date about the others.
std::shared_ptr<const OpenZip> open_zip(InputFile file, const std::string& wanted, int& code);

}  // namespace tessel::files
