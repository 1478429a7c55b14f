#pragma once

#include "cluster/checkpoint/copy.h"

namespace tessel::checkpoint {

/// Turns the parcels of one machine's workers into the writes that make one copy. Each of the two
/// holders has its own, so their files need not be alike.
///
/// A checkpoint must be saved before the next begins.
class Planner {
 public:
  /// For a new file.
  explicit Planner(TileRun tiles);
  /// For a file in which this checkpoint is the last one saved.
  explicit Planner(const CopyReader::Found& saved);

  /// `owner` keeps the parcel's `bytes` there. After the last parcel of a checkpoint, the writes
  /// include its manifest and its superblock. Throws a WorldError if the parcel does not belong.
  std::vector<Write> add(const Parcel& parcel, std::span<const std::byte> bytes,
                         const std::shared_ptr<const void>& owner);

  /// Lists a parcel of optional parts, whose bytes can be written later. Returns their offset.
  std::uint64_t list(const Parcel& parcel);
  /// Whether that place is still theirs.
  bool still_lists(const Parcel& parcel, std::uint64_t offset) const;

  /// Takes the optional parts out of this checkpoint, if it is not yet whole, and of all later
  /// ones. Returns where they lay.
  Gaps forget_optional();
  /// What neither the saved checkpoint nor the one that is being written has any use for so far.
  Gaps unused() const;

 private:
  /// Null if it is optional, and this copy lacks it.
  const Part* kept(const Part& part) const;
  void finish(std::vector<Write>& writes);
  Write write_of(std::uint64_t offset, std::span<const std::byte> bytes);
  std::uint64_t allocate(std::uint64_t bytes, std::uint64_t wanted);

  Manifest manifest_, previous_;
  int tiles_done_ = 0;
  int slot_ = 0;  // Of the next superblock.
  std::uint64_t writes_ = 0, last_end_ = 0;
  Gaps gaps_;       // Where nothing saved is.
  Gaps left_over_;  // Of those, when the last checkpoint was planned. It may not be saved yet.
  Gaps forgotten_;  // Since then. Writes to those places may still be under way.
};

}  // namespace tessel::checkpoint
