// All that generated code needs. A program's kernels include only this and tables.h.
#pragma once

#include "base/kernel/arithmetic_mode.h"
#include "base/kernel/branchless.h"
#include "base/kernel/builtins.h"
#include "base/kernel/division.h"
#include "base/kernel/memo.h"
#include "base/kernel/rows.h"
#include "base/kernel/scalar.h"
#include "base/kernel/short_rows.h"
#include "base/kernel/subscripts.h"

namespace tessel::kernel {

struct String {
  char text[512];
  bool operator==(const String& other) const { return __builtin_strcmp(text, other.text) == 0; }
};

template <class T>
inline T& at(const char* memory, int64_t offset = 0) {
  return *(T*)(memory + offset);
}

/// For placement `new` without <new>: a value of megabytes is built straight where it belongs.
struct Destination {
  char* address;
};

template <class T, int64_t N>
inline void fill_into(Small<T, N>& small, const T value) {
  for (int64_t i = 0; i < N; ++i) small.at[i] = value;
}

template <class S, class T>
inline S fill(const T& value) {
  S small;
  fill_into(small, value);
  return small;
}

inline Range axis(Range range, int) { return range; }
template <int N>
inline Range axis(const Region<N>& region, int dimension) {
  return region.axes[dimension];
}

/// Tells the C++ compiler what is already so.
inline Range with_unit_strides(Range range) { return {range.first, range.count, 1}; }
template <int N>
inline Region<N> with_unit_strides(Region<N> region) {
#pragma GCC unroll 6
  for (Range& range : region.axes) range.stride = 1;
  return region;
}

template <class R, class... Factors>
inline R product(const Factors&... factors) {
  R region;
  char* next = (char*)&region;
  ((__builtin_memcpy(next, &factors, sizeof factors), next += sizeof factors), ...);
  return region;
}

/// The positions begin <= x < end of a row whose position 0 has the index `first`.
struct Interval {
  int64_t first, begin, end;
  bool is_exact = true;  // No condition was passed over.

  bool covers(int64_t start, int64_t count) const { return begin <= start && start + count <= end; }
  Interval if_exact() const { return is_exact ? *this : Interval{first, 0, 0}; }

