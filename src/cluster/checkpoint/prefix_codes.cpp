#include "cluster/checkpoint/prefix_codes.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <utility>

#include "base/processor.h"
#include "cluster/checkpoint/packing.h"

namespace tessel::checkpoint::packing {
namespace {

using Word = std::uint64_t;
constexpr int kWords = kBlockBytes / sizeof(Word);

constexpr Word low_bits(Word word, Word count) { return word & ((Word{1} << count) - 1); }

[[gnu::always_inline]] inline Word word_at(const std::byte* block, int index) {
  Word word = 0;
  std::memcpy(&word, block + index * sizeof word, sizeof word);
  return word;
}

/// It scribbles on up to eight bytes past its end.
class BitWriter {
 public:
  explicit BitWriter(std::byte* into) : into_(into) {}

  /// At most 56.
  [[gnu::always_inline]] void put(Word bits, Word count) {
    pending_ |= bits << filled_;
    std::memcpy(into_, &pending_, sizeof pending_);
    filled_ += count;
    into_ += filled_ / 8;
    pending_ >>= filled_ / 8 * 8;
    filled_ %= 8;
  }
  std::byte* end() const { return into_ + (filled_ > 0 ? 1 : 0); }

 private:
  std::byte* into_;
  Word pending_ = 0, filled_ = 0;
};

/// Past the end it reads zeros.
class BitReader {
 public:
  explicit BitReader(std::span<const std::byte> bytes) : bytes_(bytes) {}

  /// At least the next 56 bits.
  Word peek() const {
    const std::size_t at = position_ / 8;
    if (at + sizeof(Word) <= bytes_.size()) return word_at(&bytes_[at], 0) >> position_ % 8;
    Word word = 0;
    if (at < bytes_.size()) std::memcpy(&word, &bytes_[at], bytes_.size() - at);
    return word >> position_ % 8;
  }
  void skip(Word count) { position_ += count; }
  Word take(Word count) {
    const Word bits = low_bits(peek(), count);
    skip(count);
    return bits;
  }
  /// Leaves the bytes that are unread in `rest`. False if it has read past the end.
  bool finish(std::span<const std::byte>& rest) const {
    const std::size_t taken = (position_ + 7) / 8;
    if (taken > bytes_.size()) return false;
    rest = bytes_.subspan(taken);
    return true;
  }

