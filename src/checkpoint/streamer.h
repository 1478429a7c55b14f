#pragma once

#include <array>
#include <vector>

#include "base/hash.h"
#include "checkpoint/manifest.h"

namespace tessel::checkpoint {

/// Copies a large piece and checksums its parts in one pass over memory.
///
/// The bytes are gathered in a buffer that stays in the nearest cache, hashed there, and written
/// past the caches. A plain copy and hash would also read the destination, twice.
class Streamer {
 public:
  /// `into` starts on a cache line, and has room for whole lines.
  explicit Streamer(std::byte* into) : into_(into) {}

  void add(std::span<const std::byte> bytes);
  /// Returns the hash of each part.
  std::vector<std::uint64_t> finish();

 private:
  void drain();

  alignas(64) std::array<std::byte, 16 << 10> buffer_{};
  std::size_t buffered_ = 0;
  std::byte* into_;
  std::uint64_t done_ = 0;
  Hasher hasher_;
  std::vector<std::uint64_t> hashes_;
};

}  // namespace tessel::checkpoint
