// The loops over one band, group or single.
#pragma once

#include "data/sparse/kernels/values.h"

namespace tessel::sparse {
namespace {

/// Lengths are below 128, so subtracting from them with their top bits set borrows nothing.
inline int lines_longer_than(const Group& group, unsigned step) {
  constexpr uint64_t kOnes = 0x0101010101010101;
  uint64_t lengths;
  __builtin_memcpy(&lengths, group.lengths, sizeof lengths);
  return int(((((lengths | kOnes << 7) - kOnes * (step + 1)) >> 7 & kOnes) * kOnes) >> 56);
}

/// A place among a panel's nonzeros. Each `dot` or `update` moves it past the lines that it takes.
template <class Lanes, class Index, class Values, bool kFirstReading>
struct Cursor {
  using Real = typename Lanes::Real;

  const Index* minors;
  Values values;

  /// For lines that are in cache now.
  Cursor<Lanes, Index, Values, false> again() const { return {minors, values}; }

  Lanes dot(const Band& band, const Real* vector) {
    Lanes sums = Lanes::all(0);
    for (uint32_t step = band.length; step > 0; --step, ++minors, values.skip(kLanes)) {
      prefetch(values);
      sums = sums + values.load() * Lanes::load(vector + *minors);
    }
    return sums;
  }

  /// A band's steps often overlap, and a load of part of a recent store stalls. So this takes a
  /// step of each of several equally long bands before their next steps.
  void update(const Band* first, size_t bands, Real* vector, auto factors_from) {
    constexpr size_t kMostAbreast = 16;
    for (const Band* end = first + bands; first != end;) {
      const size_t length = first->length;
      size_t count = 1;
      while (count < kMostAbreast && first + count != end && first[count].length == length) ++count;
      for (size_t step = 0; step < length; ++step)
        for (size_t band = 0; band < count; ++band) {
          if (kFirstReading) values.prefetch((count * (length + step) + band) * kLanes);
          const size_t i = band * length + step;
          Real* target = vector + minors[i];
          (Lanes::load(target) + values.load(i * kLanes) * factors_from(first[band].major))
              .store(target);
        }
      first += count;
      minors += count * length;
      values.skip(count * length * kLanes);
    }
  }

  Lanes dot(const Group& group, const Real* vector) {
    Lanes sums = Lanes::all(0);
    unsigned step = 0;
    for (const unsigned full = group.lengths[kLanes - 1]; step < full; ++step, skip(kLanes)) {
      prefetch(values);
      sums = sums + values.load() * Lanes::gather(vector, minors);
    }
    for (const unsigned longest = group.lengths[0]; step < longest; ++step) {
      const int lines = lines_longer_than(group, step);
      sums = sums + values.load(0, lines) * Lanes::gather(vector, minors, lines);
      skip(lines);
    }
    return sums;
  }

  /// Lines of a group may share minors, so this goes one by one. It loads a step's indices before
  /// it stores, because a load that follows a store of unknown address may have to wait for it.
  void update(const Group& group, const Real* factors, Real* vector) {
    unsigned step = 0;
    for (const unsigned full = group.lengths[kLanes - 1]; step < full; ++step, skip(kLanes)) {
      prefetch(values);
      size_t places[kLanes];
#pragma GCC unroll 8
      for (int k = 0; k < kLanes; ++k) places[k] = minors[k];
      asm volatile("" ::: "memory");
#pragma GCC unroll 8
      for (int k = 0; k < kLanes; ++k) vector[places[k]] += values[k] * factors[k];
    }
    for (const unsigned longest = group.lengths[0]; step < longest; ++step) {
      const int lines = lines_longer_than(group, step);
      for (int k = 0; k < lines; ++k) vector[minors[k]] += values[k] * factors[k];
      skip(lines);
    }
  }

  Real dot(const Single& single, const Real* vector) {
    if (single.dense) return dense_dot(single.length, vector + *minors++);
    if constexpr (Values::kMayBeCoded)
      if (single.dictionary > 0) {
        prefetch_coded(single);
        Coded<Lanes> coded(values, single);
        return listed_dot(single.length, coded, vector);
      }
    return listed_dot(single.length, values, vector);
  }

  void update(const Single& single, Real factor, Real* vector) {
    if (single.dense) return dense_update(single.length, factor, vector + *minors++);
    if constexpr (Values::kMayBeCoded)
      if (single.dictionary > 0) {
        prefetch_coded(single);
        Coded<Lanes> coded(values, single);
        return listed_update(single.length, coded, factor, vector);
      }
    listed_update(single.length, values, factor, vector);
  }

 private:
  void skip(size_t count) {
    minors += count;
    values.skip(count);
  }
  [[gnu::always_inline]] void prefetch(const auto& source) const {
    if constexpr (kFirstReading) {
      source.prefetch();
      prefetch_ahead(minors);
    }
  }
  [[gnu::always_inline]] void prefetch_coded(const Single&) const {
    if constexpr (kFirstReading) {
      values.prefetch();
      values.prefetch(kLanes);
    }
  }

  Real dense_dot(uint32_t left, const Real* vector) {
    Lanes sums = Lanes::all(0);
    for (; left > kLanes; left -= kLanes, vector += kLanes, values.skip(kLanes)) {
      values.prefetch();
      sums = sums + values.load() * Lanes::load(vector);
    }
    sums = sums + values.load(0, left) * Lanes::load(vector, left);
    values.skip(left);
    return sums.total();
  }

  void dense_update(uint32_t left, Real factor, Real* vector) {
    for (; left >= kLanes; left -= kLanes, vector += kLanes, values.skip(kLanes)) {
      if (kFirstReading) values.prefetch();
      (Lanes::load(vector) + values.load() * Lanes::all(factor)).store(vector);
    }
    for (uint32_t k = 0; k < left; ++k) vector[k] += values[k] * factor;
    values.skip(left);
  }

  Real listed_dot(uint32_t left, auto& source, const Real* vector) {
    Lanes sums = Lanes::all(0);
    for (; left > kLanes; left -= kLanes, minors += kLanes, source.skip(kLanes)) {
      prefetch(source);
      sums = sums + source.load() * Lanes::gather(vector, minors);
    }
    prefetch(source);
    sums = sums + source.load(0, left) * Lanes::gather(vector, minors, left);
    minors += left;
    source.skip(left);
    return sums.total();
  }

  void listed_update(uint32_t left, auto& source, Real factor, Real* vector) {
    const Lanes factors = Lanes::all(factor);
    for (; left > kLanes; left -= kLanes, minors += kLanes, source.skip(kLanes)) {
      prefetch(source);
      (source.load() * factors).add_to(vector, minors);
    }
    prefetch(source);
    (source.load(0, left) * factors).add_to(vector, minors, left);
    minors += left;
    source.skip(left);
  }
};

}  // namespace
}  // namespace tessel::sparse
