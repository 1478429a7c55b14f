#pragma once

#include <condition_variable>
#include <map>
#include <mutex>

#include "cluster/checkpoint/copy.h"

namespace tessel::checkpoint {

/// The writes that wait for one copy's disk. A disk takes a few large requests much sooner than
/// many small ones, so neighbours that have come while it was busy leave together. A superblock
/// goes last, so that a node that is killed leaves none that leads to missing parts.
class WriteQueue {
 public:
  void push(std::vector<Write> writes);
  /// Writes that are adjacent in the file, in order. Waits for one. Empty once it is closed.
  std::vector<Write> pop();
  void close();

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  std::multimap<std::uint64_t, Write> writes_;  // By offset, but for superblocks.
  bool closed_ = false;
};

}  // namespace tessel::checkpoint
