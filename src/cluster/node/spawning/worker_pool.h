#pragma once

#include <optional>

#include "cluster/node/spawning/supervisor.h"
#include "cluster/protocol/attendance.h"

namespace tessel::node {

/// A machine's worker processes, which outlast an epoch by the rules of protocol/attendance.h. One
/// that has died, or is slow to leave its epoch, is replaced by a new process.
class WorkerPool {
 public:
  /// `job` is what each starts with. Throws a WorldError if they cannot all be started.
  WorkerPool(net::Loop& loop, Zygote& zygote, const std::string& job, int count);

  bool suits(const std::string& job, int count) const;
  const std::vector<int>& pids() const { return supervisor_.pids(); }

  /// Has them load the program, long before they are called.
  void warm_up();

  struct Call {
    std::vector<FileDescriptor> shared;  // Each worker gets these.
    int first_rank = 0;
    /// As in Supervisor. It is not called from inside `begin`, or after `end`.
    std::function<void(int index, WorkerMessage)> on_message;
  };
  /// Throws a WorldError if a worker cannot be started.
  void begin(Call call);
  /// The workers must have been told so, on their board.
  void end();

 private:
  void hear(int index, WorkerMessage message);
  void pass_on(int index, WorkerMessage message) const;
  bool note_death(int index);
  void replace(int index);
  /// The same, from the loop. The epoch hears of a failure.
  void replace_or_fail(int index);
  void call_if_due(int index);

  net::Loop& loop_;
  Zygote& zygote_;
  Zygote::Batch batch_;
  protocol::Attendance attendance_;
  Supervisor supervisor_;
  std::optional<Call> call_;
  net::Wait patience_;
};

}  // namespace tessel::node
