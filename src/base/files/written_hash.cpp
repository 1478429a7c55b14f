#include "base/files/written_hash.h"

#include <fcntl.h>

#include <algorithm>

#include "base/files/fingerprint.h"
#include "base/files/input_file.h"

namespace tessel::files {

WrittenHash::WrittenHash(std::int64_t file_bytes, std::int64_t first_written, bool is_first)
    : file_bytes_(file_bytes) {
  if (!is_first) return;
  for (std::int64_t chunk = 0; chunk * kHashedChunkBytes < first_written; ++chunk) claim(chunk);
  if (file_bytes % kHashedChunkBytes == 0) claim(all_chunks() - 1);  // It is empty.
}

std::int64_t WrittenHash::all_chunks() const { return hashed_chunks_in(file_bytes_); }

void WrittenHash::claim(std::int64_t chunk) {
  ++own_chunks_;
  unhashed_.push_back(chunk);
}

void WrittenHash::add(std::int64_t offset, std::span<const std::byte> bytes) {
  while (!bytes.empty()) {
    const std::int64_t chunk = offset / kHashedChunkBytes, end = (chunk + 1) * kHashedChunkBytes;
    const auto piece = bytes.first(std::min(std::ssize(bytes), end - offset));
    if (offset % kHashedChunkBytes == 0) {
      claim(chunk);
      hasher_.emplace(chunk);
      next_ = offset;
    }
    if (hasher_ && offset == next_) {
      hasher_->add(piece);
      next_ += std::ssize(piece);
      if (next_ == std::min(end, file_bytes_)) {
        sum_ += hasher_->value();
        hasher_.reset();
        unhashed_.pop_back();
      }
    }
    offset += std::ssize(piece);
    bytes = bytes.subspan(piece.size());
  }
}

std::uint64_t WrittenHash::finish(const std::string& path) {
  if (unhashed_.empty()) return sum_;
  const InputFile file = FileDescriptor::open(path, O_RDONLY);
  std::uint64_t sum = sum_;
  for (const std::int64_t chunk : unhashed_) sum += hash_chunks(file, chunk, chunk + 1);
  return sum;
}

}  // namespace tessel::files
