// Checkpoints in a shared directory, for a job that moves to other machines. Each is a directory of
// copies, in which each file appears whole or not at all.
#pragma once

#include <filesystem>
#include <functional>

#include "cluster/checkpoint/copy.h"

namespace tessel::checkpoint {

class Archive {
 public:
  /// `tiles` is how many the job has.
  Archive(std::filesystem::path directory, int tiles)
      : directory_(std::move(directory)), tiles_(tiles) {}

  std::filesystem::path directory_of(const CheckpointId& checkpoint) const;

  /// The checkpoints of which all tiles are there, in order. Only reading them proves them intact.
  std::vector<CheckpointId> whole() const;
  /// The furthest of those, or iteration 0.
  CheckpointId latest() const;

  /// Adds the tiles of `checkpoint` that are in `copy`, checking each part. Whoever
  /// adds tile 0 first removes all checkpoints but the latest and `proven`. Throws a WorldError.
  /// If they do not fit, the other machines' tiles of `checkpoint` are removed too.
  void add(const CheckpointId& checkpoint, CopyReader& copy,
           const std::function<void()>& after_each_part, const CheckpointId& proven = {}) const;

 private:
  std::vector<CheckpointId> checkpoints() const;

  std::filesystem::path directory_;
  int tiles_;
};

}  // namespace tessel::checkpoint
