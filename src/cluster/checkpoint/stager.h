#pragma once

#include <chrono>
#include <map>

#include "base/errors.h"
#include "base/job/host.h"
#include "cluster/checkpoint/copy.h"
#include "cluster/checkpoint/shared_mapping.h"

namespace tessel::checkpoint {

/// Every copy of some tile could be read, and none was intact.
struct Damaged : WorldError {
  using WorldError::WorldError;
};

/// A copy from which some tiles may be loaded. It is opened only if it is needed.
struct Origin {
  TileRun tiles;
  std::function<std::unique_ptr<CopyReader>()> open;
};

/// A worker's end of checkpoints. It puts the worker's tile images in memory that its node shares,
/// from where they go to both disks without another copy.
class Stager {
 public:
  /// The staging memory is that of the memory file `file`, from `offset` on.
  Stager(int file, std::uint64_t offset) : file_(file), offset_(offset) {}

  /// Packs and checksums the pieces that have changed. The last parcel must have been saved.
  Parcel stage(std::int64_t iteration, const job::Snapshot& snapshot);

  /// Reads and checks `tiles`, each part from the first of `origins` that has it intact. The parcel
  /// is ready to be saved again. Throws `Damaged`, or a WorldError if a copy was out of reach.
  Parcel load(
      const CheckpointId& checkpoint, TileRun tiles, const std::vector<Origin>& origins,
      const std::function<void()>& after_each_part = [] {});
  /// What `load` has read. It is valid until the next `stage`.
  std::vector<job::SavedImage> images(const Parcel& loaded, TileRun tiles);

 private:
  struct Known {
    std::uint64_t version = 0, bytes = 0;
    std::vector<Part> parts;  // As they are when kept.
  };
  /// Null unless the piece may stay where the last checkpoint has it.
  const Known* unchanged(int tile, const job::Snapshot::Piece& piece) const;
  void renew_if_due();
  void reserve(std::uint64_t bytes);

  int file_;
  std::uint64_t offset_;
  SharedMapping memory_;
  struct {
    std::uint64_t parcels = 0, bytes = 0;
    std::chrono::steady_clock::time_point start = std::chrono::steady_clock::now();
  } since_renewal_;
  std::map<std::pair<int, std::uint64_t>, Known> known_;  // By tile and key.
};

}  // namespace tessel::checkpoint