  /// Drops those at which slope * index + left < right + slack is false, unless sums could wrap.
  Interval where(int64_t slope, int64_t left, int64_t right, int64_t slack) const {
    constexpr uint64_t kSafe = uint64_t(1) << 55;
    if (((first + kSafe) | (end + kSafe) | (left + kSafe) | (right + kSafe)) >= 2 * kSafe)
      return {first, begin, end, false};
    const int64_t room = right + slack - left - slope * first;  // It needs slope * x < room.
    const int64_t low = slope < 0 ? max(begin, divide(-room, -slope) + 1) : begin;
    const int64_t high = slope > 0 ? min(end, divide(room - 1, slope) + 1) : end;
    return low < high && (slope != 0 || room > 0) ? Interval{first, low, high, is_exact}
                                                  : Interval{first, 0, 0};
  }
};

template <int kElements, class T>
inline void prefetch(const T* first) {
  constexpr int kLine = 64;
  if constexpr (sizeof(T) <= kLine)
    for (int offset = 0; offset < kElements * int(sizeof(T)); offset += kLine)
      __builtin_prefetch((const char*)first + offset);
}

/// Asks for what a stream will read a few microseconds from now. The hardware alone falls behind.
template <int kElements, class T>
inline void prefetch_ahead(const T* first) {
  constexpr int kBytesAhead = 2048;
  prefetch<kElements>((const T*)((const char*)first + kBytesAhead));
}

/// Notices a NaN or an infinity for one addition an element, and may take an overflow for one.
template <class Real>
struct Doubt {
  bool is_raised() const {
    Real all = 0;
    for (const Real total : at) all += total;
    return !__builtin_isfinite(all);
  }
  Real at[kLanes] = {};
};

/// From one operand's element to another's, at the block's first position.
template <class T, int Rank>
inline int64_t bytes_apart(const Block& block, int to, int from) {
  const View &far = block.operands[to], &near = block.operands[from];
  int64_t elements = 0;
  for (int d = 0; d < Rank; ++d) elements += block.low[d] * (far.step[d] - near.step[d]);
  return int64_t(far.origin) - int64_t(near.origin) + elements * int64_t(sizeof(T));
}

/// Whether that distance differs between the block's rows, which run along dimension `Last`.
template <int Last>
inline bool drifts(const Block& block, int one, int other) {
  bool found = false;
  for (int d = 0; d < Last; ++d)
    found |= block.operands[one].step[d] != block.operands[other].step[d] &&
             block.high[d] - block.low[d] > 1;
  return found;
}

/// Runs a kernel that has no columns on each row of the block in turn.
[[gnu::cold, gnu::noinline]] static void row_by_row(BlockKernel kernel, const Context* context,
                                                    const Block& block, int last) {
  Block row = block;
  for (int d = 0; d >= 0;) {
    for (d = 0; d < last; ++d) row.high[d] = row.low[d] + 1;
    kernel(context, &row);
    for (d = last - 1; d >= 0 && ++row.low[d] == block.high[d]; --d) row.low[d] = block.low[d];
  }
}

// Vector types are typedefs because Clang ignores an alignment that is lowered in a `using`.

/// In halves, as a loop with 32-bit values stores them. A wider load would wait for the cache.
inline bool any_lane(const int64_t (&flags)[kLanes]) {
#ifdef __AVX2__
  typedef long long Native __attribute__((vector_size(32), aligned(8), may_alias));
  const Native any = *(const Native*)flags | *(const Native*)(flags + 4);
  return !__builtin_ia32_ptestz256(any, any);
#else
  int64_t any = 0;
  for (const int64_t flag : flags) any |= flag;
  return any;
#endif
}

/// A bool from a column, which then needs no work to become an int again.
inline bool as_flag(int64_t wide) {
  if (uint64_t(wide) > 1) __builtin_unreachable();
  return wide;
}

/// A bit for each of a strip's flags. Going through those that are set takes no branch on each.
inline uint64_t bits_of(const int64_t* flags, int64_t count = kStrip) {
  uint64_t bits = 0;
#pragma GCC unroll 1
  for (int64_t l = 0; l < count; ++l) bits |= uint64_t(flags[l]) << l;
  return bits;
}

inline void hand_over(const Context* context, const Block& block, int64_t filled) {
  for (Taker* taker = block.takers; taker != block.takers_end; ++taker)
    taker->take(context, taker, filled);
}

/// Whether each taker has a table, and has taken all the elements so far.
inline bool can_take_from(const Block& block, int64_t filled) {
  for (const Taker* taker = block.takers; taker != block.takers_end; ++taker)
    if (!taker->ready || taker->taken != filled) return false;
  return block.takers != block.takers_end;
}
inline void note_taken(const Block& block, int64_t count) {
  for (Taker* taker = block.takers; taker != block.takers_end; ++taker) taker->taken = count;
}

// In these two, `keys` is a column, or a function of the place in the strip.
inline int64_t key_at(const int64_t* keys, int64_t place) { return keys[place]; }
template <class Keys>
inline auto key_at(const Keys& keys, int64_t place) -> decltype(keys(place)) {
  return keys(place);
}

/// Whether a strip's keys may all be one.
template <class Keys>
inline bool may_be_run(const Keys& keys) {
  const int64_t first = key_at(keys, 0);
  if (key_at(keys, kStrip - 1) != first) return false;
#pragma GCC unroll 1
  for (int j = kStrip / 4; j < kStrip; j += kStrip / 4)
    if (key_at(keys, j) != first) return false;
  return true;
}

/// Whether most of a strip's keys are the one before, as sorted keys are.
template <class Keys>
inline bool has_segments(const Keys& keys) {
  int repeats = 0;
  for (int j = 0; j < kStrip; j += kStrip / 8) repeats += key_at(keys, j) == key_at(keys, j + 1);
  return repeats >= 6;
}

/// How many keys in a row are the first one, in whole vectors; or 0 if not about kLeast are.
template <int kLeast>
inline int64_t length_of_run(const int64_t* keys, int64_t count) {
  if (count < kStrip || !may_be_run(keys)) return 0;
  int64_t length = 0;
  for (; length + kLanes <= count; length += kLanes) {
    int64_t differences[kLanes];
#pragma GCC unroll 1
    for (int l = 0; l < kLanes; ++l) differences[l] = keys[length + l] ^ keys[0];
    if (any_lane(differences)) break;
  }
  return length > kLeast - kLanes ? length : 0;
}

/// tile[j][l] = from[l * share + j]: the next few elements of each lane's share of a column.
template <class T>
[[gnu::always_inline]] inline void deal(T (&tile)[kLanes][kLanes], const T* from, int64_t share) {
#if defined(__AVX2__) && __has_builtin(__builtin_shufflevector)
  if constexpr (sizeof(T) == 4) {
    typedef float Four __attribute__((vector_size(16), aligned(4), may_alias));
    typedef float Eight __attribute__((vector_size(32), aligned(4), may_alias));
    for (int j = 0; j < kLanes; j += 4) {
      Eight rows[4], pairs[4];
      for (int l = 0; l < 4; ++l)
        rows[l] = __builtin_shufflevector(*(const Four*)(from + l * share + j),
                                          *(const Four*)(from + (l + 4) * share + j), 0, 1, 2, 3, 4,
                                          5, 6, 7);
      for (int l = 0; l < 4; l += 2) {
        pairs[l] = __builtin_shufflevector(rows[l], rows[l + 1], 0, 8, 1, 9, 4, 12, 5, 13);
        pairs[l + 1] = __builtin_shufflevector(rows[l], rows[l + 1], 2, 10, 3, 11, 6, 14, 7, 15);
      }
      for (int half = 0; half < 2; ++half) {
        const Eight low = pairs[half], high = pairs[half + 2];
        *(Eight*)tile[j + 2 * half] = __builtin_shufflevector(low, high, 0, 1, 8, 9, 4, 5, 12, 13);
        *(Eight*)tile[j + 2 * half + 1] =
            __builtin_shufflevector(low, high, 2, 3, 10, 11, 6, 7, 14, 15);
      }
    }
    return;
  }
#endif
#if defined(__AVX512F__) && __has_builtin(__builtin_shufflevector)
  // Whole vectors are stored, since one that is loaded from two stores waits for the cache.
  if constexpr (sizeof(T) == 8) {
    typedef int64_t Four __attribute__((vector_size(32), aligned(8), may_alias));
    typedef int64_t Eight __attribute__((vector_size(64), aligned(8), may_alias));
    for (int j = 0; j < kLanes; j += 4) {
      Eight rows[4], pairs[4];
      for (int l = 0; l < 4; ++l)
        rows[l] = __builtin_shufflevector(*(const Four*)(from + l * share + j),
                                          *(const Four*)(from + (l + 4) * share + j), 0, 1, 2, 3, 4,
                                          5, 6, 7);
      for (int l = 0; l < 4; l += 2) {
        pairs[l] = __builtin_shufflevector(rows[l], rows[l + 1], 0, 8, 2, 10, 4, 12, 6, 14);
        pairs[l + 1] = __builtin_shufflevector(rows[l], rows[l + 1], 1, 9, 3, 11, 5, 13, 7, 15);
      }
      for (int odd = 0; odd < 2; ++odd) {
        const Eight low = pairs[odd], high = pairs[odd + 2];
        *(Eight*)tile[j + odd] = __builtin_shufflevector(low, high, 0, 1, 8, 9, 4, 5, 12, 13);
        *(Eight*)tile[j + odd + 2] = __builtin_shufflevector(low, high, 2, 3, 10, 11, 6, 7, 14, 15);
      }
    }
    return;
  }
#elif defined(__AVX2__) && __has_builtin(__builtin_shufflevector)
  if constexpr (sizeof(T) == 8) {
    typedef int64_t Four __attribute__((vector_size(32), aligned(8), may_alias));
    for (int l = 0; l < kLanes; l += 4) {
      for (int j = 0; j < kLanes; j += 2) {
        typedef int64_t Two __attribute__((vector_size(16), aligned(8), may_alias));
        const auto pair = [&](int lane) { return *(const Two*)(from + (l + lane) * share + j); };
        const Four even = __builtin_shufflevector(pair(0), pair(2), 0, 1, 2, 3);
        const Four odd = __builtin_shufflevector(pair(1), pair(3), 0, 1, 2, 3);
        *(Four*)&tile[j][l] = __builtin_shufflevector(even, odd, 0, 4, 2, 6);
        *(Four*)&tile[j + 1][l] = __builtin_shufflevector(even, odd, 1, 5, 3, 7);
      }
    }
    return;
  }
#endif
  for (int j = 0; j < kLanes; ++j)
    for (int l = 0; l < kLanes; ++l) __builtin_memcpy(&tile[j][l], from + l * share + j, sizeof(T));
}

/// to[l * step + j] = tile[j][l]: the reverse.
template <class T>
[[gnu::always_inline]] inline void store_transposed(T* to, int64_t step,
                                                    const T (&tile)[kLanes][kLanes]) {
  alignas(64) T rows[kLanes][kLanes];
  deal(rows, tile[0], kLanes);
#pragma GCC unroll 8
  for (int l = 0; l < kLanes; ++l) __builtin_memcpy(to + l * step, rows[l], sizeof rows[l]);
}

/// As `deal`, for elements of any type, a word at a time, so that each field of a tuple makes a
/// vector.
template <class T>
class Dealt {
 public:
  [[gnu::always_inline]] Dealt(const T* from, int64_t share) {
    for (int w = 0; w < kWords; ++w)
      deal(*(Word(*)[kLanes][kLanes])words_[w * kLanes], (const Word*)from + w * kLanes,
           share * kWords);
  }
  [[gnu::always_inline]] T at(int j, int lane) const {
    T element;
    for (int w = 0; w < kWords; ++w)
      __builtin_memcpy((Word*)&element + w, &words_[j * kWords + w][lane], sizeof(Word));
    return element;
  }

