#include "cluster/checkpoint/packing.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>

#include "base/processor.h"
#include "base/zigzag.h"
#include "cluster/checkpoint/prefix_codes.h"

namespace tessel::checkpoint::packing {
namespace {

static_assert(std::endian::native == std::endian::little);

using Word = std::uint64_t;
using Exponent = std::uint16_t;       // Or one of these, at the head of a block:
constexpr Exponent kWindow = 0x8000;  // Plus the exponent at its top.
constexpr Exponent kSteps = 0xfff7, kGraded = 0xfff8;
constexpr Exponent kPatched = 0xfff9, kSmoothWords = 0xfffa, kSmoothHalves = 0xfffb;
constexpr Exponent kSingles = 0xfffc, kNarrow = 0xfffd, kZeros = 0xfffe, kPlain = 0xffff;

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

/// Eight numbers of so many bits fill as many bytes. Those wider than a code are stored whole.
constexpr int kGroup = 8, kWidestNarrow = 8 * kCodeBytes;

template <class Number>
using Block = std::array<Number, kBlockBytes / sizeof(Number)>;
template <class Number>
using Widths = std::array<std::uint8_t, kBlockBytes / sizeof(Number) / kGroup>;

template <class Number>
[[gnu::always_inline]] inline void pack_group(const std::byte* group, int width, std::byte* into) {
  const auto at = [&](int i) { return Word{load<Number>(group, i)}; };
  if (width <= 16) {  // The same bits, without a chain of steps that wait for each other.
    const auto four = [&](int i) {
      return at(i) | at(i + 1) << width | at(i + 2) << 2 * width | at(i + 3) << 3 * width;
    };
    store(into, four(0) | __uint128_t{four(4)} << 4 * width);
    return;
  }
  Word pending = 0;  // The bits of the byte that is not yet full.
  for (int i = 0, bits = 0; i < kGroup; ++i) {
    pending |= at(i) << bits;
    store(into, pending);
    const int full = (bits + width) / 8;
    into += full;
    pending = full < 8 ? pending >> 8 * full : 0;
    bits = (bits + width) % 8;
  }
}

/// Returns the bytes that the block takes as narrow numbers.
template <class Number>
[[gnu::always_inline]] inline std::size_t find_widths(const std::byte* block,
                                                      Widths<Number>& widths) {
  std::size_t bytes = sizeof widths;
  for (int group = 0; group < std::ssize(widths); ++group) {
    Word any = 0;
    for (int i = 0; i < kGroup; ++i) any |= load<Number>(block, group * kGroup + i);
    bytes += widths[group] = any >> kWidestNarrow ? 64 : std::bit_width(any);
  }
  return bytes;
}

/// Null if the block would be no smaller this way than as doubles.
template <class Number>
[[gnu::always_inline]] inline std::byte* pack_narrow(const std::byte* block, std::byte* into) {
  Widths<Number> widths;
  if (find_widths<Number>(block, widths) + sizeof(Number) >= kDoublesBytes) return nullptr;
  into = store(into, widths);
  for (const int width : widths) {
    pack_group<Number>(block, width, into);
    block += kGroup * sizeof(Number);
    into += width;
  }
  return into;
}

/// How far the number `i` is from the parabola through the three before it.
template <class Number>
[[gnu::always_inline]] inline Number third_difference(const std::byte* numbers, int i) {
  const auto back = [&](int steps) { return load<Number>(numbers, i - steps); };
  return zigzag<Number>(back(0) - 3 * (back(1) - back(2)) - back(3));
}

/// Null unless it pays. Two samples spare most blocks the attempt, and one may be at a row's end.
template <class Number>
[[gnu::always_inline]] inline std::byte* pack_smooth(const std::byte* block, std::byte* into) {
  constexpr Number kPromising = ~Number{0} >> (sizeof(Number) == sizeof(Word) ? 16 : 10);
  if (std::min(third_difference<Number>(block, 8), third_difference<Number>(block, 40)) >
      kPromising)
    return nullptr;
  const auto first = load<Number>(block);
  std::array<Number, 3 + Block<Number>().size()> padded;
  std::fill_n(padded.begin(), 3, first);
  std::memcpy(&padded[3], block, kBlockBytes);
  Block<Number> differences;
  for (int i = 0; i < std::ssize(differences); ++i)
    differences[i] = third_difference<Number>(std::as_bytes(std::span(padded)).data(), 3 + i);
  into = store(store(into, sizeof(Number) == sizeof(Word) ? kSmoothWords : kSmoothHalves), first);
  return pack_narrow<Number>(std::as_bytes(std::span(differences)).data(), into);
}

/// A float's code is its sign, how far its exponent is below the block's highest, and its mantissa.
using Single = std::uint32_t;
constexpr int kSinglesInBlock = 2 * kWords, kSingleMantissaBits = 23, kSingleCodeBits = 28;
constexpr Single kSingleMantissaMask = (1 << kSingleMantissaBits) - 1;
constexpr std::size_t kSinglesBytes = 1 + kWords * kCodeBytes;

Single exponent_of_single(Single single) { return single >> kSingleMantissaBits & 0xff; }

/// Null unless the block would take fewer than `to_beat` bytes.
[[gnu::always_inline]] inline std::byte* pack_singles(const std::byte* block, std::byte* into,
                                                      std::size_t to_beat) {
  Single highest = 0, far = 0, codes[kSinglesInBlock];
  for (int i = 0; i < kSinglesInBlock; ++i)
    highest = std::max(highest, exponent_of_single(load<Single>(block, i)));
  for (int i = 0; i < kSinglesInBlock; ++i) {
    const Single single = load<Single>(block, i);
    const Single below = std::min<Single>(highest - exponent_of_single(single), kTooFar);
    codes[i] = (single >> 31 << 4 | below) << kSingleMantissaBits | (single & kSingleMantissaMask);
    far += below == kTooFar;
  }
  if (kSinglesBytes + far >= to_beat) return nullptr;

  into = store(store(into, kSingles), std::uint8_t(highest));
  for (int i = 0; i < kWords; ++i, into += kCodeBytes)
    store(into, codes[2 * i] | Word{codes[2 * i + 1]} << kSingleCodeBits);
  for (int i = 0; far > 0; ++i) {
    const bool is_far = (codes[i] >> kSingleMantissaBits & kTooFar) == kTooFar;
    store(into, std::uint8_t(exponent_of_single(load<Single>(block, i))));
    into += is_far;
    far -= is_far;
  }
  return into;
}

/// Four words. A block is 16 of these, and word i is in lane i % 4 of number i / 4.
using Lanes [[gnu::vector_size(4 * sizeof(Word))]] = Word;
using Quarters [[gnu::vector_size(sizeof(Lanes))]] =
    std::uint16_t;  // Every processor compares these.
constexpr int kLanes = 4, kVectors = kWords / kLanes, kRows = kVectors / 8 * kCodeBytes;
constexpr int kCodeBits = 8 * kCodeBytes, kWindowBytes = kWords * kCodeBytes;
constexpr Word kOutside = 7, kFurther = 0xff, kMiddle = 0x80;

[[gnu::always_inline]] inline Lanes lanes_at(const std::byte* block, int vector) {
  Lanes lanes;
  std::memcpy(&lanes, block + vector * sizeof lanes, sizeof lanes);
  return lanes;
}

/// What one pass over a block shows.
struct Survey {
  Word wide = 0;  // A bit for each word of more than 32 bits.
  Word top = 0;   // Of the window that would hold most of the exponents.
};

/// Exponents count only so far from the median of three, or one zero would spoil their mean.
[[gnu::always_inline]] inline Survey survey(const std::byte* block) {
  constexpr Word kReach = 8, kAboveTheMean = 3;
  const auto sample = [&](int i) { return exponent_of(load<Word>(block, i)); };
  const auto [low, high] = std::minmax({sample(10), sample(30)});
  const Word middle = std::max(std::clamp(sample(50), low, high), kReach);
  const auto least = Quarters(Lanes{} + (middle - kReach));
  const auto most = Quarters(Lanes{} + (middle + kReach));
  Lanes wide{}, sum{};
  Quarters highest{};
#pragma GCC unroll 16
  for (int vector = 0; vector < kVectors; ++vector) {
    const Lanes words = lanes_at(block, vector);
    wide |= -(words >> 32) >> 63 << kLanes * vector;
    auto exponents = Quarters(words << 1 >> (kMantissaBits + 1));
    exponents = exponents < most ? exponents : most;
    highest = highest > exponents ? highest : exponents;
    sum += Lanes(exponents > least ? exponents : least);
  }
  const auto tops = Lanes(highest);
  const Word mean = (sum[0] + sum[1] + sum[2] + sum[3] + kWords / 2) / kWords;
  return {wide[0] | wide[1] << 1 | wide[2] << 2 | wide[3] << 3,
          std::min(std::max({tops[0], tops[1], tops[2], tops[3]}), mean + kAboveTheMean)};
}

/// A code is a sign, how far the exponent is below the top of the window, and a mantissa. The first
/// 56 words take the eighth bytes of their places from the codes of the last 8, so no byte changes
/// its lane. Null unless it beats `pack_alike`.
[[gnu::always_inline]] inline std::byte* pack_window(const std::byte* __restrict block, Word top,
                                                     std::byte* __restrict into) {
  constexpr int kMostOutside = 8;
  const auto tops = Quarters(Lanes{} + top), most = Quarters(Lanes{} + kOutside);
  Lanes outside{}, last[2];
  into = store(into, Exponent(kWindow + top));
#pragma GCC unroll 16
  for (int vector = kVectors - 1; vector >= 0; --vector) {
    const Lanes words = lanes_at(block, vector);
    const Quarters distance = tops - Quarters(words << 1 >> (kMantissaBits + 1));
    const auto below = Lanes(distance < most ? distance : most);
    outside |= (below + 1) >> 3 << kLanes * vector;
    Lanes codes = (words >> 63 << 3 | below) << kMantissaBits | (words & kMantissaMask);
    if (vector >= kRows) {
      last[vector % 2] = codes;
      continue;
    }
    codes |= last[vector % 2] >> vector / 2 * 8 << kCodeBits;
    std::memcpy(into + vector * sizeof codes, &codes, sizeof codes);
  }
  Word left = outside[0] | outside[1] << 1 | outside[2] << 2 | outside[3] << 3;
  if (std::popcount(left) > kMostOutside) return nullptr;
  for (into += kWindowBytes; left != 0; left &= left - 1) {
    const Word exponent = exponent_of(load<Word>(block, std::countr_zero(left)));
    const Word near = std::min(exponent + kMiddle - top, kFurther);
    into = store(into, std::uint8_t(near));
    if (near == kFurther) into = store(into, Exponent(exponent));
  }
  return into;
}

/// Takes the smooth ways if they pay, and else null.
[[gnu::always_inline]] inline std::byte* pack_if_smooth(const std::byte* block, std::byte* into) {
  std::byte* const end = pack_smooth<Single>(block, into);
  return end != nullptr ? end : pack_smooth<Word>(block, into);
}

/// Treats all words in one way. The first two loops are vectorised.
[[gnu::always_inline]] inline std::byte* pack_alike(const std::byte* __restrict block,
                                                    std::byte* __restrict into) {
  std::int64_t highest = 0;
  Word any = 0, signs = 0;
  for (Word i = 0; i < kWords; ++i) {
    const Word word = load<Word>(block, i);
    highest = std::max<std::int64_t>(highest, exponent_of(word));
    signs |= word >> 63 << i;
    any |= word;
  }
  if (any == 0) return store(into, kZeros);
  if (std::min(load<Word>(block), load<Word>(block, kWords - 1)) <= kMantissaMask)
    if (std::byte* const end = pack_narrow<Word>(block, store(into, kNarrow))) return end;
  if (std::byte* const end = pack_if_smooth(block, into)) return end;

  Word codes[kWords], far = 0;
  for (Word i = 0; i < kWords; ++i) {
    const Word word = load<Word>(block, i);
    const Word below = std::min<std::int64_t>(highest - exponent_of(word), kTooFar);
    codes[i] = below << kMantissaBits | (word & kMantissaMask);
    far |= (below + 1) / (kTooFar + 1) << i;
  }
  // Doubles have a few exponents that are too far, and floats taken for doubles have many.
  if (constexpr int kFew = 4; std::popcount(far) > kFew) {
    const std::size_t bytes = kDoublesBytes + std::popcount(far) * sizeof(Exponent);
    if (std::byte* const end = pack_singles(block, into, std::min(bytes, kBlockBytes))) return end;
    if (bytes > kBlockBytes) return std::copy_n(block, kBlockBytes, store(into, kPlain));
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

/// Null unless the narrow words pack. `wide` has a bit for each of the others.
[[gnu::always_inline]] inline std::byte* pack_patched(const std::byte* block, Word wide,
                                                      std::byte* into) {
  Block<Word> narrow{};
  int count = 0;
  for (Word rest = ~wide; rest != 0; rest &= rest - 1)
    narrow[count++] = load<Word>(block, std::countr_zero(rest));
  into = pack_narrow<Word>(std::as_bytes(std::span(narrow)).data(),
                           store(store(into, kPatched), wide));
  for (; into && wide != 0; wide &= wide - 1)
    into = store(into, load<Word>(block, std::countr_zero(wide)));
  return into;
}

constexpr int kMostWide = 52, kNearlyFull = 44;

/// Graded codes would add some bits to each wide word that is no difference between doubles.
[[gnu::always_inline]] inline bool has_few_doubles(const std::byte* block) {
  constexpr Word kFew = 4;
  constexpr Word kLimit = Word{1} << 56;
  Word count = 0;
  for (int i = 0; i < kWords; ++i) count += -((load<Word>(block, i) + kLimit) / (2 * kLimit)) >> 63;
  return count <= kFew;
}

/// Null unless it is likely to beat the other ways. `wide` has a bit for each wide word.
[[gnu::always_inline]] inline std::byte* pack_if_graded(const std::byte* block, Word wide,
                                                        std::byte* into) {
  if (Widths<Word> widths; wide == 0) {
    const std::size_t bytes = find_widths<Word>(block, widths);
    return bytes > sizeof widths ? pack_graded(block, store(into, kGraded), bytes) : nullptr;
  }
  const bool suits = std::popcount(wide) <= kMostWide &&
                     load<Word>(block, std::countr_zero(wide)) >> kNearlyFull != 0 &&
                     has_few_doubles(block);
  return suits ? pack_graded(block, store(into, kGraded), kWindowBytes) : nullptr;
}

TESSEL_WIDEST_VECTORS std::byte* pack_block(const std::byte* __restrict block,
                                            std::byte* __restrict into, Effort effort) {
  constexpr int kFewWide = 24, kUsualOutside = 3;
  const bool is_thorough = effort == Effort::thorough;
  const auto [wide, top] = survey(block);
  if (std::popcount(wide) > kMostWide && top > kTooFar) {
    if (std::byte* const end = pack_if_smooth(block, into)) return end;
    if (is_thorough)
      if (std::byte* const end =
              pack_steps(block, store(into, kSteps), kWindowBytes + kUsualOutside))
        return end;
    if (std::byte* const end = pack_window(block, top, into)) return end;
  }
  if (is_thorough)
    if (std::byte* const end = pack_if_graded(block, wide, into)) return end;
  // No other way does much better on a few words of nearly full width among narrow ones.
  if (wide != 0 && std::popcount(wide) <= kFewWide &&
      load<Word>(block, std::countr_zero(wide)) >> kNearlyFull != 0)
    if (std::byte* const end = pack_patched(block, wide, into)) return end;
  std::byte* const end = pack_alike(block, into);
  if (wide == 0 || std::popcount(wide) > kMostWide) return end;
  std::byte patched[bound(kBlockBytes)];
  std::byte* const patched_end = pack_patched(block, wide, patched);
  if (!patched_end || patched_end - patched >= end - into) return end;
  return std::copy(patched, patched_end, into);
}

/// Takes bytes off the front of `packed`. Null if it has too few.
const std::byte* take(std::span<const std::byte>& packed, std::size_t bytes) {
  if (packed.size() < bytes) return nullptr;
  const std::byte* front = packed.data();
  packed = packed.subspan(bytes);
  return front;
}

template <class Number>
bool unpack_narrow(std::span<const std::byte>& packed, std::byte* into) {
  constexpr int kGroups = sizeof(Widths<Number>);
  const std::byte* widths = take(packed, kGroups);
  for (int group = 0; widths && group < kGroups; ++group) {
    const int width = load<std::uint8_t>(widths, group);
    const std::byte* body = width <= 64 ? take(packed, width) : nullptr;
    if (!body) return false;
    std::byte padded[(kGroup + 1) * sizeof(Word)]{};
    std::copy_n(body, width, padded);
    const Word mask = width < 64 ? (Word{1} << width) - 1 : ~Word{0};
    for (int bit = 0, i = 0; i < kGroup; ++i, bit += width)
      into = store(into, Number(load<Word>(padded + bit / 8) >> bit % 8 & mask));
  }
  return widths;
}

template <class Number>
bool unpack_smooth(std::span<const std::byte>& packed, std::byte* into) {
  const std::byte* first = take(packed, sizeof(Number));
  if (!first || !unpack_narrow<Number>(packed, into)) return false;
  Number value = load<Number>(first), slope = 0, curvature = 0;
  for (const std::byte* const end = into + kBlockBytes; into < end;) {
    curvature += unzigzag(load<Number>(into));
    slope += curvature;
    into = store(into, value += slope);
  }
  return true;
}

bool unpack_patched(std::span<const std::byte>& packed, std::byte* into) {
  std::byte narrow[kBlockBytes];
  const std::byte* const head = take(packed, sizeof(Word));
  if (!head || !unpack_narrow<Word>(packed, narrow)) return false;
  const Word wide = load<Word>(head);
  const std::byte* const patches = take(packed, std::popcount(wide) * sizeof(Word));
  for (int i = 0, taken = 0; patches && i < kWords; ++i) {
    const bool is_wide = wide >> i & 1;
    into = store(into, is_wide ? load<Word>(patches, taken) : load<Word>(narrow, i - taken));
    taken += is_wide;
  }
  return patches;
}

bool unpack_singles(std::span<const std::byte>& packed, std::byte* into) {
  const std::byte* body = take(packed, kSinglesBytes);
  if (!body) return false;
  for (int i = 0; i < kSinglesInBlock; ++i) {
    const Word pair = load<Word>(body + i / 2 * kCodeBytes) >> 8;
    const Single code = pair >> i % 2 * kSingleCodeBits & ((1 << kSingleCodeBits) - 1);
    const Single below = code >> kSingleMantissaBits & kTooFar;
    const std::byte* stored = below == kTooFar ? take(packed, 1) : body;
    if (!stored) return false;
    const std::uint8_t exponent = load<std::uint8_t>(stored) - (below == kTooFar ? 0 : below);
    const Single sign = code >> (kSingleCodeBits - 1);
    into = store(
        into, Single((sign << 8 | exponent) << kSingleMantissaBits | (code & kSingleMantissaMask)));
  }
  return true;
}

bool unpack_window(std::span<const std::byte>& packed, Word top, std::byte* into) {
  constexpr int kPlaces = kRows * kLanes, kLast = kWords - kPlaces;
  const std::byte* body = take(packed, kWindowBytes);
  if (!body) return false;
  Block<Word> codes{};
  for (int i = 0; i < kPlaces; ++i) {
    codes[i] = load<Word>(body, i) << 8 >> 8;
    codes[kPlaces + i % kLast] |= load<Word>(body, i) >> kCodeBits << i / kLast * 8;
  }
  for (const Word code : codes) {
    const Word below = code >> kMantissaBits & kOutside;
    Word exponent = top - below;
    if (below == kOutside) {
      const std::byte* stored = take(packed, 1);
      if (!stored) return false;
      exponent = top + load<std::uint8_t>(stored) - kMiddle;
      if (load<std::uint8_t>(stored) == kFurther) {
        stored = take(packed, sizeof(Exponent));
        if (!stored) return false;
        exponent = load<Exponent>(stored);
      }
    }
    into = store(
        into, code >> (kCodeBits - 1) << 63 | exponent << kMantissaBits | (code & kMantissaMask));
  }
  return true;
}

bool unpack_block(std::span<const std::byte>& packed, std::byte* into) {
  const std::byte* head = take(packed, sizeof(Exponent));
  if (!head) return false;
  const Exponent highest = load<Exponent>(head);
  if (highest == kZeros) return std::fill_n(into, kBlockBytes, std::byte{});
  if ((highest & ~kExponentMask) == kWindow)
    return unpack_window(packed, highest & kExponentMask, into);
  if (highest == kSteps) return unpack_steps(packed, into);
  if (highest == kGraded) return unpack_graded(packed, into);
  if (highest == kSingles) return unpack_singles(packed, into);
  if (highest == kPatched) return unpack_patched(packed, into);
  if (highest == kNarrow) return unpack_narrow<Word>(packed, into);
  if (highest == kSmoothWords) return unpack_smooth<Word>(packed, into);
  if (highest == kSmoothHalves) return unpack_smooth<Single>(packed, into);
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

std::byte* pack(std::span<const std::byte> blocks, std::byte* into, Effort effort) {
  constexpr std::size_t kAhead = 4 * kBlockBytes, kCacheLine = 64;
  for (std::size_t at = 0; at < blocks.size(); at += kBlockBytes) {
    const auto next = reinterpret_cast<std::uintptr_t>(&blocks[at]) + kAhead;
    for (std::size_t line = 0; line < kBlockBytes; line += kCacheLine) {
      __builtin_prefetch(reinterpret_cast<const void*>(next + line));
    }
    into = pack_block(&blocks[at], into, effort);
  }
  return into;
}

bool unpack(std::span<const std::byte>& packed, std::span<std::byte> blocks) {
  for (std::size_t at = 0; at < blocks.size(); at += kBlockBytes) {
    if (!unpack_block(packed, &blocks[at])) return false;
  }
  return true;
}

}  // namespace tessel::checkpoint::packing
