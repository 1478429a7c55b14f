#pragma once

#include <filesystem>

#include "cluster/checkpoint/bulk.h"
#include "cluster/net/loop.h"
#include "cluster/node/activity.h"
#include "cluster/node/workers/board.h"
#include "cluster/protocol/messages.h"

namespace tessel::node {

/// Makes a machine's copies during one epoch. Its own workers' parcels go to its disk and to its
/// partner at the same time, and the writes that come from its ward go to its disk too.
///
/// Workers move in step, so whatever interrupts one holds up all. The work is therefore cut into
/// lanes, each with a thread that a worker wakes to send its parcel, and one that receives: all
/// workers are then interrupted at the same moment, and briefly. See journal/checkpoint-speed.md.
///
/// Destroying it does not wait for the threads, which may be stuck in a slow disk. All that they
/// can still touch is the unsaved part of this epoch's own files.
class Copier {
 public:
  struct Setting {
    std::filesystem::path store;
    std::vector<std::filesystem::path> other_disks;
    checkpoint::CopyName own, guarded;
    std::shared_ptr<Activity> activity;
  };
  /// These are called on the loop, and not after the copier is destroyed.
  struct Handlers {
    std::function<void(checkpoint::TileRun, std::int64_t iteration, protocol::Pace)> on_synced;
    std::function<void(protocol::Fault::Kind, std::string)> on_failure;
  };

  Copier(net::Loop& loop, Setting setting, Handlers handlers);
  ~Copier();

  /// The epoch has begun from this checkpoint. Until then nothing is written.
  void begin(const checkpoint::CheckpointId& from);
  /// From now on, saves the parcels that are posted on `board`.
  void serve(std::shared_ptr<Board> board, const protocol::DockAddress& partner);
  /// Takes a connection that delivers `copy`, unless that is not the one it guards.
  void receive(const checkpoint::CopyName& copy, FileDescriptor socket);
  /// Has a thread write anew any file of the two copies that was removed. See CopyWriter::mend.
  void look_at_copies();
  /// Whether one was, and is not mended yet.
  bool lacks_copies() const;

 private:
  class Shared;
  std::shared_ptr<Shared> shared_;
};

}  // namespace tessel::node
