// How the tile images of one checkpoint lie in memory and in a file.
#pragma once

#include <cstddef>
#include <map>
#include <span>
#include <string_view>

#include "base/job/host.h"
#include "base/large_memory.h"
#include "base/rounding.h"
#include "base/stored_format.h"
#include "cluster/checkpoint/record.h"

namespace tessel::checkpoint {

inline constexpr std::uint64_t kMaxPartBytes = 1 << 20;

/// Writes bypass the page cache, so they are whole pages.
constexpr std::uint64_t whole_pages(std::uint64_t bytes) { return round_up(bytes, kPageBytes); }

/// A piece of a tile's image, or a stretch of a long one, with its own checksum.
struct Part {
  /// In a parcel: it has not changed since the last checkpoint, and stays where it is.
  static constexpr std::uint64_t kKept = ~std::uint64_t{0};

  int tile = 0;
  std::uint32_t index = 0;  // Within its piece.
  std::uint64_t key = 0;
  std::uint64_t offset = 0, bytes = 0, hash = 0;
  std::uint64_t unpacked_bytes = 0;  // Of its whole piece, which is stored as in packing.h.
  TESSEL_FIELDS(tile, index, key, offset, bytes, hash, unpacked_bytes)

  /// Then it is a whole piece. A copy that lacks it, or has it damaged, is still intact.
  bool is_optional() const { return job::is_optional(key); }
};

/// The parts of a tile are consecutive, and so are those of a piece. Offsets are in the file.
struct Manifest {
  CheckpointId checkpoint;
  TileRun tiles;
  std::vector<Part> parts;

  std::span<const Part> parts_of(TileRun run) const;
  std::span<const Part> parts_of(int tile) const { return parts_of({tile, tile + 1}); }
  TESSEL_FIELDS(checkpoint, tiles, parts)
};

/// Some of a worker's parts, on their way to both copies. Offsets are within its bytes. A worker
/// sends one after another, so the disks start while it is still packing.
struct Parcel {
  static constexpr std::uint64_t kMaxBytes = 2 * kMaxPartBytes;

  CheckpointId checkpoint;
  int tiles = 0;            // In a worker's last parcel, how many it has. Otherwise 0.
  std::uint64_t bytes = 0;  // Whole pages.
  std::vector<Part> parts;

  /// Where the next part's bytes go.
  std::uint64_t end() const { return round_up(end_, 64); }
  bool has_room_for(std::uint64_t more) const { return end() + more <= kMaxBytes; }
  /// Puts the part at `end`, unless it is kept.
  void add(Part part);
  /// Whether it has bytes, and all are of optional parts. Those never share a parcel with others.
  bool is_optional() const;
  TESSEL_FIELDS(checkpoint, tiles, bytes, parts)

  std::uint64_t end_ = 0;
};

/// The first two pages of a copy's file are superblocks, used in turn, each of which leads to a
/// manifest.
struct Superblock {
  std::uint64_t own_hash = 0;  // Of the fields below.
  Epoch epoch;
  std::uint64_t point = 0;                        // As a word.
  std::uint64_t offset = 0, bytes = 0, hash = 0;  // Of the manifest.
  std::uint64_t format = kStoredFormat;  // The seed of `own_hash`. All formats start like this.

  CheckpointId checkpoint() const { return CheckpointId::at(epoch, Point::from_word(point)); }

  static constexpr std::uint64_t kEnd = 2 * kPageBytes;
  static Superblock of(const Manifest& manifest, std::string_view encoded, std::uint64_t offset);
  /// Nothing unless `page` starts with an intact superblock. May throw OtherFormat.
  static std::optional<Superblock> parse(std::span<const std::byte> page);
};

/// Stretches of whole pages in a file, from start to end. The last has no end.
using Gaps = std::map<std::uint64_t, std::uint64_t>;
inline constexpr std::uint64_t kNoEnd = ~std::uint64_t{0};
/// What a checkpoint leaves free, behind the superblocks.
Gaps gaps_around(const Manifest& manifest, const Superblock& superblock);

std::string encode(const Manifest& manifest);
/// Nothing unless `bytes` are the well-formed manifest that `superblock` leads to.
std::optional<Manifest> decode_manifest(std::string_view bytes, const Superblock& superblock);

}  // namespace tessel::checkpoint