 private:
  std::span<const std::byte> bytes_;
  std::size_t position_ = 0;
};

// Steps.

constexpr int kMantissaBits = 52, kHeadBits = 12;  // A word's head is its sign and its exponent.
constexpr std::uint16_t kExponentMask = 0x7ff;

/// Word i is in lane i % 4 of number i / 4. Each of the first 13 holds a mantissa, and in place of
/// its head 12 bits of the last three's.
using Lanes [[gnu::vector_size(4 * sizeof(Word))]] = Word;
constexpr int kLanes = 4, kVectors = kWords / kLanes, kRows = 13;
constexpr std::size_t kMantissaBytes = kRows * sizeof(Lanes);

/// A symbol is 16 for a change of sign, plus a step of -10 to 4 as 0 to 14, or else `kFar`, whose
/// code the exponent follows. Before the codes comes a head that counts as the two before the
/// first.
constexpr int kSteps = 16, kSymbols = 2 * kSteps, kLowestStep = -10, kFar = kSteps - 1;

/// The codes' lengths, from the vectors of conjugate gradients. The second half is for a word that
/// follows a fall of the exponent, and so may well lie beyond a zero.
constexpr std::array<std::uint8_t, 2 * kSymbols> kLengths = {
    12, 11, 10, 10, 8, 8, 7, 6, 5, 3, 1, 3, 5, 7, 9, 9,  //
    12, 11, 11, 9,  9, 8, 7, 6, 6, 5, 5, 6, 7, 8, 9, 9,  //
    10, 10, 9,  8,  7, 6, 5, 4, 3, 2, 3, 4, 6, 7, 9, 9,  //
    10, 10, 9,  8,  7, 7, 6, 5, 5, 4, 4, 5, 6, 7, 9, 9};
constexpr int kLongestCode = 12;

/// Canonical: in order of length, and then of symbol.
constexpr auto kCodes = [] {
  std::array<std::uint16_t, kLengths.size()> codes{};
  for (const int first : {0, kSymbols}) {
    unsigned next = 0;
    for (int length = 1; length <= kLongestCode; ++length) {
      next *= 2;
      for (int symbol = first; symbol < first + kSymbols; ++symbol) {
        if (kLengths[symbol] != length) continue;
        for (int bit = 0; bit < length; ++bit)
          codes[symbol] |= (next >> bit & 1) << (length - 1 - bit);
        ++next;
      }
    }
  }
  return codes;
}();

/// For each half of the table, the entry whose code begins some bits.
constexpr auto kEntries = [] {
  std::array<std::array<std::uint8_t, 1 << kLongestCode>, 2> entries{};
  for (std::size_t entry = 0; entry < kCodes.size(); ++entry)
    for (int bits = kCodes[entry]; bits < 1 << kLongestCode; bits += 1 << kLengths[entry])
      entries[entry / kSymbols][bits] = entry;
  return entries;
}();

constexpr bool is_complete(int first) {
  int sum = 0;
  for (int symbol = first; symbol < first + kSymbols; ++symbol)
    sum += 1 << (kLongestCode - kLengths[symbol]);
  return sum == 1 << kLongestCode;
}
static_assert(is_complete(0) && is_complete(kSymbols));

[[gnu::always_inline]] inline void pack_mantissas(const std::byte* __restrict block,
                                                  std::byte* __restrict into) {
  const auto mantissas = [&](int vector) {
    Lanes words{};
    if (vector < kVectors) std::memcpy(&words, block + vector * sizeof words, sizeof words);
    return words << kHeadBits >> kHeadBits;
  };
#pragma GCC unroll 13
  for (int row = 0; row < kRows; ++row) {
    const int guest = kRows + row * kHeadBits / kMantissaBits;
    const int bit = row * kHeadBits % kMantissaBits;
    Lanes slice = mantissas(guest) >> bit;
    if (bit + kHeadBits > kMantissaBits) slice |= mantissas(guest + 1) << (kMantissaBits - bit);
    const Lanes stored = mantissas(row) | slice << kMantissaBits;
    std::memcpy(into + row * sizeof stored, &stored, sizeof stored);
  }
}

std::array<Word, kWords> unpack_mantissas(const std::byte* stored) {
  std::array<Word, kWords> words{};
#pragma GCC unroll 13
  for (int row = 0; row < kRows; ++row) {
    const int guest = kRows + row * kHeadBits / kMantissaBits;
    const int bit = row * kHeadBits % kMantissaBits;
    for (int lane = 0; lane < kLanes; ++lane) {
      const Word word = word_at(stored, row * kLanes + lane);
      const Word slice = word >> kMantissaBits;
      words[row * kLanes + lane] = low_bits(word, kMantissaBits);
      words[guest * kLanes + lane] |= low_bits(slice << bit, kMantissaBits);
      if (bit + kHeadBits > kMantissaBits)
        words[(guest + 1) * kLanes + lane] |= slice >> (kMantissaBits - bit);
    }
  }
  return words;
}

// Graded numbers. A code is as many zeros as its rank, a one, and some bits of the number:
//
//   rank 0     a number of at most `order` bits, and those
//   rank 1     one of `order` + 1 bits, and all but the highest
//   rank 2     a large word
//   rank r     one of `order` + r - 1 bits, and all but the highest

constexpr std::int32_t kRankOfLarge = 2, kHighestOrder = 16, kLongestGraded = 28;
/// Of a large word, as a signed number. The difference between two doubles of like size needs 54
/// bits, or 57 if their signs differ.
constexpr std::array<Word, 4> kLargeWidths = {24, 54, 57, 64};
constexpr Word kKindBits = 2, kFirstBits = 24;

using Eight [[gnu::vector_size(sizeof(Lanes))]] = std::int32_t;
constexpr int kEights = kWords / 8, kWidestSmall = 23;
constexpr Word kLowHalf = 0xffff'ffff;

/// Wider words become a number that is one bit too wide.
[[gnu::always_inline]] inline Eight small_numbers(const std::byte* words) {
  Eight first;
  Eight second;
  std::memcpy(&first, words, sizeof first);
  std::memcpy(&second, words + sizeof first, sizeof second);
  const Eight low = __builtin_shufflevector(first, second, 0, 2, 4, 6, 8, 10, 12, 14);
  const Eight high = __builtin_shufflevector(first, second, 1, 3, 5, 7, 9, 11, 13, 15);
  return (high | low >> kWidestSmall) == 0 ? low : 1 << kWidestSmall;
}

/// From their exponents as floats, which are exact.
[[gnu::always_inline]] inline Eight widths_of(Eight numbers) {
  using Floats [[gnu::vector_size(sizeof(Eight))]] = float;
  constexpr int kSingleMantissaBits = 23, kExponentOfAHalf = 126;
  const auto floats = Eight(__builtin_convertvector(numbers, Floats));
  return ((floats >> kSingleMantissaBits) - kExponentOfAHalf) & (numbers != 0);
}

[[gnu::always_inline]] inline std::int32_t total(Eight numbers) {
  numbers += __builtin_shufflevector(numbers, numbers, 4, 5, 6, 7, 0, 1, 2, 3);
  numbers += __builtin_shufflevector(numbers, numbers, 2, 3, 0, 1, 6, 7, 4, 5);
  return numbers[0] + numbers[1];
}

[[gnu::always_inline]] inline Word kind_of_large(Word word) {
  const Word folded = word ^ Word(std::int64_t(word) >> 63);
  const auto exceeds = [&](int kind) { return Word{folded >> (kLargeWidths[kind] - 1) != 0}; };
  return exceeds(0) + exceeds(1) + exceeds(2);
}

}  // namespace

TESSEL_WIDEST_VECTORS std::byte* pack_steps(const std::byte* __restrict block,
                                            std::byte* __restrict into, std::size_t to_beat) {
  constexpr int kMostChanges = 26;  // Of sign. White noise has 32, and gains nothing.
  std::int16_t heads[2 + kWords];
  for (int i = 0; i < kWords; ++i) heads[2 + i] = std::int16_t(word_at(block, i) >> kMantissaBits);
  heads[0] = heads[1] = heads[2];
  std::uint16_t entries[kWords];
  std::uint16_t is_far[kWords];
  std::uint16_t changes = 0;
  for (int i = 0; i < kWords; ++i) {
    const auto exponent = [&](int back) {
      return std::int16_t(heads[2 + i - back] & kExponentMask);
    };
    const auto step = std::min<std::uint16_t>(
        exponent(0) - std::max(exponent(1), exponent(2)) - kLowestStep, kFar);
    const auto change =
        std::uint16_t(std::uint16_t(heads[2 + i] ^ heads[1 + i]) >> (kHeadBits - 1));
    entries[i] = (exponent(1) < exponent(2) ? kSymbols : 0) + kSteps * change + step;
    is_far[i] = step == kFar ? 1 : 0;
    changes += change;
  }
  if (changes > kMostChanges) return nullptr;

  pack_mantissas(block, into);
  BitWriter writer(into + kMantissaBytes);
  writer.put(heads[0], kHeadBits);
  for (int first = 0; first < kWords; first += 4) {
    if (word_at(std::as_bytes(std::span(is_far)).data(), first / 4) != 0) [[unlikely]] {
      for (int i = first; i < first + 4; ++i) {
        writer.put(kCodes[entries[i]], kLengths[entries[i]]);
        if (is_far[i] != 0) writer.put(heads[2 + i] & kExponentMask, kHeadBits - 1);
      }
      continue;
    }
    Word bits = 0;
    Word count = 0;
#pragma GCC unroll 4
    for (int i = 0; i < 4; ++i) {
      bits |= Word{kCodes[entries[first + i]]} << count;
      count += kLengths[entries[first + i]];
    }
    writer.put(bits, count);
  }
  return writer.end() < into + to_beat ? writer.end() : nullptr;
}

bool unpack_steps(std::span<const std::byte>& packed, std::byte* into) {
  if (packed.size() < kMantissaBytes) return false;
  std::array<Word, kWords> words = unpack_mantissas(packed.data());
  BitReader reader(packed.subspan(kMantissaBytes));
  Word last = reader.take(kHeadBits - 1);
  Word earlier = last;
  Word sign = reader.take(1);
  for (Word& word : words) {
    const int entry = kEntries[last < earlier ? 1 : 0][low_bits(reader.peek(), kLongestCode)];
    reader.skip(kLengths[entry]);
    const int step = entry % kSteps;
    const Word near = (std::max(last, earlier) + step + kLowestStep) & kExponentMask;
    earlier = std::exchange(last, step == kFar ? reader.take(kHeadBits - 1) : near);
    sign ^= entry / kSteps % 2;
    word |= sign << 63 | last << kMantissaBits;
  }
  std::memcpy(into, words.data(), kBlockBytes);
  return reader.finish(packed);
}

TESSEL_WIDEST_VECTORS std::byte* pack_graded(const std::byte* __restrict block,
                                             std::byte* __restrict into, std::size_t to_beat) {
  Eight numbers[kEights];
  Eight widths[kEights];
  Eight small{};
  Eight sum{};
#pragma GCC unroll 8
  for (int i = 0; i < kEights; ++i) {
    numbers[i] = small_numbers(block + i * 8 * sizeof(Word));
    widths[i] = widths_of(numbers[i]);
    const Eight is_small = widths[i] <= kWidestSmall;
    small -= is_small;
    sum += widths[i] & is_small;
  }
  const std::int32_t count = std::max(total(small), 1);
  const std::int32_t order = (total(sum) + count / 2) / count;
  if (order > kHighestOrder) return nullptr;

  const std::int32_t widest = order + (kLongestGraded - 1 - order) / 2;
  Lanes pairs[kEights];  // Of codes.
  Lanes lengths[kEights];
  Eight flags[2] = {};
  Eight bits{};
#pragma GCC unroll 8
  for (int i = 0; i < kEights; ++i) {
    const Eight is_small = widths[i] <= widest;
    const Eight excess = widths[i] > order ? widths[i] - order : 0;
    const Eight rank = is_small != 0 ? excess - (excess >= kRankOfLarge) : kRankOfLarge;
    const Eight kept = (widths[i] > order ? widths[i] - 1 : order) & is_small;
    const auto codes = Lanes((2 * (numbers[i] & ((1 << kept) - 1)) + 1) << rank);
    const auto sizes = Lanes(rank + 1 + kept);
    pairs[i] = (codes & kLowHalf) | codes >> 32 << (sizes & kLowHalf);
    lengths[i] = (sizes & kLowHalf) + (sizes >> 32);
    flags[i / 4] |= ~is_small & Eight{1, 2, 4, 8, 16, 32, 64, 128} << i % 4 * 8;
    bits += Eight(sizes);
  }
  const Word large = std::uint32_t(total(flags[0])) | Word(total(flags[1])) << 32;
  if (std::size_t(total(bits)) >= 8 * to_beat) return nullptr;

  BitWriter writer(into);
  writer.put(order, 8);
#pragma GCC unroll 4
  for (int i = 0; i < kWords / 2; ++i)
    writer.put(word_at(std::as_bytes(std::span(pairs)).data(), i),
               word_at(std::as_bytes(std::span(lengths)).data(), i));
  for (Word left = large; left != 0 && writer.end() < into + to_beat; left &= left - 1) {
    const Word word = word_at(block, std::countr_zero(left));
    const Word kind = kind_of_large(word);
    const Word rest = kLargeWidths[kind] - kFirstBits;
    writer.put(kind | low_bits(word, kFirstBits) << kKindBits, kKindBits + kFirstBits);
    writer.put(low_bits(word >> kFirstBits, rest), rest);
  }
  return writer.end() < into + to_beat ? writer.end() : nullptr;
}

bool unpack_graded(std::span<const std::byte>& packed, std::byte* into) {
  BitReader reader(packed);
  const auto order = std::int32_t(reader.take(8));
  if (order > kHighestOrder) return false;
  std::array<Word, kWords> words{};
  Word large = 0;
  for (int i = 0; i < kWords; ++i) {
    const Word next = reader.peek();
    const int rank = std::countr_zero(next | Word{1} << kLongestGraded / 2);
    const int excess = rank - (rank > kRankOfLarge ? 1 : 0);
    const int kept = rank == kRankOfLarge ? 0 : order + std::max(excess - 1, 0);
    words[i] = low_bits(next >> (rank + 1), kept) | Word{rank > 0} << kept;
    large |= Word{rank == kRankOfLarge} << i;
    reader.skip(rank + 1 + kept);
  }
  for (; large != 0; large &= large - 1) {
    const Word width = kLargeWidths[reader.take(kKindBits)];
    Word word = reader.take(kFirstBits);
    word |= reader.take(width - kFirstBits) << kFirstBits;
    words[std::countr_zero(large)] = std::int64_t(word << (64 - width)) >> (64 - width);
  }
  std::memcpy(into, words.data(), kBlockBytes);
  return reader.finish(packed);
}

}  // namespace tessel::checkpoint::packing
