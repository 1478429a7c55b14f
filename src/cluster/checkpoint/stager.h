#pragma once

#include <chrono>
#include <map>

#include "base/job/host.h"
#include "cluster/checkpoint/copy.h"
#include "cluster/checkpoint/packing.h"
#include "cluster/checkpoint/shared_mapping.h"

namespace tessel::checkpoint {

/// Where a parcel's bytes are in a worker's staging memory.
struct Shelf {
  std::uint64_t offset = 0;
  std::uint64_t memory_bytes = 0;  // The size of that memory.
  int slot = -1;  // In the ring, if there is one. Otherwise the bytes stay until they are saved.
  TESSEL_FIELDS(offset, memory_bytes, slot)
};

/// A worker's end of checkpoints. It packs the worker's tile images into memory that its node
/// shares, from where they go to both disks without another copy.
///
/// If there is room, that memory takes a whole checkpoint, and the worker goes on while it is
/// written. Otherwise it is a ring of a few parcels, and the worker waits for the disks.
class Stager {
 public:
  static constexpr int kRingSlots = 4;
  static constexpr std::uint64_t kRingBytes = kRingSlots * Parcel::kMaxBytes;

  class Node {
   public:
    virtual ~Node() = default;
    /// Whether the worker can afford so many more bytes of memory.
    virtual bool has_room_for(std::uint64_t bytes) = 0;
    virtual void post(Parcel parcel, const Shelf& shelf) = 0;
    /// Waits until the node has no more use for the last parcel in this slot of the ring.
    virtual void await_slot(int slot) = 0;
  };

  /// The staging memory is that of the memory file `file`, from `offset` on. `most_bytes` hold a
  /// ring at least.
  Stager(Epoch epoch, int file, std::uint64_t offset, std::uint64_t most_bytes = UINT64_MAX)
      : epoch_(epoch), file_(file), offset_(offset), most_bytes_(most_bytes) {}

  /// Packs, checksums and posts the pieces that have changed. The last checkpoint must have been
  /// saved. Optional pieces are left out if they are more than a few, except for about `allowance`
  /// bytes of those that the last snapshot had too.
  /// If the snapshot has been made a shortcut, those of the last ordinary checkpoint stay too.
  void stage(Point point, const job::Snapshot& snapshot, Node& node, std::uint64_t allowance = 0);
  /// For the pieces that it packs from now on.
  void set_effort(packing::Effort effort) { effort_ = effort; }
  /// Whether the last checkpoint has that piece, with those bytes.
  bool has_stored(int tile, const job::Snapshot::Piece& piece) const;
  /// The memory that it may yet need for the optional pieces that it has left out.
  std::uint64_t memory_to_come() const { return std::min(left_out_bytes_, kRingBytes); }

  /// The images of `tiles`, which read from `copy` when they are opened. They throw a WorldError if
  /// it is not intact, as this does.
  std::vector<job::SavedImage> load(std::shared_ptr<CopyReader> copy,
                                    const CheckpointId& checkpoint, TileRun tiles);
  /// The worker does not go on from this piece that was loaded.
  void pass_over(int tile, std::uint64_t key) { known_.at({tile, key}).is_passed_over = true; }
  /// Makes what was loaded a checkpoint of this epoch too, where it lies.
  void stage_loaded(Node& node);

 private:
  struct Known {
    std::uint64_t version = 0, bytes = 0;
    std::vector<Part> parts;  // As they are when kept. None if it has been left out.
    /// If it was loaded, it has no version, and this reads it.
    std::function<ByteSource()> open;
    std::chrono::steady_clock::time_point stored_at = std::chrono::steady_clock::now();
    bool is_passed_over = false;
  };
  using Key = std::pair<int, std::uint64_t>;  // A tile, and a piece's key.
  struct Offer {
    int tile = 0;
    const job::Snapshot::Piece* piece = nullptr;
    bool has_lasted = false;  // Since the last snapshot.
  };

  /// Null unless the piece may stay where the last checkpoint has it.
  const Known* unchanged(int tile, const job::Snapshot::Piece& piece) const;
  std::vector<Offer> choose(const std::vector<Offer>& offers, std::uint64_t allowance);
  void stage_optional(const std::vector<Offer>& chosen, bool through_ring, Node& node);
  std::vector<Part> encode(int tile, const job::Snapshot::Piece& piece, Node& node);
  void post(Node& node);
  void renew_if_due();
  void reserve(std::uint64_t bytes, Node& node);

  Epoch epoch_;
  int file_;
  std::uint64_t offset_, most_bytes_;
  packing::Effort effort_ = packing::Effort::quick;
  SharedMapping memory_;
  Parcel parcel_;  // That is being filled, or that keeps what was loaded.
  Shelf shelf_;
  struct {
    std::uint64_t checkpoints = 0, bytes = 0;
    std::chrono::steady_clock::time_point start = std::chrono::steady_clock::now();
  } since_renewal_;
  std::map<Key, Known> known_;
  std::uint64_t left_out_bytes_ = 0;
};

}  // namespace tessel::checkpoint
