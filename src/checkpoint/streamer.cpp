#include "checkpoint/streamer.h"

#include <algorithm>
#include <atomic>
#include <cstring>
#include <utility>

#ifdef __SSE2__
#include <emmintrin.h>
#endif

namespace tessel::checkpoint {
namespace {

void copy_past_caches(std::byte* to, const std::byte* from, std::size_t bytes) {
#ifdef __SSE2__
  for (std::size_t at = 0; at < bytes; at += sizeof(__m128i)) {
    _mm_stream_si128(reinterpret_cast<__m128i*>(to + at),
                     _mm_load_si128(reinterpret_cast<const __m128i*>(from + at)));
  }
#else
  std::memcpy(to, from, bytes);
#endif
}

}  // namespace

void Streamer::add(std::span<const std::byte> bytes) {
  while (!bytes.empty()) {
    std::size_t taken = std::min(bytes.size(), buffer_.size() - buffered_);
    std::memcpy(buffer_.data() + buffered_, bytes.data(), taken);
    bytes = bytes.subspan(taken);
    if ((buffered_ += taken) == buffer_.size()) drain();
  }
}

void Streamer::drain() {
  static_assert(max_part_bytes % sizeof buffer_ == 0);
  copy_past_caches(into_ + done_, buffer_.data(), buffered_);
  hasher_.add(std::span(buffer_).first(buffered_));
  done_ += std::exchange(buffered_, 0);
  if (done_ % max_part_bytes == 0) hashes_.push_back(std::exchange(hasher_, Hasher()).value());
}

std::vector<std::uint64_t> Streamer::finish() {
  if (buffered_ > 0) drain();
  if (done_ % max_part_bytes != 0) hashes_.push_back(hasher_.value());
  std::atomic_thread_fence(std::memory_order_seq_cst);  // Such stores are not ordered otherwise.
  return std::move(hashes_);
}

}  // namespace tessel::checkpoint
