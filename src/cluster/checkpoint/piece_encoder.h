#pragma once

#include <array>
#include <vector>

#include "base/hash.h"
#include "cluster/checkpoint/manifest.h"
#include "cluster/checkpoint/packing.h"

namespace tessel::checkpoint {

/// Packs a piece and checksums its parts in one pass over memory.
///
/// The packed bytes are gathered in a buffer that stays in the nearest cache, hashed there, and
/// written past the caches. A plain copy and hash would also read the destination, twice.
class PieceEncoder {
 public:
  struct Result {
    std::uint64_t bytes = 0;
    std::vector<std::uint64_t> hashes;  // Of each part. There is at least one.
  };

  /// `into` starts on a cache line, and has room for `packing::bound` of all that is added.
  explicit PieceEncoder(std::byte* into) : into_(into) {}

  void add(std::span<const std::byte> bytes);
  Result finish();

 private:
  static constexpr std::size_t kDrainBytes = 8 << 10, kStepBytes = 4 * packing::kBlockBytes;

  void pack(std::span<const std::byte> blocks);
  void drain(std::size_t bytes);

  alignas(64) std::array<std::byte, kDrainBytes + packing::bound(kStepBytes)> packed_{};
  std::array<std::byte, packing::kBlockBytes> block_{};  // Begun by the end of one `add`.
  std::size_t in_packed_ = 0, in_block_ = 0;
  std::byte* into_;
  Hasher hasher_;
  Result result_;
};

}  // namespace tessel::checkpoint
