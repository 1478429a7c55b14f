// Reading an array at computed subscripts, from a part of it that a tile holds whole.
#pragma once

#include "base/kernel/generated.h"

namespace tessel::kernel {

template <class T>
struct Table {
  const T* first;
  const int64_t* steps;        // For each of the array's dimensions.
  Fetcher* fetcher = nullptr;  // If there is one, it has the elements in place of `first`,
  int64_t origin = 0;          // from this position on.
};
template <class T>
inline Table<T> table(const T* first, const View& view) {
  return {first, view.array_step};
}

template <class Whole>
inline Whole fetched(const Context* context, int64_t array, int64_t origin) {
  return {nullptr, context->fetchers[array]->steps, context->fetchers[array], origin};
}

/// The checker of one call whose tables are fetched. After a miss the call's result is of no use,
/// and its failures mean nothing. It goes on for a while only to show what else it will read.
template <class Outer>
struct Attempt : Checked {
  Outer& outer;
  bool has_missed = false, is_lost = false;
  int64_t trips_left;

  explicit Attempt(Outer& k)
      : Checked{k.context}, outer(k), trips_left(k.context->fetchers[0]->trips_after_a_miss) {}
  bool failed() const { return is_lost || outer.failed(); }
  bool must_stop() {
    if (has_missed && !is_lost && --trips_left < 0) run_out();
    return is_lost || outer.must_stop();
  }
  /// False values that keep one call's loop from ending may do so in every call. So each that runs
  /// out halves the allowance of the rest of its pass.
  void run_out() {
    constexpr int64_t kFewestTrips = 256;
    int64_t& allowance = context->fetchers[0]->trips_after_a_miss;
    allowance = max(allowance / 2, kFewestTrips);
    is_lost = true;
  }
  void require(bool holds, int64_t check, int64_t value, int64_t low, int64_t high) {
    if (has_missed)
      is_lost |= !holds;
    else
      outer.require(holds, check, value, low, high);
  }
};
template <class Outer, class Call>
inline auto attempt(Outer& outer, Call call) {
  Attempt<Outer> k(outer);
  return call(k);
}

/// For each trip of a loop that cannot fail, which a miss might yet keep from ending.
template <class Checker>
inline bool has_run_out(Checker&) {
  return false;
}
template <class Outer>
inline bool has_run_out(Attempt<Outer>& k) {
  return k.must_stop();
}

/// Whether every value so far is a true one, so that C may be given it.
template <class Checker>
inline bool may_call_out(Checker& k) {
  return !k.must_stop();
}
template <class Outer>
inline bool may_call_out(Attempt<Outer>& k) {
  return !k.has_missed && !k.must_stop();
}

template <class Outer, class T>
inline T fetch(Attempt<Outer>& k, Table<T> table, int64_t distance) {
  if (k.is_lost) return T{};
  Fetcher& fetcher = *table.fetcher;
  const int64_t position = add(table.origin, distance);
  const uint64_t place = uint64_t(position) - uint64_t(fetcher.first_at_hand);
  ++fetcher.look_ups;
  if (place < uint64_t(fetcher.count_at_hand)) return ((const T*)fetcher.at_hand)[place];
  const char* const found = fetcher.find(&fetcher, position);
  k.has_missed |= !found;
  return found ? *(const T*)found : T{};
}
/// Code that only tries some trips ahead of their turn is told to take them in earnest.
template <class Checker, class T>
inline T fetch(Checker& k, Table<T>, int64_t) {
  k.require(false, kSomeInputFailed, 0, 0, 0);
  return T{};
}

/// There is an offset from `first` for each of the array's dimensions.
template <class Checker, class T, class... Offsets>
inline T look_up(Checker& k, Table<T> table, Offsets... offsets) {
  constexpr int kLast = sizeof...(offsets) - 1;
  int64_t distance = 0;
  int d = 0;
  ((distance += offsets * (d == kLast ? 1 : table.steps[d]), ++d), ...);
  if (table.fetcher) return fetch(k, table, distance);
  return table.first[distance];
}

/// `otherwise` unless every offset is less than the count that follows it. The load has no branch
/// around it, so it can be a vector's gather.
template <class Checker, class T, class... Integers>
inline T look_up_or(Checker& k, Table<T> table, T otherwise, Integers... offsets_and_counts) {
  constexpr int kRank = sizeof...(offsets_and_counts) / 2;
  const int64_t all[] = {offsets_and_counts...};
  bool is_inside = true;
  int64_t distance = 0;
#pragma GCC unroll 6
  for (int d = 0; d < kRank; ++d) {
    is_inside &= uint64_t(all[2 * d]) < uint64_t(all[2 * d + 1]);
    distance += all[2 * d] * (d == kRank - 1 ? 1 : table.steps[d]);
  }
  if (table.fetcher) return is_inside ? fetch(k, table, distance) : otherwise;
  const T found = table.first[distance & -int64_t(is_inside)];
  return is_inside ? found : otherwise;
}

/// No table that `can_look_up` allows is this long in any dimension.
constexpr int32_t kLongestTable = 1 << 30;

/// The same for `int(x)` along the last dimension, counted from 0. Every position beyond a table is
/// alike, so 32 bits will do: a vector holds twice as many, and they need no exact saturation.
template <class T, Float Real, Integer Bits>
inline T look_up_at_bits(Table<T> table, T otherwise, Bits bits, int64_t count) {
  constexpr Bits kSign = Bits(1) << (8 * sizeof(Bits) - 1);
  const Bits kFar = bit_cast<Bits>(Real(kLongestTable)),
             kInfinity = bit_cast<Bits>(Real(__builtin_inf()));
  // On the bits, since GCC turns comparisons of floats into branches, and those into a mess of
  // masks.
  const Bits size = bits & ~kSign;
  const Bits near = ((bits & kSign) | min(size, kFar)) & -Bits(size <= kInfinity);
  const int32_t position = int32_t(bit_cast<Real>(near));
  const bool is_inside = uint32_t(position) < uint32_t(count);
  const T found = table.first[position & -int32_t(is_inside)];
  return is_inside ? found : otherwise;
}

template <class T>
inline T look_up_at_float(Table<T> table, T otherwise, float x, int64_t count) {
  return look_up_at_bits<T, float>(table, otherwise, bit_cast<int32_t>(x), count);
}
template <class T>
inline T look_up_at_float(Table<T> table, T otherwise, double x, int64_t count) {
  return look_up_at_bits<T, double>(table, otherwise, bit_cast<int64_t>(x), count);
}

template <class Region, int kRank>
inline void estimate_tile(int64_t tiles, const Region& region, double (&extents)[kRank]) {
  constexpr double kLastIsCutLate = 8;
  for (int d = 0; d < kRank; ++d) extents[d] = axis(region, d).count;
  for (int64_t cut = 1; cut < tiles; cut *= 2) {
    int longest = kRank - 1;
    for (int d = 0; d < kRank - 1; ++d)
      if (extents[d] >= 2 &&
          extents[d] * (longest == kRank - 1 ? kLastIsCutLate : 1) > extents[longest])
        longest = d;
    extents[longest] /= 2;
  }
}

/// Whether a tile of `sweep` can afford all of `array` that it might read: the whole of the
/// `anywhere` dimensions, for each of its indices in the `followed` dimensions. Both are sets of
/// bits. It only estimates the tile, which is safe since either answer gives the same values.
template <class Sweep, class Array>
inline bool can_look_up(int64_t tiles, const Sweep& sweep, int64_t followed, const Array& array,
                        int64_t anywhere, int64_t always_affordable, bool is_likely_dense) {
  constexpr int kRank = sizeof sweep / sizeof(Range);
  constexpr double kMostWaste = 2, kGatherCost = 32, kMostFetched = 4, kLargestShare = 1 << 20,
                   kLargestDenseShare = 1 << 28;
  constexpr int kArrayRank = sizeof array / sizeof(Range);
  double extents[kRank], own[kArrayRank];
  estimate_tile(tiles, sweep, extents);
  estimate_tile(tiles, array, own);
  bool is_others = false;
  double tile = 1, held = 1, all = 1;
  for (int d = 0; d < kRank; ++d) {
    tile *= extents[d];
    held *= followed >> d & 1 ? extents[d] : 1;
  }
  for (int d = 0; d < kArrayRank; ++d) {
    if (axis(array, d).count >= kLongestTable && anywhere >> d & 1) return false;
    all *= axis(array, d).count;
    is_others |= anywhere >> d & 1 && own[d] < axis(array, d).count;
    held *= anywhere >> d & 1 ? axis(array, d).count : 1;
  }
  // That much is there already. At worst it is copied, which costs far less than a gather does.
  // But lines that run through other tiles must be fetched, so a good part of them must be read.
  const double own_share =
      min(all / tiles, is_others && followed != 0
                           ? kMostFetched * tile
                           : max(kLargestShare, is_likely_dense * kGatherCost * tile));
  const double affordable = max(double(always_affordable), kMostWaste * max(tile, own_share));
  if (is_likely_dense && all > 0 && all / tiles <= kLargestDenseShare) return held <= affordable;
  // A sparse array becomes dense for this, so the whole of it must be affordable too.
  return all > 0 && held <= affordable && all <= affordable * tiles;
}

}  // namespace tessel::kernel
