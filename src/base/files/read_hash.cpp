#include "base/files/read_hash.h"

#include <algorithm>

namespace tessel::files {

void ReadHash::add(const Cuts& cuts, std::int64_t offset, std::span<const std::byte> bytes) {
  all_chunks_ = cuts.chunks;
  while (!bytes.empty()) {
    const std::int64_t chunk = offset / cuts.chunk_bytes, begin = chunk * cuts.chunk_bytes;
    const std::int64_t end =
        offset + std::min(std::ssize(bytes), begin + cuts.chunk_bytes - offset);
    if (offset == begin && !hashes_.contains(chunk)) {
      hasher_.emplace(chunk);
      next_ = begin;
    }
    if (hasher_ && offset <= next_ && next_ < end) {
      hasher_->add(bytes.subspan(next_ - offset, end - next_));
      next_ = end;
      if (next_ == std::min(begin + cuts.chunk_bytes, cuts.bytes)) {
        hashes_[chunk] = hasher_->value();
        hasher_.reset();
      }
    }
    bytes = bytes.subspan(end - offset);
    offset = end;
  }
}

}  // namespace tessel::files
