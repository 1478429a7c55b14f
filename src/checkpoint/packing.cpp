#include "checkpoint/packing.h"

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>

namespace tessel::checkpoint::packing {
namespace {

static_assert(std::endian::native == std::endian::little);

using Word = std::uint64_t;
using Exponent = std::uint16_t;  // Or one of these two, at the head of a block:
constexpr Exponent zeros = 0xfffe, plain = 0xffff;

constexpr int words = block_bytes / sizeof(Word), mantissa_bits = 52, code_bytes = 7;
constexpr Word mantissa_mask = (Word{1} << mantissa_bits) - 1, exponent_mask = 0x7ff, too_far = 15;
constexpr std::size_t doubles_bytes = sizeof(Word) + words * code_bytes;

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

Word exponent_of(Word word) { return word >> mantissa_bits & exponent_mask; }

/// The first two loops are vectorised. TSan cannot start a program that chooses among versions.
#if defined(__x86_64__) && !defined(__SANITIZE_THREAD__)
[[gnu::target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")]]
#endif
std::byte*
pack_block(const std::byte* __restrict block, std::byte* __restrict into) {
  std::int64_t highest = 0;
  Word any = 0, signs = 0;
  for (Word i = 0; i < words; ++i) {
    const Word word = load<Word>(block, i);
    highest = std::max<std::int64_t>(highest, exponent_of(word));
    signs |= word >> 63 << i;
    any |= word;
  }
  if (any == 0) return store(into, zeros);

  Word codes[words], far = 0;
  for (Word i = 0; i < words; ++i) {
    const Word word = load<Word>(block, i);
    const Word below = std::min<std::int64_t>(highest - exponent_of(word), too_far);
    codes[i] = below << mantissa_bits | (word & mantissa_mask);
    far |= (below + 1) / (too_far + 1) << i;
  }
  if (far != 0 && doubles_bytes + std::popcount(far) * sizeof(Exponent) > block_bytes) {
    return std::copy_n(block, block_bytes, store(into, plain));
  }

  into = store(store(into, Exponent(highest)), signs);
#pragma GCC unroll 16
  for (int i = 0; i < words; ++i) store(into + i * code_bytes, codes[i]);
  into += words * code_bytes;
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
  if (highest == zeros) return std::fill_n(into, block_bytes, std::byte{});
  const std::byte* body = take(packed, highest == plain ? block_bytes : doubles_bytes);
  if (!body) return false;
  if (highest == plain) return std::copy_n(body, block_bytes, into);

  const Word signs = load<Word>(body);
  for (int i = 0; i < words; ++i) {
    const Word code = load<Word>(body + sizeof signs + i * code_bytes - 1) >> 8;
    Word exponent = highest - (code >> mantissa_bits);
    if (code >> mantissa_bits == too_far) {
      const std::byte* stored = take(packed, sizeof(Exponent));
      if (!stored) return false;
      exponent = load<Exponent>(stored);
    }
    into = store(into, signs >> i << 63 | exponent << mantissa_bits | (code & mantissa_mask));
  }
  return true;
}

}  // namespace

std::byte* pack(std::span<const std::byte> blocks, std::byte* into) {
  constexpr std::size_t ahead = 4 * block_bytes, cache_line = 64;
  for (std::size_t at = 0; at < blocks.size(); at += block_bytes) {
    const auto next = reinterpret_cast<std::uintptr_t>(&blocks[at]) + ahead;
    for (std::size_t line = 0; line < block_bytes; line += cache_line) {
      __builtin_prefetch(reinterpret_cast<const void*>(next + line));
    }
    into = pack_block(&blocks[at], into);
  }
  return into;
}

bool unpack(std::span<const std::byte> packed, std::span<std::byte> into) {
  for (; into.size() >= block_bytes; into = into.subspan(block_bytes)) {
    if (!unpack_block(packed, into.data())) return false;
  }
  if (packed.size() != into.size()) return false;
  std::ranges::copy(packed, into.begin());
  return true;
}

}  // namespace tessel::checkpoint::packing