 private:
  static auto word() {
    if constexpr (alignof(T) == 8) return int64_t();
    if constexpr (alignof(T) == 4) return int32_t();
    if constexpr (alignof(T) == 1) return char();
  }
  using Word = decltype(word());
  static constexpr int kWords = sizeof(T) / sizeof(Word);

  alignas(64) Word words_[kWords * kLanes][kLanes];
};

/// Covers 0..count with calls of `work<width>(first)`, each as wide as still fits.
template <int kWidth = kLanes, class Work>
inline void in_groups(int64_t count, const Work& work, int64_t first = 0) {
  for (; first + kWidth <= count; first += kWidth) work.template operator()<kWidth>(first);
  if constexpr (kWidth > 1) in_groups<kWidth / 2>(count, work, first);
}

template <class T>
inline int64_t word_of(const T value) {
  int64_t word = 0;
  __builtin_memcpy(&word, &value, sizeof value);
  return word;
}

/// GCC vectorises no loop that loads a bool, nor one of eight trips that loads bytes beside
/// doubles. So a `lane` of a whole vector picks its flag out of a word that has all eight.
/// Elsewhere it is -1.
inline bool flag_at(const bool& flag, int64_t lane) {
  if (lane < 0) return *(const unsigned char*)&flag != 0;
  static constexpr uint64_t kBytes[kLanes] = {1,         1 << 8,    1 << 16,   1 << 24,
                                              1ul << 32, 1ul << 40, 1ul << 48, 1ul << 56};
  uint64_t word;
  __builtin_memcpy(&word, &flag - lane, sizeof word);
  return (word & kBytes[lane]) != 0;
}

/// `mask` is all ones or all zeros. From `?:` GCC would make a branch, and move into it the calls
/// that compute `chosen`.
template <class T>
inline T blend(int64_t mask, T chosen, T otherwise) {
  const auto mix = [&](auto word) {
    decltype(word) other;
    __builtin_memcpy(&word, &chosen, sizeof word);
    __builtin_memcpy(&other, &otherwise, sizeof word);
    word = (word & mask) | (other & ~mask);
    __builtin_memcpy(&chosen, &word, sizeof word);
    return chosen;
  };
  if constexpr (sizeof(T) == 8) return mix(int64_t());
  if constexpr (sizeof(T) == 4) return mix(int32_t());
}

// Run-time checks, such as of subscripts. A kernel is a template on one of the next four. It runs
// speculatively, with branch-free checks that vectorise, and again with `Checked` if any failed.

/// The calls of recursive functions that are under way.
struct Recursion {
  int depth = 0;
  int64_t outermost_frame = 0;  // Its address.
};

/// Makes checks, and records the first that fails. Its branches keep a loop from vectorising.
struct Checked {
  const Context* context;
  int64_t position[kMaxRank] = {};
  Recursion recursion = {};

