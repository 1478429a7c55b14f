#pragma once

#include "cluster/checkpoint/copy.h"

namespace tessel::checkpoint {

/// Turns the parcels of one machine's workers into the writes that make its copy.
///
/// A parcel's writes are given out at once, so that the disk and the network start while other
/// workers are still copying. A checkpoint must be saved before the next begins.
class Planner {
 public:
  Planner(CopyName name, int parcels);

  /// `memory` is the worker's staging memory, which `owner` keeps mapped. After the last parcel of
  /// a checkpoint, the writes include its manifest and its superblock.
  std::vector<Write> add(const Parcel& parcel, std::span<const std::byte> memory,
                         const std::shared_ptr<const void>& owner);

 private:
  void keep(const Part& part);
  void append(std::span<const Part> parts, std::uint64_t start, std::span<const std::byte> stretch,
              const std::shared_ptr<const void>& owner);
  void finish();
  void add_write(std::uint64_t offset, std::span<const std::byte> bytes, std::uint64_t count);
  std::uint64_t allocate(std::uint64_t bytes);

  int parcels_, arrived_ = 0;
  std::uint64_t checkpoints_ = 0, writes_ = 0;
  Manifest manifest_, previous_;
  Gaps gaps_;                                // Where nothing saved is.
  std::uint64_t last_end_ = 0, wanted_ = 0;  // The latter is the least gap that is worth starting.
  std::vector<Write> ready_;
};

}  // namespace tessel::checkpoint
