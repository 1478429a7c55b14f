// How the tile images of one checkpoint lie in memory and in a file.
#pragma once

#include <cstddef>
#include <map>
#include <span>
#include <string_view>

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
};

/// The parts of a tile are consecutive, and so are those of a piece. Offsets are in the file.
struct Manifest {
  CheckpointId checkpoint;
  TileRun tiles;
  std::vector<Part> parts;

  std::span<const Part> parts_of(int tile) const;
  TESSEL_FIELDS(checkpoint, tiles, parts)
};

/// What one worker has put in its staging memory. Offsets are in that memory.
struct Parcel {
  std::int64_t iteration = 0;
  std::uint64_t bytes = 0;  // Whole pages.
  std::vector<Part> parts;
  TESSEL_FIELDS(iteration, bytes, parts)
};

/// Places pieces one after another in staging memory. At least every other megabyte a part starts
/// on a page, where a write may be cut.
class StagingCursor {
 public:
  /// The most that a piece of `bytes` adds, with the gaps.
  static std::uint64_t room_for(std::uint64_t bytes) { return bytes + bytes / 128 + 64; }

  /// Where the next piece goes, if it has at most `bytes`.
  std::uint64_t next(std::uint64_t bytes) const;
  /// Says that a part has been put there, or after the one before in its piece.
  void add(const Part& part);
  /// Whole pages.
  std::uint64_t bytes() const { return whole_pages(end_); }

 private:
  std::uint64_t end_ = 0, last_cut_ = 0;
};

/// The first two pages of a copy's file are superblocks, used in turn, each of which leads to a
/// manifest.
struct Superblock {
  std::uint64_t own_hash = 0;  // Of the fields below.
  CheckpointId checkpoint;
  std::uint64_t offset = 0, bytes = 0, hash = 0;  // Of the manifest.
  std::uint64_t format = kStoredFormat;  // The seed of `own_hash`. All formats start like this.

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
