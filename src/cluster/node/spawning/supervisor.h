#pragma once

#include "cluster/net/connection.h"
#include "cluster/node/spawning/zygote.h"
#include "cluster/node/workers/worker_messages.h"

namespace tessel::node {

/// Starts one machine's workers and watches them until they end, for a node and for a run on one
/// machine alike. A worker that crashes, is killed or freezes is reported as if it had said
/// `Failed`.
class Supervisor {
 public:
  /// The first two may destroy the supervisor.
  struct Handlers {
    /// `index` counts the workers of this machine.
    std::function<void(int index, WorkerMessage)> on_message;
    /// All have ended or been killed, and all that the first one said has been passed on.
    net::Callback on_gone = [] {};
    /// One has ended or is frozen. Returns whether to report that.
    std::function<bool(int index)> on_end = [](int) { return true; };
  };

  /// Throws a WorldError if they cannot all be started.
  Supervisor(net::Loop& loop, Zygote& zygote, const Zygote::Batch& batch, int first_rank,
             Handlers handlers);
  ~Supervisor() { zygote_.kill_workers(); }

  const std::vector<int>& pids() const { return pids_; }
  /// Does nothing if that worker has gone.
  void answer(int index, const std::string& frame);
  /// Sends it a short frame at once, with copies of these. Likewise.
  void hand(int index, std::span<const FileDescriptor> descriptors, const std::string& frame = "");
  /// As in Zygote. Nothing more is heard of the old one.
  void replace(int index, const Zygote::Batch& batch);
  /// For the reports.
  void number_from(int first_rank) { first_rank_ = first_rank; }
  /// No end is reported after this.
  void kill();

 private:
  void watch(int index, SpawnedWorker worker);
  void ended(const WorkerEnd& end);
  void watch_for_frozen();
  void tell_if_gone();

  net::Loop& loop_;
  Zygote& zygote_;
  int first_rank_;
  Handlers handlers_;
  std::vector<int> pids_, sockets_, seconds_stopped_;
  std::vector<std::unique_ptr<net::Connection>> channels_;  // Null once closed.
  int living_;
  net::Wait watch_;
};

}  // namespace tessel::node
