#pragma once

#include "cluster/checkpoint/archive.h"
#include "cluster/checkpoint/store.h"
#include "cluster/net/background.h"
#include "cluster/net/errands.h"
#include "cluster/node/held_copy.h"
#include "cluster/protocol/world.h"

namespace tessel::node {

/// A node's real store, kept off its loop.
class Disk final : public protocol::Disk {
 public:
  Disk(net::Loop& loop, checkpoint::Store& store, std::shared_ptr<CopyStore> copies)
      : store_(store),
        copies_(std::move(copies)),
        writer_(loop),
        sweeper_(loop),
        archivers_(loop) {}

  void write_hard_state(const checkpoint::HardState& hard_state, OnWritten then) override;
  void write_commit(const checkpoint::CheckpointId& checkpoint, OnWritten then) override;
  void archive(const protocol::JobTerms& job, const checkpoint::CheckpointId& checkpoint,
               checkpoint::TileRun tiles, const checkpoint::CheckpointId& kept, Watch watch,
               OnWritten then) override;
  void prune(checkpoint::Epoch first, checkpoint::Epoch end) override;
  /// Opens the copies that earlier nodes have left, so that they too can be mended.
  void open_earlier_copies();
  /// Writes anew, in its turn, what a cleaner has removed. A failure shows at the next write.
  void mend();
  /// The same, and waits for it. The node's open files go with the node.
  void mend_before_leaving();

 private:
  bool is_mending_ = false;
  void mend_now();
  void run(std::function<void(Written&)> write, OnWritten then);

  checkpoint::Store& store_;
  std::shared_ptr<CopyStore> copies_;
  net::BackgroundThread writer_;
  net::BackgroundThread sweeper_;  // Removing a large file is slow, and no save should wait for it.
  net::Errands archivers_;
  /// Tells those that work beside the workers to leave the archive to one that is awaited.
  std::shared_ptr<std::atomic<bool>> gives_way_ = std::make_shared<std::atomic<bool>>();
};

}  // namespace tessel::node
