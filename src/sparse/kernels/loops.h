// The loops of kernels.h, over any implementation of 8 lanes.
//
// This file is compiled once for each kind of processor. So it has internal linkage and calls no
// inline function from elsewhere, whose copies the linker might mix up.
#pragma once

#include "sparse/kernels/kernels.h"

namespace tessel::sparse {
namespace {

/// The hardware's own prefetching falls behind among so many gathers.
[[gnu::always_inline]] inline void prefetch_ahead(const void* stream) {
  __builtin_prefetch(static_cast<const char*>(stream) + 4096, 0, 2);
}

/// Walks one panel from start to end. `Lanes` is as in portable_lanes.h.
template <class Lanes, class Index>
class Walk {
 public:
  using Real = typename Lanes::Real;

  explicit Walk(const Panel& panel)
      : panel_(panel),
        bands_(reinterpret_cast<const Band*>(panel.structure)),
        groups_(reinterpret_cast<const Group*>(bands_ + panel.bands)),
        singles_(reinterpret_cast<const Single*>(groups_ + panel.groups)),
        points_(reinterpret_cast<const uint16_t*>(singles_ + panel.singles)),
        at_{reinterpret_cast<const Index*>(points_ + panel.points + panel.points % 2),
            reinterpret_cast<const Real*>(panel.values)} {}

  void dot(const Real* minors, Real* majors, bool add) {
    minors += panel_.first_minor, majors += panel_.first_major;
    for (const Band *band = bands_, *end = band + panel_.bands; band != end; ++band) {
      const Lanes sums = dot(*band, at_, minors);
      (add ? Lanes::load(majors + band->major) + sums : sums).store(majors + band->major);
    }
    for (const Group *group = groups_, *end = group + panel_.groups; group != end; ++group) {
      prefetch_ahead(group);
      const int lines = lines_longer_than(*group, 0);
      Lanes sums = dot(*group, at_, minors);
      if (add) sums = Lanes::gather(majors, group->majors, lines) + sums;
      sums.scatter(majors, group->majors, lines);
    }
    for (const Single *single = singles_, *end = single + panel_.singles; single != end; ++single) {
      const Real sum = dot(*single, at_, minors);
      majors[single->major] = add ? majors[single->major] + sum : sum;
    }
    add_points(majors, points_, at_.minors, [=](size_t minor) { return minors[minor]; });
  }

  void update(const Real* majors, Real* minors) {
    minors += panel_.first_minor, majors += panel_.first_major;
    update_bands<true>(at_, minors, [=](uint32_t major) { return Lanes::load(majors + major); });
    for (const Group *group = groups_, *end = group + panel_.groups; group != end; ++group) {
      prefetch_ahead(group);
      Real factors[kLanes];
#pragma GCC unroll 8
      for (int k = 0; k < kLanes; ++k) factors[k] = majors[group->majors[k]];
      update<true>(*group, at_, factors, minors);
    }
    for (const Single *single = singles_, *end = single + panel_.singles; single != end; ++single)
      update<true>(*single, at_, majors[single->major], minors);
    add_points(minors, at_.minors, points_, [=](size_t major) { return majors[major]; });
  }

  void round_trip(const Real* minors, const Real* weights, Real* majors, Real* back) {
    minors += panel_.first_minor, back += panel_.first_minor, majors += panel_.first_major;
    if (weights) weights += panel_.first_major;
    Cursor first_band = at_;
    for (const Band *band = bands_, *end = band + panel_.bands; band != end; ++band)
      dot(*band, at_, minors).store(majors + band->major);
    update_bands<false>(first_band, back, [=](uint32_t major) {
      const Lanes sums = Lanes::load(majors + major);
      return weights ? Lanes::load(weights + major) * sums : sums;
    });
    for (const Group *group = groups_, *end = group + panel_.groups; group != end; ++group) {
      Cursor again = at_;
      const int lines = lines_longer_than(*group, 0);
      const Lanes sums = dot(*group, at_, minors);
      sums.scatter(majors, group->majors, lines);
      Real factors[kLanes];
      (weights ? Lanes::gather(weights, group->majors, lines) * sums : sums).store(factors);
      update<false>(*group, again, factors, back);
    }
    for (const Single *single = singles_, *end = single + panel_.singles; single != end; ++single) {
      Cursor again = at_;
      const Real sum = majors[single->major] = dot(*single, at_, minors);
      update<false>(*single, again, weights ? weights[single->major] * sum : sum, back);
    }
    add_points(majors, points_, at_.minors, [=](size_t minor) { return minors[minor]; });
    add_points(back, at_.minors, points_, [=](size_t major) {
      return weights ? weights[major] * majors[major] : majors[major];
    });
  }

 private:
  struct Cursor {
    const Index* minors;
    const Real* values;

