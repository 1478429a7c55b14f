// A copy is one file with one machine's share of the tiles, for one epoch:
//
//   superblock 0 | superblock 1 | parts and manifests, wherever there was room
//
// It holds the last saved checkpoint and the one being written, which overwrites only what the
// saved one does not use. Nothing orders the writes of a checkpoint, because no record names it
// until all are synced. A later epoch may adopt the file (gathering.h). Only the superblocks of the
// epoch in a file's name count as held under that name.
#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>
#include <shared_mutex>

#include "base/file.h"
#include "cluster/checkpoint/manifest.h"

namespace tessel::checkpoint {

struct CopyName {
  Epoch epoch;
  TileRun tiles;

  std::string file_name() const;
  auto operator<=>(const CopyName&) const = default;
};

/// In order. Throws a WorldError if the directory is there, and cannot be listed.
std::vector<CopyName> copies_in(const std::filesystem::path& directory);

/// Reads a copy, here or on another machine.
class CopyReader {
 public:
  virtual ~CopyReader() = default;

  /// False if the copy has no such bytes. Throws a WorldError if it is out of reach just now.
  virtual bool read(std::uint64_t offset, std::span<std::byte> into) = 0;
  /// These bytes will probably be read next, after any others that have been named so.
  virtual void expect_read(std::uint64_t /*offset*/, std::uint64_t /*bytes*/) {}

  struct Found {
    int slot = 0;  // Of its superblock.
    Superblock superblock;
    Manifest manifest;
  };
  /// Nothing unless the checkpoint's superblock and manifest are intact.
  std::optional<Found> find(const CheckpointId& checkpoint);
  /// Those that are intact.
  std::vector<Superblock> superblocks();
  std::optional<Manifest> manifest(const Superblock& superblock);
  std::optional<Manifest> manifest(const CheckpointId& checkpoint);
  /// False unless the checksum is right.
  virtual bool read_part(const Part& part, std::span<std::byte> into);
};

/// A file that is missing, or gives errors when it is read, is a copy without those bytes. Throws a
/// WorldError if it is there, and cannot be opened just now.
std::unique_ptr<CopyReader> read_copy(const std::filesystem::path& file);
/// The same, given the copy's file on each disk.
std::unique_ptr<CopyReader> read_stripes(std::span<const std::filesystem::path> files);

/// Whole pages for one stretch of a copy.
struct Write {
  static constexpr std::uint64_t kMaxBytes = 4 << 20;

  Point point;
  std::uint64_t offset = 0;
  std::uint64_t count = 0;  // On one of a checkpoint's writes, how many there are. Otherwise 0.
  std::span<const std::byte> bytes;
  std::shared_ptr<const void> owner;  // Of `bytes`.
  /// With `count`: all that it takes in the file, kept or not, without and of its optional parts.
  std::uint64_t checkpoint_bytes = 0, optional_bytes = 0;

  std::uint64_t end() const { return offset + bytes.size(); }
};

/// Takes a copy's writes from several threads, in any order, one checkpoint after another.
class CopyWriter {
 public:
  /// Why a full disk matters. The copy's own unused blocks would serve a write, but not a claim.
  enum class Need { write, claim };
  using Reclaim = std::function<void(Point point, Need)>;

  /// `other_disks` are directories that share the bytes with the file's own. See stripes.h.
  /// If a disk is full, `reclaim` is told which point is being written, and may make room.
  explicit CopyWriter(
      std::filesystem::path file, std::span<const std::filesystem::path> other_disks = {},
      Reclaim reclaim = [](Point, Need) {});

  /// Opens files that have been linked from those of another copy. Throws a WorldError unless they
  /// are still those, since a writer would otherwise begin an empty one.
  void take_over(const std::filesystem::path& earlier_name);

  /// Opens the files of an earlier node's copy, only so that `mend` can write them anew. Null if
  /// any is missing, or is not on this node's disks. May throw a WorldError.
  static std::shared_ptr<CopyWriter> for_mending(
      const std::filesystem::path& file, std::span<const std::filesystem::path> other_disks);

  /// Claims so much of the disks for this copy, while `point` is being written. Throws a
  /// WorldError if they lack it. `bytes` is asked anew at each step, since making room lowers it.
  void reserve(const std::function<std::uint64_t()>& bytes, Point point);

  /// Bytes that will be read `soon` go through the page cache.
  enum class Use : std::uint8_t { soon, later };
  /// The writes are adjacent, and in order. True if they were the last of a checkpoint's, and all
  /// are now synced. Throws a WorldError if the disk is full or fails.
  bool write(std::span<const Write> run, Use use = Use::later);

  /// For bytes that no checkpoint waits for. The next one syncs them.
  void fill_in(const Write& write);

  /// Whether a file that it has open is no longer at its path.
  bool is_removed();
  /// A cleaner of old files takes only the name of a file that is open. This writes all its bytes
  /// to a new file of that name, and syncs them. Throws a WorldError if it cannot.
  void mend();
  /// Its epoch has ended. From now on a file that is put in its place, as from a backup, stays.
  void finish() { is_finished_ = true; }
  /// From now on nothing is mended, since the files may be removed on purpose.
  void retire() { is_retired_ = true; }

 private:
  struct File {
    std::filesystem::path path;
    FileDescriptor descriptor;
    std::uint64_t size = 0;
  };

  void open();
  void reclaiming_if_full(Point point, Need need, const std::function<void()>& work);
  void put(std::span<const Write> run, Use use = Use::later);
  FileDescriptor open_on(std::size_t disk) const;
  bool is_removed(std::size_t disk) const;
  void make_room(File& file, std::uint64_t end);
  /// False if a file has been removed.
  bool sync();

  Reclaim reclaim_;
  std::shared_mutex descriptors_;  // Held alone to replace them. It comes before `mutex_`.
  std::atomic<bool> is_finished_ = false, is_retired_ = false;
  std::mutex mutex_;
  std::vector<File> files_;                   // By disk.
  std::uint64_t written_ = 0, expected_ = 0;  // Of this checkpoint's writes; 0 until one tells.
  std::chrono::steady_clock::time_point opened_;
  bool names_are_synced_ = false;
};

}  // namespace tessel::checkpoint