  void move_to(int dimension, int64_t to) { position[dimension] = to; }
  bool failed() const { return context->trap->check != 0; }
  /// Whether some value may be only a stand-in, on which nothing must loop or call out.
  bool must_stop() const { return failed(); }
  void require(bool holds, int64_t check, int64_t value, int64_t low, int64_t high) {
    if (__builtin_expect(holds, true) || failed()) return;
    Trap& trap = *context->trap = {check, value, low, high, {}};
    for (int d = 0; d < kMaxRank; ++d) trap.position[d] = position[d];
  }
};

/// In a private loop, one strip of indices makes all its trips before the next begins. This keeps
/// the trap of the earliest trip, so that the cuts between strips and tiles do not decide the
/// blame.
struct EarliestTrap {
  int rank;  // Of the region. The position after its last counts the trips.
  Trap kept = {};

  void set_aside(Trap& trap) {
    if (__builtin_expect(trap.check == 0, true)) return;
    if (kept.check == 0 || trap.position[rank] < kept.position[rank]) kept = trap;
    trap = {};
  }
};

/// `min` and `max` for a loop that cannot vectorise. A branch that is never taken costs it nothing,
/// but the blend that GCC would make of it adds a dozen cycles to a chain of dependences.
template <Float T>
inline T min_by_branch(T x, T y) {
  if (__builtin_expect(y == y, true)) return y < x ? y : x;
  asm volatile("");
  return y;
}
template <Float T>
inline T max_by_branch(T x, T y) {
  if (__builtin_expect(y == y, true)) return x < y ? y : x;
  asm volatile("");
  return y;
}

/// Only notes that some check failed. The block is then run again with `Checked`.
struct Speculative {
  const Context* context;
  int64_t failures = 0;
  Recursion recursion = {};

