// Reading an array at computed subscripts: from a part of it that is at hand, or by a search.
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

/// The same in a kernel of a plan::Search. The view of a table that is searched starts at address
/// 0.
template <class T>
inline Table<T> table(const T* first, const View& view, Fetcher* fetcher) {
  return {first, view.array_step, fetcher, int64_t(first) / int64_t(sizeof(T))};
}

/// While it lasts, one index runs. Its misses make no later index's values false.
struct OneIndex {
  Search& search;
  const bool had_missed = search.has_missed;
  ~OneIndex() { search.has_missed = had_missed; }
};

/// The checker of one formula in such a kernel. After a miss its result is of no use, and its
/// failures mean nothing. It goes on for a while only to show what else it will read.
template <class Outer>
struct Attempt : Checked {
  Outer& outer;
  Search& search;
  bool is_lost = false;
  int64_t trips_left = search.trips_after_a_miss;

  explicit Attempt(Outer& k) : Checked{k.context}, outer(k), search(*k.context->search) {}
  bool failed() const { return is_lost || outer.failed(); }
  bool must_stop() {
    if (search.has_missed && !is_lost && --trips_left < 0) run_out();
    return is_lost || outer.must_stop();
  }
  /// False values that keep one call's loop from ending may do so in every call. So each that runs
  /// out halves the allowance of the rest of its pass.
  void run_out() {
    constexpr int64_t kFewestTrips = 256;
    search.trips_after_a_miss = max(search.trips_after_a_miss / 2, kFewestTrips);
    is_lost = true;
  }
  void require(bool holds, int64_t check, int64_t value, int64_t low, int64_t high) {
    if (holds) return;
    if (search.has_missed)
      is_lost = true;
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
  return !k.search.has_missed && !k.must_stop();
}

template <class Checker, class T>
inline T fetch(Checker& k, Table<T> table, int64_t distance) {
  Fetcher& fetcher = *table.fetcher;
  const int64_t position = add(table.origin, distance);
  const uint64_t place = uint64_t(position) - uint64_t(fetcher.first_at_hand);
  ++fetcher.look_ups;
  if (place < uint64_t(fetcher.count_at_hand)) return ((const T*)fetcher.at_hand)[place];
  if (const char* const found = fetcher.find(&fetcher, position)) return *(const T*)found;
  k.context->search->has_missed = true;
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

template <class Checker, class T, Float Real>
inline T look_up_at_float(Checker& k, Table<T> table, T otherwise, Real x, int64_t count) {
  if (table.fetcher) return look_up_or(k, table, otherwise, convert<int64_t>(x), count);
  if constexpr (sizeof x == 4)
    return look_up_at_bits<T, float>(table, otherwise, bit_cast<int32_t>(x), count);
  else
    return look_up_at_bits<T, double>(table, otherwise, bit_cast<int64_t>(x), count);
}

}  // namespace tessel::kernel
