#include "cluster/checkpoint/piece_encoder.h"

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

PieceEncoder::PieceEncoder(std::uint64_t bytes, packing::Effort effort, BeginPart begin_part,
                           EndPart end_part)
    : most_bytes_left_(packing::bound(bytes)),
      is_large_(bytes > kMostCachedBytes),
      effort_(effort),
      begin_part_(std::move(begin_part)),
      end_part_(std::move(end_part)) {
  this->begin_part();
}

void PieceEncoder::add(std::span<const std::byte> bytes) {
  while (!bytes.empty()) {
    std::size_t taken = std::min(bytes.size() / block_.size() * block_.size(), kStepBytes);
    if (in_block_ == 0 && taken > 0) {
      pack(bytes.first(taken));
    } else {
      taken = std::min(bytes.size(), block_.size() - in_block_);
      std::memcpy(block_.data() + in_block_, bytes.data(), taken);
      in_block_ = (in_block_ + taken) % block_.size();
      if (in_block_ == 0) pack(block_);
    }
    bytes = bytes.subspan(taken);
  }
}

void PieceEncoder::pack(std::span<const std::byte> blocks) {
  in_packed_ = packing::pack(blocks, packed_.data() + in_packed_, effort_) - packed_.data();
  if (in_packed_ >= kDrainBytes) drain(kDrainBytes);
}

void PieceEncoder::drain(std::size_t bytes) {
  static_assert(kMaxPartBytes % kDrainBytes == 0);
  if (in_part_ == kMaxPartBytes) {
    end_part();
    begin_part();
  }
  if (!is_large_)
    std::memcpy(part_ + in_part_, packed_.data(), bytes);
  else
    copy_past_caches(part_ + in_part_, packed_.data(), bytes);
  in_part_ += bytes;
  hasher_.add(std::span(packed_).first(bytes));
  std::memmove(packed_.data(), packed_.data() + bytes, in_packed_ -= bytes);
}

void PieceEncoder::begin_part() { part_ = begin_part_(std::min(most_bytes_left_, kMaxPartBytes)); }

void PieceEncoder::end_part() {
  std::atomic_thread_fence(std::memory_order_seq_cst);  // Such stores are not ordered otherwise.
  most_bytes_left_ -= in_part_;
  end_part_(std::exchange(in_part_, 0), std::exchange(hasher_, Hasher()).value());
}

void PieceEncoder::finish() {
  std::memcpy(packed_.data() + in_packed_, block_.data(), in_block_);
  in_packed_ += in_block_;
  while (in_packed_ > 0) drain(std::min(in_packed_, kDrainBytes));
  end_part();
}

}  // namespace tessel::checkpoint
