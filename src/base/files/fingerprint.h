// Whether an input is still what it was.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/files/location.h"
#include "base/files/shapes.h"
#include "base/job/job.h"

namespace tessel::files {

/// What can be told of a file without reading it. All is 0 if there is none.
struct Stamp {
  std::uint64_t written = 0;  // Of its size and modification time, which `cp -p` keeps.
  std::uint64_t changed = 0;  // Of those and its change time, which nobody can set.
  /// Times are coarse, so a file that has only just changed may change again without a sign.
  bool is_settled = false;
};
Stamp stamp_of(const std::string& path);

/// One share of the hash of a file's bytes. The shares' sum, modulo 2^64, is the hash, whatever
/// their count.
std::uint64_t hash_share(const std::string& path, Share share = {});

/// The same for an input of any kind, which lies at `path` on this machine.
std::uint64_t hash_share(const job::Input& input, const std::string& path, Share share = {});

/// The other files in which an HDF5 dataset's values may lie: behind an external link, as the
/// sources of a virtual dataset, or as external storage. None if it cannot be opened.
std::vector<std::string> linked_files(const Location& location);

/// For a process that checks alone. A file that is gone has not changed.
bool has_changed(const job::Input& input);

}  // namespace tessel::files
