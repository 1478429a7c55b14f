// A worker's part of a restart point: a copy (checkpoint/copy.h) of its own tiles.
#pragma once

#include "cluster/checkpoint/planner.h"
#include "cluster/checkpoint/stager.h"

namespace tessel::launch {

checkpoint::TileRun tiles_of_worker(int rank, int processes, int tiles);

/// Reads them from the copies in `folder`, however many workers wrote those.
std::vector<job::SavedImage> load_tiles(const std::filesystem::path& folder,
                                        const checkpoint::CheckpointId& point,
                                        checkpoint::TileRun tiles);

/// Writes one epoch's copy. What has not changed since the last point is not written again.
class TileWriter final : private checkpoint::Stager::Node {
 public:
  TileWriter(const std::filesystem::path& folder, checkpoint::CopyName name, int workers);

  checkpoint::Epoch epoch() const { return epoch_; }
  /// Returns once it is synced. The last point must have been recorded. After a WorldError only a
  /// new epoch can go on.
  void write(job::Point point, const job::Snapshot& snapshot);

 private:
  /// So a restart point takes only a few megabytes of memory.
  bool has_room_for(std::uint64_t /*bytes*/) override { return false; }
  void post(checkpoint::Parcel parcel, const checkpoint::Shelf& shelf) override;
  void await_slot(int /*slot*/) override {}
  void expect_room_for(const checkpoint::Write& write);

  std::filesystem::path file_;
  checkpoint::Epoch epoch_;
  int workers_;
  FileDescriptor memory_;
  checkpoint::SharedMapping mapping_;
  checkpoint::Stager stager_;
  checkpoint::Planner planner_;
  /// Open only during a write, or a file that the command has removed would keep its room.
  std::optional<checkpoint::CopyWriter> copy_;
  std::uint64_t file_bytes_ = 0;
};

}  // namespace tessel::launch
