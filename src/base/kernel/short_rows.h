// A short row, padded with zeros to whole vectors. Six doubles then take one instruction, and not
// two or three. That needs masked loads, so other processors leave the row as long as it is.
#pragma once

#include <stdint.h>

namespace tessel::kernel {

constexpr int64_t padded_length([[maybe_unused]] int64_t length) {
#ifdef __AVX512BW__
  if (length % 8 == 3) return length + 1;
  if (length % 8 > 4) return length + 8 - length % 8;
#endif
  return length;
}

template <class T, int64_t kLength>
struct PaddedRow {
  static constexpr int64_t kPadded = padded_length(kLength);

  [[gnu::always_inline]] explicit PaddedRow(T* row) : row_(row) {
#ifdef __AVX512BW__
    if constexpr (kPadded > kLength) {
      constexpr int64_t kWhole = kLength / 8 * 8, kBytes = (kPadded - kWhole) * sizeof(T);
      constexpr uint64_t kMask = (uint64_t(1) << (kLength - kWhole) * sizeof(T)) - 1;
      typedef char Bytes __attribute__((vector_size(kBytes), may_alias));
      __builtin_memcpy(copy_, row, kWhole * sizeof(T));
      *(Bytes*)(copy_ + kWhole) = load((const char*)(row + kWhole), Bytes{}, kMask);
    }
#endif
  }

  T* elements() { return kPadded > kLength ? copy_ : row_; }
  void store() const {
    if constexpr (kPadded > kLength) __builtin_memcpy(row_, copy_, kLength * sizeof(T));
  }

 private:
#ifdef __AVX512BW__
  template <class Bytes>
  [[gnu::always_inline]] static Bytes load(const char* from, Bytes zeros, uint64_t mask) {
#ifdef __clang__
    const auto* const source = (const Bytes*)from;
#else
    const char* const source = from;
#endif
    if constexpr (sizeof zeros == 64) return __builtin_ia32_loaddquqi512_mask(source, zeros, mask);
    if constexpr (sizeof zeros == 32) return __builtin_ia32_loaddquqi256_mask(source, zeros, mask);
    if constexpr (sizeof zeros == 16) return __builtin_ia32_loaddquqi128_mask(source, zeros, mask);
  }
#endif

  T* row_;
  alignas(64) T copy_[kPadded];
};

}  // namespace tessel::kernel
