#pragma once

#include <filesystem>

#include "net/loop.h"
#include "node/activity.h"
#include "node/bulk.h"
#include "protocol/messages.h"

namespace tessel::node {

extern std::vector<int> lane_cores;

/// Makes a machine's copies during one epoch. Each write of its own workers' tiles goes to its disk
/// and to its partner at the same time, and the writes that come from the seat before go to its
/// disk too. Each of those three streams has a few threads, so that no one write holds up the
/// others.
///
/// Destroying it does not wait for the threads, which may be stuck in a slow disk. All that they
/// can still touch is the unsaved part of this epoch's own files.
class Copier {
 public:
  /// These are called on the loop, and not after the copier is destroyed.
  struct Handlers {
    std::function<void(checkpoint::TileRun, std::int64_t iteration)> on_synced;
    std::function<void(protocol::Fault::Kind, std::string)> on_failure;
  };

  Copier(net::Loop& loop, const std::filesystem::path& store, checkpoint::CopyName own,
         checkpoint::CopyName guarded, std::shared_ptr<Activity> activity, Handlers handlers);
  ~Copier();

  void connect(const protocol::Dock& partner);
  void ship(std::vector<checkpoint::Write> writes);
  /// Takes a connection that delivers `copy`, unless that is not the one it guards.
  void receive(const checkpoint::CopyName& copy, FileDescriptor socket);

 private:
  class Shared;
  std::shared_ptr<Shared> shared_;
};

}  // namespace tessel::node
