#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/file.h"

namespace tessel::files {

/// Whether a program on this machine has it open for writing. Nothing if that cannot be told, as of
/// another user's file. `file` is open for reading only, and on a disk of this machine's own.
std::optional<bool> has_writer(const FileDescriptor& file);

/// Rules out changes to files in memory, whose stamps do not show a write through a mapping.
///
/// Such a write needs the file to be open for writing, which it is until the mapping ends. Linux
/// refuses a read lease while that is so, and inotify tells when it has been.
class WritersWatch {
 public:
  /// True only if nobody has had the file open for writing since the last call with this path.
  /// False at the first call, and whenever it cannot be told, as of another user's file.
  bool has_had_none(const std::string& path);

 private:
  void read_events();

  FileDescriptor events_;
  std::map<std::string, int> quiet_;  // inotify's numbers of the files without an event, by path.
};

}  // namespace tessel::files
