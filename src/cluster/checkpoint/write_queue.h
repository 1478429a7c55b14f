#pragma once

#include <condition_variable>
#include <map>
#include <mutex>

#include "cluster/checkpoint/copy.h"

namespace tessel::checkpoint {

/// The writes that wait for one copy's disk. Each worker's come by themselves, but a disk takes a
/// few large requests much sooner than many small ones, so neighbours leave together.
class WriteQueue {
 public:
  void push(Write write);
  /// Writes that are adjacent in the file, in order. Waits until there are enough to be worth the
  /// disk's while, or all of a checkpoint's have come. Empty once it is closed.
  std::vector<Write> pop();
  void close();

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  std::multimap<std::uint64_t, Write> writes_;  // By offset.
  std::uint64_t bytes_ = 0;
  WriteCount count_;
  bool draining_ = false, closed_ = false;
};

}  // namespace tessel::checkpoint
