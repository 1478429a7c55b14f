// An input's hash (fingerprint.h) is a sum over chunks. Those that a reading goes through in order
// are hashed in passing, so only the others need to be read again.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>

#include "base/hash.h"

namespace tessel::files {

using ChunkHashes = std::map<std::int64_t, std::uint64_t>;  // By the chunks' numbers.

class ReadHash {
 public:
  /// How the bytes of a file, or the values of a dataset, are cut. The last chunk may be short.
  struct Cuts {
    std::int64_t bytes = 0, chunk_bytes = 1, chunks = 0;
  };

  /// Readings may overlap, repeat and jump.
  void add(const Cuts& cuts, std::int64_t offset, std::span<const std::byte> bytes);

  [[nodiscard]] const ChunkHashes& hashes() const { return hashes_; }
  /// 0 if nothing has been read.
  [[nodiscard]] std::int64_t all_chunks() const { return all_chunks_; }

 private:
  ChunkHashes hashes_;
  std::int64_t all_chunks_ = 0;
  std::optional<Hasher> hasher_;
  std::int64_t next_ = 0;  // The offset that it needs.
};

}  // namespace tessel::files
