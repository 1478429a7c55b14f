#pragma once

#include "cluster/checkpoint/archive.h"
#include "cluster/checkpoint/store.h"
#include "cluster/net/background.h"
#include "cluster/net/errands.h"
#include "cluster/node/activity.h"
#include "cluster/protocol/world.h"

namespace tessel::node {

/// A node's real store, kept off its loop.
class Disk final : public protocol::Disk {
 public:
  Disk(net::Loop& loop, checkpoint::Store& store, std::vector<std::filesystem::path> other_disks,
       std::shared_ptr<Activity> activity)
      : store_(store),
        other_disks_(std::move(other_disks)),
        activity_(std::move(activity)),
        writer_(loop),
        sweeper_(loop),
        archivers_(loop) {}

  void write_hard_state(const checkpoint::HardState& hard_state, OnWritten then) override;
  void write_commit(const checkpoint::CheckpointId& checkpoint, OnWritten then) override;
  void archive(const protocol::JobTerms& job, const checkpoint::CheckpointId& checkpoint,
               checkpoint::TileRun tiles, const checkpoint::CheckpointId& kept,
               std::function<void()> on_progress, OnWritten then) override;
  void prune(checkpoint::Epoch first, checkpoint::Epoch end) override;
  /// As Store::mend, in its turn. A failure shows at the next write.
  /// The copies come first, so that no record names what is not there.
  void mend(std::function<void()> mend_copies);

 private:
  bool is_mending_ = false;
  void run(std::function<void(Written&)> write, OnWritten then);

  checkpoint::Store& store_;
  std::vector<std::filesystem::path> other_disks_;
  std::shared_ptr<Activity> activity_;
  net::BackgroundThread writer_;
  net::BackgroundThread sweeper_;  // Removing a large file is slow, and no save should wait for it.
  net::Errands archivers_;
};

}  // namespace tessel::node
