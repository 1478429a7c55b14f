#pragma once

#include <vector>

#include "base/file.h"
#include "comm/collectives/team.h"

namespace tessel::dense {

/// Unix sockets by which a machine's first worker hands its open files to the others, so that a
/// file server sees one open for each machine. Both calls are collective.
class Siblings {
 public:
  explicit Siblings(collectives::Team& team);

  /// Only the first worker's `file` counts, and may be empty. The others get a copy of it.
  FileDescriptor hand_round(const FileDescriptor& file);

 private:
  collectives::Team& team_;
  std::vector<FileDescriptor> sockets_;
};

}  // namespace tessel::dense
