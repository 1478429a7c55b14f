// A disk that can be slow, full or torn, in place of node/disk.h.
#pragma once

#include <array>

#include "cluster/checkpoint/copy.h"
#include "simulator/network.h"
#include "simulator/referee.h"

namespace tessel::simulator {

/// One checkpoint of one share of the tiles.
struct Image {
  CheckpointId checkpoint;
  std::vector<std::uint64_t> values;
  std::map<std::int64_t, std::string> lines;  // Not yet logged. Only in the share of tile 0.
  bool intact = true;
  std::uint64_t input = 0;          // The hash of what the job has read. Likewise.
  std::vector<std::int64_t> tuned;  // The iteration after which each change was made. Likewise.
};

/// All that survives a node. It may be copied, to be put back later as an old disk.
struct DiskContents {
  checkpoint::HardState hard_state;
  CheckpointId committed;
  std::optional<protocol::UnheardStop> stop;
  using Copies = std::map<checkpoint::CopyName, std::array<Image, 2>>;
  Copies copies;
  /// For an adopted copy, the epoch that made its file. All the names of a file change together.
  std::map<checkpoint::CopyName, Epoch> made_in;

  checkpoint::HardState read_hard_state() const;
  Epoch maker_of(const checkpoint::CopyName& name) const;
  /// Under all the names of that file.
  void put(const checkpoint::CopyName& name, int slot, const Image& image);
};

/// The shared directory, as in checkpoint/archive.h.
class Archive {
 public:
  using Shares = std::map<TileRun, Image>;

  void add(TileRun tiles, const Image& image, int all_tiles, const CheckpointId& kept);
  Shares shares_of(const CheckpointId& checkpoint) const;
  std::vector<CheckpointId> whole(int all_tiles) const;
  /// Leaves its files in place, but unreadable.
  void damage(const CheckpointId& checkpoint);

  bool hangs = false;

 private:
  std::map<CheckpointId, Shares> checkpoints_;
};

struct Drive {
  DiskContents contents;
  bool full = false;
  bool old = false;  // It was rolled back, and has been given no record since.
  Time latency{};
  int slowdown = 1;
  Time stalled{}, last_used{};  // The former by chance, and not yet made up for.
};

/// A node's use of its host's drive. A write that is under way when the node dies may be lost or
/// may last, and an image may be torn.
class FakeDisk final : public protocol::Disk {
 public:
  FakeDisk(Clock& clock, Process& process, Drive& drive, Archive& archive, Referee& referee);

  void write_hard_state(const checkpoint::HardState& hard_state, OnWritten then) override;
  void write_commit(const CheckpointId& checkpoint, OnWritten then) override;
  void archive(const protocol::JobTerms&, const CheckpointId&, TileRun, const CheckpointId& kept,
               Watch watch, OnWritten then) override;
  void prune(Epoch first, Epoch end) override;

  /// Gives its copy of `from` that name too, if it has an intact one.
  void adopt(const CheckpointId& from, const checkpoint::CopyName& name);
  /// Overwrites the image that was not written or adopted last, and says whether that could be
  /// done.
  void write_image(TileRun tiles, Image image, std::function<void(bool)> then);
  const Image* read_image(const CheckpointId& checkpoint, TileRun tiles) const;
  DiskContents::Copies& copies() { return drive_.contents.copies; }
  bool is_full() const { return drive_.full; }
  bool is_old() const { return drive_.old; }
  bool busy() const { return pending_ > 0; }
  Time time_busy() const;

 private:
  /// How long a write takes that usually takes so long.
  Time draw_duration(Time usual);
  void count_pending(int more);
  void in_order(Action write, OnWritten then);

  Clock& clock_;
  Process& process_;
  Drive& drive_;
  Archive& archive_;
  Referee& referee_;
  Time free_at_{};
  int pending_ = 0;
  Time time_busy_{}, counted_at_{};
  std::map<TileRun, Epoch> adopters_;  // No write of an earlier epoch lands after an adoption.
  std::map<checkpoint::CopyName, int> first_slots_;  // Of adopted copies, until they are written.
};

}  // namespace tessel::simulator
