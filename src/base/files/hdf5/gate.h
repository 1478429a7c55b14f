// The one policy on which files the HDF5 library may open.
//
// An HDF5 file can name others: by an external link, as the source of a virtual dataset, or as its
// external storage. Such a name is followed only to a regular file, and only if everybody who may
// have written the files that led there could have read that one himself. So a stranger's file
// reaches nothing of the user's that is private, and never waits for a pipe.
//
// A test before the library opens a path would not hold, since a stranger can change what his paths
// mean. So the library's `open` is replaced by one that gives it only the very files admitted here.
// All of this is for the one process that runs the library, and throws Malformed or a WorldError.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace tessel::files::hdf5_gate {

/// `library` is as dlopen gave it. This also stops its clock.
void install(void* library);

/// A file that the user has named. No other can be written.
void admit(const std::string& path, bool for_writing = false);

/// From now on that path is a file of so many bytes which the parent process supplies (lender.h).
/// No name in it leads to another file.
void borrow(const std::string& path, std::int64_t bytes);

enum class Naming { link, source, storage };
struct Found {
  std::string path;
  std::int64_t bytes = 0;
};
/// Finds and admits the file that the library will take for `name`, which stands in the file that
/// it opened as `named_by`. Nothing if there is none.
std::optional<Found> follow(Naming naming, const std::string& name, const std::string& named_by);

/// Every path at which `follow` would have taken a file.
std::vector<std::string>& places_searched();

/// Keeps the exception in flight, which cannot pass through the library.
void note_refusal();
/// Throws why the library was denied a file, or could not read one. It takes some such failures for
/// an absence, and reads a fill value instead.
void throw_if_refused();

}  // namespace tessel::files::hdf5_gate
