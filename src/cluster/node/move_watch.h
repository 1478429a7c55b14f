// Tells `rm -r` of a running job's directory from `mv` to another file system.
//
// Both remove the directory, but a job that was moved can resume, and needs its checkpoints. Only a
// copy opens the directory's files. So a node keeps a small file there that Tessel never opens,
// and has the kernel report any opening of it.
#pragma once

#include "base/own_folder.h"

namespace tessel::node {

class MoveWatch {
 public:
  MoveWatch() = default;
  explicit MoveWatch(const OwnFolder& job);

  /// Whether that file was removed without having been opened. It never says so on a file server,
  /// where another machine may have copied it unseen. Ask only once.
  bool rules_out_a_move();

 private:
  FileDescriptor events_;  // Empty if it cannot watch.
};

}  // namespace tessel::node