  void move_to(int, int64_t) {}
  bool failed() const { return failures != 0; }
  bool must_stop() const { return failed() || context->trap->check != 0; }
  void require(bool holds, int64_t, int64_t, int64_t, int64_t) { failures |= !holds; }
};

/// Also takes shortcuts that are wrong for rare values, such as `int(1e300)`, and notes those as
/// failures. Its stores may then be wrong, so it suits only a block that the second run overwrites.
struct SpeculativeStores : Speculative {};

/// Says at once that some check failed, for all other checkers to see.
struct SpeculativeAloud : Speculative {
  void require(bool holds, int64_t, int64_t, int64_t, int64_t) {
    if (!holds && !must_stop()) context->trap->check = kSomeInputFailed;
  }
};

template <class To, class Checker, class From>
inline To float_to_integer(Checker&, From x) {
  return convert<To>(x);
}

/// Saturating takes three times the instructions. And AVX2 converts no vector to 64-bit integers,
/// but a small whole number plus 1.5 * 2^52 has it in its low bits.
template <class To, class From>
inline To float_to_integer(SpeculativeStores& checker, From x) {
  constexpr double kShift = 0x1.8p52, kLimit = sizeof(To) == 8 ? 0x1p51 : 0x1p31;
  const bool is_small = abs(double(x)) < kLimit;
  checker.failures |= !is_small;
  const uint64_t whole = word_of(__builtin_trunc(double(x)) + kShift) - uint64_t(word_of(kShift));
  return To(whole & -uint64_t(is_small));
}

/// `clamp(int(x), low, high)`, as for a histogram's bin. Between small bounds it is the float that
/// is clamped, which then needs no saturation. That is done on its bits, since GCC turns
/// comparisons of floats into branches, and those into a mess of masks.
template <class Checker, Float From, Integer To>
inline To clamp_truncated(Checker& checker, From x, To low, To high) {
  const bool is_small = 0 <= low && low <= high && high <= 1 << 24;
  if (!__builtin_constant_p(is_small) || !is_small)
    return clamp(float_to_integer<To>(checker, x), low, high);
  const auto clamped = [&]<class Bits>(Bits) {
    const Bits number = bit_cast<Bits>(x) & -Bits(x == x);
    return bit_cast<From>(clamp(number, bit_cast<Bits>(From(low)), bit_cast<Bits>(From(high))));
  };
  if constexpr (sizeof x == 4)
    return int32_t(clamped(int32_t()));
  else if constexpr (detail::kVectorsConvertInt64)
    return To(clamped(int64_t()));
  else
    return int32_t(clamped(int64_t()));
}

template <class Checker, Float T>
inline T remainder(Checker&, T x, T y) {
  return remainder(x, y);
}

template <Float T>
inline T remainder(SpeculativeStores& checker, T x, T y) {
  if (!detail::kHasFma) return remainder(x, y);
  checker.failures |= !detail::has_short_quotient(x, y);
  return detail::remainder_of_short_quotient(x, y);
}

template <class Checker>
inline int64_t wrap_position(Checker&, Range range, int64_t index) {
  return wrap_position(range, index);
}
template <class Checker>
inline int64_t reflect_position(Checker&, Range range, int64_t index) {
  return reflect_position(range, index);
}

// These two serve indices within one length of the range, and need no division.

inline int64_t position_or_failure(SpeculativeStores& checker, Range range, int64_t position) {
  const bool is_inside = uint64_t(position) < uint64_t(range.count);
  // A distance from the first index can wrap round only if that is vast.
  checker.failures |= !is_inside | (uint64_t(abs(range.first)) >= uint64_t(1) << 61);
  return position & -int64_t(is_inside);
}
inline int64_t wrap_position(SpeculativeStores& checker, Range range, int64_t index) {
  const int64_t at = range_position(range, index);
  return position_or_failure(
      checker, range,
      at + (range.count & (at >> 63)) - (range.count & -int64_t(at >= range.count)));
}
inline int64_t reflect_position(SpeculativeStores& checker, Range range, int64_t index) {
  const int64_t at = range_position(range, index), turned = at ^ (at >> 63);
  return position_or_failure(checker, range, min(turned, 2 * range.count - 1 - turned));
}

template <Integer T>
inline Division<T> division(const Checked&, T x, T y) {
  return {divide(x, y), remainder(x, y)};
}
template <Integer T>
inline Division<T> division(const Speculative&, T x, T y) {
  return divide_in_lanes(x, y);
}

/// Counts a call of a recursive function for as long as it lasts.
template <class Checker>
struct Nested {
  Nested(Checker& checker, int64_t too_deep, int64_t too_large) : depth(++checker.recursion.depth) {
    const auto frame = int64_t(__builtin_frame_address(0));
    if (depth == 1) checker.recursion.outermost_frame = frame;
    const int64_t bytes = checker.recursion.outermost_frame - frame;
    checker.require(depth <= kDeepestCalls, too_deep, 0, 0, 0);
    // There must be room for this call's own variables, and for those of the next.
    const bool fits = bytes * (depth + 1) <= kMostBytesOfCalls * (depth - 1);
    checker.require(fits || depth == 1, too_large, 0, 0, 0);
  }
  ~Nested() { --depth; }
  int& depth;
};

template <class Checker, class T>
inline T nonzero(Checker& checker, int64_t check, T x) {
  checker.require(x != 0, check, 0, 0, 0);
  return x;
}

/// With two comparisons, GCC 12 does not vectorise the loop around this.
inline bool is_within(int64_t x, int64_t low, int64_t high) {
  return uint64_t(x) - uint64_t(low) < uint64_t(max(low, high)) - uint64_t(low);
}

template <class Checker>
inline int64_t within(Checker& checker, int64_t check, int64_t x, int64_t low, int64_t high) {
  const bool holds = is_within(x, low, high);
  checker.require(holds, check, x, low, high);
  return holds ? x : low;
}

template <class Checker>
inline Range checked_range(Checker& checker, int64_t check, int64_t low, int64_t high) {
  checker.require(!is_too_long(low, high), check, 0, 0, 0);
  return range_make(low, high);
}

/// The address of a row that is all within `length`, or 0 after a failed check.
template <class Checker, class Call>
inline int64_t checked_row(Checker& checker, int64_t bad_count, int64_t bad_position,
                           int64_t length, int64_t value_bytes, const Call& call) {
  int64_t count = 0;
  Row* row = collect_row(*checker.context->row_room, count, value_bytes, call);
  checker.require(row, bad_count, count, 0, kMostRowEntries);
  for (int64_t i = 0; row && i < count; ++i) {
    if (uint64_t(row->positions()[i]) < uint64_t(length)) continue;
    checker.require(false, bad_position, row->positions()[i], 0, length);
    __builtin_free(row);
    return 0;
  }
  return int64_t(row);
}

}  // namespace tessel::kernel

inline void* operator new(decltype(sizeof 0), tessel::kernel::Destination to) { return to.address; }
