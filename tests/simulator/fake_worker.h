#pragma once

#include "cluster/protocol/attendance.h"
#include "simulator/network.h"
#include "simulator/referee.h"

namespace tessel::simulator {

/// The process of a fake crew, in place of node/spawning/worker_pool.h. It takes its time to leave
/// an epoch, goes on talking meanwhile, and may die or hang instead.
class FakeWorker {
 public:
  /// Unless it `may_be_slow`, it is always gone before the next epoch begins.
  FakeWorker(Clock& clock, Process& node, const bool& may_be_slow)
      : clock_(clock), node_(node), may_be_slow_(may_be_slow) {}

  /// Calls `work` once the worker is in that epoch.
  void begin(Epoch epoch, Action work);
  void end();

 private:
  /// Unless the process has been replaced by then.
  void later(Time delay, Action action);
  void replace();
  void call_if_due();

  Clock& clock_;
  Process& node_;
  const bool& may_be_slow_;
  protocol::Attendance attendance_{1};
  int replacements_ = 0;
  Epoch epoch_;  // The node's.
  Action work_;
};

}  // namespace tessel::simulator
