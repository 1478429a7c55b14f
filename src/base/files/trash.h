// The right to remove files from a folder, which whoever writes there later can take away.
//
// No system call removes a name only if it still means a given file, and a process may freeze
// between any two calls. But nothing can be moved into a folder that has been removed. So files
// leave only through a folder of the remover's own, `.trash.partial-*`, and a writer removes all
// such folders before it makes or relies on any name.
#pragma once

#include <string>
#include <vector>

#include "base/own_folder.h"

namespace tessel::files {

class Trash {
 public:
  /// It is marked as a Temporary is. Throws a WorldError if it cannot be made.
  explicit Trash(OwnFolder folder);
  Trash(const Trash&) = delete;
  ~Trash();

  /// As far as it can, and none once it has been revoked. Another job's draft stays while that
  /// job lives: on a disk that the submitter does not share, jobs do not take turns.
  void remove(const std::vector<std::string>& names) const;

  /// When this returns, no Trash that was made before can remove anything from `folder`.
  static void revoke_all(const OwnFolder& folder);

 private:
  OwnFolder folder_;
  std::string name_;
  OwnFolder trash_;
};

}  // namespace tessel::files
