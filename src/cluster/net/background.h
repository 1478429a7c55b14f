#pragma once

#include "cluster/net/loop.h"

namespace tessel::net {

/// A thread for work that blocks, such as a disk's, so that a loop never does.
class BackgroundThread {
 public:
  explicit BackgroundThread(Loop& loop);
  /// Waits for the task in hand and drops the rest. No callback is called afterwards.
  ~BackgroundThread();

  /// Runs tasks one at a time, in order. The callback that a task returns, if any, is then called
  /// on the loop. An exception that a task lets out is thrown from the loop's `run`.
  void run(std::function<Callback()> task);

 private:
  struct Thread;
  Loop& loop_;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>(true);
  std::unique_ptr<Thread> thread_;
};

}  // namespace tessel::net
