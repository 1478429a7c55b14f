// The hash of a file's bytes (fingerprint.h), taken by its writers as they write, so that the file
// need not be read back. It is a sum over chunks, and a chunk is the business of whoever writes its
// first byte. If he does not write all the rest of it, in order, he reads it when the file is
// whole.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/hash.h"

namespace tessel::files {

class WrittenHash {
 public:
  /// The writers fill the file from `first_written` on, each byte once. One of them `is_first`.
  WrittenHash(std::int64_t file_bytes, std::int64_t first_written, bool is_first);

  void add(std::int64_t offset, std::span<const std::byte> bytes);

  /// This writer's share of the hash, once the file at `path` is whole.
  std::uint64_t finish(const std::string& path);

  /// The chunks that are this writer's business. Those of all must add up to `all_chunks`.
  [[nodiscard]] std::int64_t own_chunks() const { return own_chunks_; }
  [[nodiscard]] std::int64_t all_chunks() const;

 private:
  void claim(std::int64_t chunk);

  std::int64_t file_bytes_, own_chunks_ = 0;
  std::uint64_t sum_ = 0;
  std::vector<std::int64_t> unhashed_;  // The last is that of `hasher_`, if there is one.
  std::optional<Hasher> hasher_;
  std::int64_t next_ = 0;  // The offset that it needs.
};

}  // namespace tessel::files
