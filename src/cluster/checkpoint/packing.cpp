#include "cluster/checkpoint/packing.h"

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>

namespace tessel::checkpoint::packing {
namespace {

static_assert(std::endian::native == std::endian::little);

using Word = std::uint64_t;
using Exponent = std::uint16_t;  // Or one of these two, at the head of a block:
constexpr Exponent kZeros = 0xfffe, kPlain = 0xffff;

constexpr int kWords = kBlockBytes / sizeof(Word), kMantissaBits = 52, kCodeBytes = 7;
constexpr Word kMantissaMask = (Word{1} << kMantissaBits) - 1, kExponentMask = 0x7ff, kTooFar = 15;
constexpr std::size_t kDoublesBytes = sizeof(Word) + kWords * kCodeBytes;

template <class Value>
Value load(const std::byte* from, int index = 0) {
  Value value;
  std::memcpy(&value, from + index * sizeof value, sizeof value);
  return value;
}

template <class Value>
std::byte* store(std::byte* to, Value value) {
  std::memcpy(to, &value, sizeof value);
  return to + sizeof value;
}

Word exponent_of(Word word) { return word >> kMantissaBits & kExponentMask; }

/// The first two loops are vectorised. TSan cannot start a program that chooses among versions.
#if defined(__x86_64__) && !defined(__SANITIZE_THREAD__)
[[gnu::target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")]]
#endif
std::byte*
pack_block(const std::byte* __restrict block, std::byte* __restrict into) {
  std::int64_t highest = 0;
  Word any = 0, signs = 0;
  for (Word i = 0; i < kWords; ++i) {
    const Word word = load<Word>(block, i);
    highest = std::max<std::int64_t>(highest, exponent_of(word));
    signs |= word >> 63 << i;
    any |= word;
  }
  if (any == 0) return store(into, kZeros);

  Word codes[kWords], far = 0;
  for (Word i = 0; i < kWords; ++i) {
    const Word word = load<Word>(block, i);
    const Word below = std::min<std::int64_t>(highest - exponent_of(word), kTooFar);
    codes[i] = below << kMantissaBits | (word & kMantissaMask);
    far |= (below + 1) / (kTooFar + 1) << i;
  }
  if (far != 0 && kDoublesBytes + std::popcount(far) * sizeof(Exponent) > kBlockBytes) {
    return std::copy_n(block, kBlockBytes, store(into, kPlain));
  }

  into = store(store(into, Exponent(highest)), signs);
#pragma GCC unroll 16
  for (int i = 0; i < kWords; ++i) store(into + i * kCodeBytes, codes[i]);
  into += kWords * kCodeBytes;
  for (; far != 0; far &= far - 1) {
    into = store(into, Exponent(exponent_of(load<Word>(block, std::countr_zero(far)))));
  }
  return into;
}

/// Takes bytes off the front of `packed`. Null if it has too few.
const std::byte* take(std::span<const std::byte>& packed, std::size_t bytes) {
  if (packed.size() < bytes) return nullptr;
  const std::byte* front = packed.data();
  packed = packed.subspan(bytes);
  return front;
}

bool unpack_block(std::span<const std::byte>& packed, std::byte* into) {
  const std::byte* head = take(packed, sizeof(Exponent));
  if (!head) return false;
  const Exponent highest = load<Exponent>(head);
  if (highest == kZeros) return std::fill_n(into, kBlockBytes, std::byte{});
  const std::byte* body = take(packed, highest == kPlain ? kBlockBytes : kDoublesBytes);
  if (!body) return false;
  if (highest == kPlain) return std::copy_n(body, kBlockBytes, into);

  const Word signs = load<Word>(body);
  for (int i = 0; i < kWords; ++i) {
    const Word code = load<Word>(body + sizeof signs + i * kCodeBytes - 1) >> 8;
    Word exponent = highest - (code >> kMantissaBits);
    if (code >> kMantissaBits == kTooFar) {
      const std::byte* stored = take(packed, sizeof(Exponent));
      if (!stored) return false;
      exponent = load<Exponent>(stored);
    }
    into = store(into, signs >> i << 63 | exponent << kMantissaBits | (code & kMantissaMask));
  }
  return true;
}

}  // namespace

std::byte* pack(std::span<const std::byte> blocks, std::byte* into) {
  constexpr std::size_t kAhead = 4 * kBlockBytes, kCacheLine = 64;
  for (std::size_t at = 0; at < blocks.size(); at += kBlockBytes) {
    const auto next = reinterpret_cast<std::uintptr_t>(&blocks[at]) + kAhead;
    for (std::size_t line = 0; line < kBlockBytes; line += kCacheLine) {
      __builtin_prefetch(reinterpret_cast<const void*>(next + line));
    }
    into = pack_block(&blocks[at], into);
  }
  return into;
}

bool unpack(std::span<const std::byte> packed, std::span<std::byte> into) {
  for (; into.size() >= kBlockBytes; into = into.subspan(kBlockBytes)) {
    if (!unpack_block(packed, into.data())) return false;
  }
  if (packed.size() != into.size()) return false;
  std::ranges::copy(packed, into.begin());
  return true;
}

}  // namespace tessel::checkpoint::packing