    void advance(size_t count) { minors += count, values += count; }
    template <bool kWanted = true>
    [[gnu::always_inline]] void prefetch() const {
      if constexpr (kWanted) prefetch_ahead(values), prefetch_ahead(minors);
    }
  };

  /// Lengths are below 128, so subtracting from them with their top bits set borrows nothing.
  static int lines_longer_than(const Group& group, unsigned step) {
    constexpr uint64_t kOnes = 0x0101010101010101;
    uint64_t lengths;
    __builtin_memcpy(&lengths, group.lengths, sizeof lengths);
    return int(((((lengths | kOnes << 7) - kOnes * (step + 1)) >> 7 & kOnes) * kOnes) >> 56);
  }

  [[gnu::always_inline]] static Lanes dot(const Band& band, Cursor& at, const Real* minors) {
    Lanes sums = Lanes::all(0);
    for (uint32_t step = band.length; step > 0; --step, ++at.minors, at.values += kLanes) {
      at.prefetch();
      sums = sums + Lanes::load(at.values) * Lanes::load(minors + *at.minors);
    }
    return sums;
  }

  /// A band's steps often overlap, and a load of part of a recent store stalls. So this takes a
  /// step of each of several equally long bands before their next steps.
  template <bool kPrefetch>
  void update_bands(Cursor& at, Real* minors, auto factors_from) const {
    constexpr size_t kMostAbreast = 16;
    for (const Band *first = bands_, *end = first + panel_.bands; first != end;) {
      const size_t length = first->length;
      size_t count = 1;
      while (count < kMostAbreast && first + count != end && first[count].length == length) ++count;
      for (size_t step = 0; step < length; ++step)
        for (size_t band = 0; band < count; ++band) {
          const size_t i = band * length + step;
          if (kPrefetch) __builtin_prefetch(at.values + (count * (length + step) + band) * kLanes);
          Real* target = minors + at.minors[i];
          const Lanes terms = Lanes::load(at.values + i * kLanes) * factors_from(first[band].major);
          (Lanes::load(target) + terms).store(target);
        }
      first += count, at.minors += count * length, at.values += count * length * kLanes;
    }
  }

  [[gnu::always_inline]] static Lanes dot(const Group& group, Cursor& at, const Real* minors) {
    Lanes sums = Lanes::all(0);
    unsigned step = 0;
    for (const unsigned full = group.lengths[kLanes - 1]; step < full; ++step, at.advance(kLanes)) {
      at.prefetch();
      sums = sums + Lanes::load(at.values) * Lanes::gather(minors, at.minors);
    }
    for (const unsigned longest = group.lengths[0]; step < longest; ++step) {
      const int lines = lines_longer_than(group, step);
      sums = sums + Lanes::load(at.values, lines) * Lanes::gather(minors, at.minors, lines);
      at.advance(lines);
    }
    return sums;
  }

  /// Lines of a group may share minors, so this goes one by one. It loads a step's indices before
  /// it stores, because virtual machines often forbid a load to pass a store of unknown address.
  template <bool kPrefetch>
  [[gnu::always_inline]] static void update(const Group& group, Cursor& at, const Real* factors,
                                            Real* minors) {
    unsigned step = 0;
    for (const unsigned full = group.lengths[kLanes - 1]; step < full; ++step, at.advance(kLanes)) {
      at.template prefetch<kPrefetch>();
      size_t places[kLanes];
#pragma GCC unroll 8
      for (int k = 0; k < kLanes; ++k) places[k] = at.minors[k];
      asm volatile("" ::: "memory");
#pragma GCC unroll 8
      for (int k = 0; k < kLanes; ++k) minors[places[k]] += at.values[k] * factors[k];
    }
    for (const unsigned longest = group.lengths[0]; step < longest; ++step) {
      const int lines = lines_longer_than(group, step);
      for (int k = 0; k < lines; ++k) minors[at.minors[k]] += at.values[k] * factors[k];
      at.advance(lines);
    }
  }

  [[gnu::always_inline]] static Real dot(const Single& single, Cursor& at, const Real* minors) {
    Lanes sums = Lanes::all(0);
    uint32_t left = single.length;
    if (single.dense) {
      for (minors += *at.minors++; left > kLanes; left -= kLanes) {
        at.prefetch();
        sums = sums + Lanes::load(at.values) * Lanes::load(minors);
        at.values += kLanes, minors += kLanes;
      }
      sums = sums + Lanes::load(at.values, left) * Lanes::load(minors, left);
      at.values += left;
      return sums.total();
    }
    for (; left > kLanes; left -= kLanes, at.advance(kLanes)) {
      at.prefetch();
      sums = sums + Lanes::load(at.values) * Lanes::gather(minors, at.minors);
    }
    at.prefetch();
    sums = sums + Lanes::load(at.values, left) * Lanes::gather(minors, at.minors, left);
    at.advance(left);
    return sums.total();
  }

