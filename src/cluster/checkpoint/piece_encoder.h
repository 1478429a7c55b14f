#pragma once

#include <array>
#include <functional>

#include "base/hash.h"
#include "cluster/checkpoint/manifest.h"
#include "cluster/checkpoint/packing.h"

namespace tessel::checkpoint {

/// Packs a piece and checksums its parts in one pass over memory.
///
/// The packed bytes are gathered in a buffer that stays in the nearest cache, hashed there, and
/// written past the caches. A plain copy and hash would also read the destination, twice. But a
/// small piece stays in the caches, where the network and the disk find it sooner.
class PieceEncoder {
 public:
  /// Gives the place, on a cache line, for a part of at most so many bytes.
  using BeginPart = std::function<std::byte*(std::uint64_t most_bytes)>;
  using EndPart = std::function<void(std::uint64_t bytes, std::uint64_t hash)>;

  /// For a piece of `bytes`. It has at least one part.
  PieceEncoder(std::uint64_t bytes, packing::Effort effort, BeginPart begin_part, EndPart end_part);

  void add(std::span<const std::byte> bytes);
  void finish();

 private:
  static constexpr std::size_t kDrainBytes = 8 << 10, kStepBytes = 4 * packing::kBlockBytes;
  static constexpr std::size_t kMostCachedBytes = 256 << 10;

  void pack(std::span<const std::byte> blocks);
  void drain(std::size_t bytes);
  void begin_part();
  void end_part();

  alignas(64) std::array<std::byte, kDrainBytes + packing::bound(kStepBytes)> packed_{};
  std::array<std::byte, packing::kBlockBytes> block_{};  // Begun by the end of one `add`.
  std::size_t in_packed_ = 0, in_block_ = 0;
  std::uint64_t most_bytes_left_;
  bool is_large_;
  packing::Effort effort_;
  BeginPart begin_part_;
  EndPart end_part_;
  std::byte* part_ = nullptr;
  std::uint64_t in_part_ = 0;
  Hasher hasher_;
};

}  // namespace tessel::checkpoint