  template <bool kPrefetch>
  [[gnu::always_inline]] static void update(const Single& single, Cursor& at, Real factor,
                                            Real* minors) {
    const Lanes factors = Lanes::all(factor);
    uint32_t left = single.length;
    if (single.dense) {
      for (minors += *at.minors++; left >= kLanes; left -= kLanes) {
        at.template prefetch<kPrefetch>();
        (Lanes::load(minors) + Lanes::load(at.values) * factors).store(minors);
        at.values += kLanes, minors += kLanes;
      }
      for (; left > 0; --left) *minors++ += *at.values++ * factor;
      return;
    }
    for (; left > kLanes; left -= kLanes, at.advance(kLanes)) {
      at.template prefetch<kPrefetch>();
      (Lanes::load(at.values) * factors).add_to(minors, at.minors);
    }
    at.template prefetch<kPrefetch>();
    (Lanes::load(at.values, left) * factors).add_to(minors, at.minors, left);
    at.advance(left);
  }

  /// result[to[i]] += value i * element(from[i]). It loads before it stores, as for a group.
  template <class To, class From>
  void add_points(Real* result, const To* to, const From* from, auto element) const {
    const Real* values = at_.values;
    size_t left = panel_.points;
    for (; left >= kLanes; left -= kLanes, to += kLanes, from += kLanes, values += kLanes) {
      prefetch_ahead(values), prefetch_ahead(to), prefetch_ahead(from);
      size_t places[kLanes];
      Real terms[kLanes];
#pragma GCC unroll 8
      for (int k = 0; k < kLanes; ++k) places[k] = to[k], terms[k] = values[k] * element(from[k]);
      asm volatile("" ::: "memory");
#pragma GCC unroll 8
      for (int k = 0; k < kLanes; ++k) result[places[k]] += terms[k];
    }
    for (size_t k = 0; k < left; ++k) result[to[k]] += values[k] * element(from[k]);
  }

  const Panel panel_;
  const Band* bands_;
  const Group* groups_;
  const Single* singles_;
  const uint16_t* points_;
  Cursor at_;
};

template <class Lanes>
struct Loops {
  using Real = typename Lanes::Real;

  static const Real* in(const char* bytes) { return reinterpret_cast<const Real*>(bytes); }
  static Real* out(char* bytes) { return reinterpret_cast<Real*>(bytes); }
  static void walk(const Panel& panel, auto visit) {
    panel.wide ? visit(Walk<Lanes, uint32_t>(panel)) : visit(Walk<Lanes, uint16_t>(panel));
  }

  [[gnu::flatten]] static void dot(const Panel& panel, const char* minors, char* majors, bool add) {
    walk(panel, [&](auto lines) { lines.dot(in(minors), out(majors), add); });
  }
  [[gnu::flatten]] static void update(const Panel& panel, const char* majors, char* minors) {
    walk(panel, [&](auto lines) { lines.update(in(majors), out(minors)); });
  }
  [[gnu::flatten]] static void round_trip(const Panel& panel, const char* minors,
                                          const char* weights, char* majors, char* back) {
    walk(panel,
         [&](auto lines) { lines.round_trip(in(minors), in(weights), out(majors), out(back)); });
  }

  template <class Index>
  static void pick(const char* from, const Index* at, size_t count, char* to) {
    size_t i = 0;
    for (; i + kLanes <= count; i += kLanes) Lanes::gather(in(from), at + i).store(out(to) + i);
    for (; i < count; ++i) out(to)[i] = in(from)[at[i]];
  }
  static void put(const char* from, const uint32_t* at, size_t count, char* to) {
    size_t i = 0;
    for (; i + kLanes <= count; i += kLanes)
      Lanes::load(in(from) + i).scatter(out(to), at + i, kLanes);
    for (; i < count; ++i) out(to)[at[i]] = in(from)[i];
  }
  static void add_at(const char* from, const uint16_t* at, size_t count, char* to) {
    size_t i = 0;
    for (; i + kLanes <= count; i += kLanes) Lanes::load(in(from) + i).add_to(out(to), at + i);
    for (; i < count; ++i) out(to)[at[i]] += in(from)[i];
  }
  static void add(const char* from, size_t count, char* to) {
    size_t i = 0;
    for (; i + kLanes <= count; i += kLanes)
      (Lanes::load(out(to) + i) + Lanes::load(in(from) + i)).store(out(to) + i);
    for (; i < count; ++i) out(to)[i] += in(from)[i];
  }

  static constexpr Kernels kTable{dot, update, round_trip, pick<uint16_t>, pick<uint32_t>,
                                  put, add_at, add};
};

template <template <class> class Lanes>
const Kernels& table_for(size_t element_bytes) {
  return element_bytes == sizeof(float) ? Loops<Lanes<float>>::kTable
                                        : Loops<Lanes<double>>::kTable;
}

}  // namespace
}  // namespace tessel::sparse
