// The loops of kernels.h, over any implementation of 8 lanes (see portable_lanes.h).
//
// These files are compiled once for each kind of processor. So all in them has internal linkage and
// calls no inline function from elsewhere, whose copies the linker might mix up.
#pragma once

#include <type_traits>
#include "data/sparse/kernels/lines.h"

namespace tessel::sparse {
namespace {

/// Walks one panel from start to end.
template <class Lanes, class Index, class Values>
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
            Values(panel.values)} {}

  void dot(const Real* minors, Real* majors, bool add) {
    minors += panel_.first_minor;
    majors += panel_.first_major;
    for (const Band *band = bands_, *end = band + panel_.bands; band != end; ++band) {
      const Lanes sums = at_.dot(*band, minors);
      (add ? Lanes::load(majors + band->major) + sums : sums).store(majors + band->major);
    }
    for (const Group *group = groups_, *end = group + panel_.groups; group != end; ++group) {
      prefetch_ahead(group);
      const int lines = lines_longer_than(*group, 0);
      Lanes sums = at_.dot(*group, minors);
      if (add) sums = Lanes::gather(majors, group->majors, lines) + sums;
      sums.scatter(majors, group->majors, lines);
    }
    for (const Single *single = singles_, *end = single + panel_.singles; single != end; ++single) {
      const Real sum = at_.dot(*single, minors);
      majors[single->major] = add ? majors[single->major] + sum : sum;
    }
    add_points(majors, points_, at_.minors, [=](size_t minor) { return minors[minor]; });
  }

  void update(const Real* majors, Real* minors) {
    minors += panel_.first_minor;
    majors += panel_.first_major;
    at_.update(bands_, panel_.bands, minors,
               [=](size_t major) { return Lanes::load(majors + major); });
    for (const Group *group = groups_, *end = group + panel_.groups; group != end; ++group) {
      prefetch_ahead(group);
      Real factors[kLanes];
#pragma GCC unroll 8
      for (int k = 0; k < kLanes; ++k) factors[k] = majors[group->majors[k]];
      at_.update(*group, factors, minors);
    }
    for (const Single *single = singles_, *end = single + panel_.singles; single != end; ++single)
      at_.update(*single, majors[single->major], minors);
    add_points(minors, at_.minors, points_, [=](size_t major) { return majors[major]; });
  }

  void round_trip(const Real* minors, const Real* weights, Real* majors, Real* back) {
    minors += panel_.first_minor;
    back += panel_.first_minor;
    majors += panel_.first_major;
    if (weights) weights += panel_.first_major;
    auto first_band = at_.again();
    for (const Band *band = bands_, *end = band + panel_.bands; band != end; ++band)
      at_.dot(*band, minors).store(majors + band->major);
    first_band.update(bands_, panel_.bands, back, [=](size_t major) {
      const Lanes sums = Lanes::load(majors + major);
      return weights ? Lanes::load(weights + major) * sums : sums;
    });
    for (const Group *group = groups_, *end = group + panel_.groups; group != end; ++group) {
      auto again = at_.again();
      const int lines = lines_longer_than(*group, 0);
      const Lanes sums = at_.dot(*group, minors);
      sums.scatter(majors, group->majors, lines);
      Real factors[kLanes];
      (weights ? Lanes::gather(weights, group->majors, lines) * sums : sums).store(factors);
      again.update(*group, factors, back);
    }
    for (const Single *single = singles_, *end = single + panel_.singles; single != end; ++single) {
      auto again = at_.again();
      const Real sum = majors[single->major] = at_.dot(*single, minors);
      again.update(*single, weights ? weights[single->major] * sum : sum, back);
    }
    add_points(majors, points_, at_.minors, [=](size_t minor) { return minors[minor]; });
    add_points(back, at_.minors, points_, [=](size_t major) {
      return weights ? weights[major] * majors[major] : majors[major];
    });
  }

 private:
  /// result[to[i]] += value i * element(from[i]). It loads before it stores, as for a group.
  template <class To, class From>
  void add_points(Real* result, const To* to, const From* from, auto element) const {
    Values values = at_.values;
    size_t left = panel_.points;
    for (; left >= kLanes; left -= kLanes, to += kLanes, from += kLanes, values.skip(kLanes)) {
      values.prefetch();
      prefetch_ahead(to);
      prefetch_ahead(from);
      size_t places[kLanes];
      Real terms[kLanes];
#pragma GCC unroll 8
      for (int k = 0; k < kLanes; ++k) {
        places[k] = to[k];
        terms[k] = values[k] * element(from[k]);
      }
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
  Cursor<Lanes, Index, Values, true> at_;
};

template <class Lanes>
struct Loops {
  using Real = typename Lanes::Real;

  static const Real* in(const char* bytes) { return reinterpret_cast<const Real*>(bytes); }
  static Real* out(char* bytes) { return reinterpret_cast<Real*>(bytes); }
  template <class Values>
  static void walk(const Panel& panel, auto visit) {
    if (panel.wide) {
      visit(Walk<Lanes, uint32_t, Values>(panel));
    } else {
      visit(Walk<Lanes, uint16_t, Values>(panel));
    }
  }
  static void walk(const Panel& panel, auto visit) {
    if (panel.values) {
      walk<Plain<Lanes>>(panel, visit);
    } else {
      walk<Ones<Lanes>>(panel, visit);
    }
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

  static void expand(Factors factors, const char* minors, char* terms) {
    const auto [at, values, count] = factors;
    size_t i = 0;
    for (; i + kLanes <= count; i += kLanes) {
      prefetch_ahead(in(values) + i);
      prefetch_ahead(at + i);
      (Lanes::load(in(values) + i) * Lanes::gather(in(minors), at + i)).store(out(terms) + i);
    }
    for (; i < count; ++i) out(terms)[i] = in(values)[i] * in(minors)[at[i]];
  }
  /// Minors may repeat, so it goes one by one. It loads before it stores, as for a group.
  static void contract(Factors factors, char* sums, char* minors) {
    const auto [at, values, count] = factors;
    size_t i = 0;
    for (; i + kLanes <= count; i += kLanes) {
      prefetch_ahead(in(values) + i);
      prefetch_ahead(at + i);
      size_t places[kLanes];
      Real terms[kLanes];
#pragma GCC unroll 8
      for (int k = 0; k < kLanes; ++k) places[k] = at[i + k];
      (Lanes::load(in(values) + i) * Lanes::load(in(sums) + i)).store(terms);
      Lanes::all(0).store(out(sums) + i);
#pragma GCC unroll 8
      for (int k = 0; k < kLanes; ++k) out(minors)[places[k]] += terms[k];
    }
    for (; i < count; ++i) {
      out(minors)[at[i]] += in(values)[i] * in(sums)[i];
      out(sums)[i] = 0;
    }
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
  template <class Index>
  static void add_at(const char* from, const Index* at, size_t count, char* to) {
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
  static void drain_at(char* from, const uint16_t* at, size_t count, char* to) {
    for (size_t i = 0; i < count; ++i) {
      const size_t place = at[i];
      out(to)[place] += in(from)[place];
      out(from)[place] = 0;
    }
  }
  static void drain(char* from, size_t count, char* to) {
    size_t i = 0;
    for (; i + kLanes <= count; i += kLanes) {
      (Lanes::load(out(to) + i) + Lanes::load(in(from) + i)).store(out(to) + i);
      Lanes::all(0).store(out(from) + i);
    }
    for (; i < count; ++i) {
      out(to)[i] += in(from)[i];
      out(from)[i] = 0;
    }
  }

  /// Only the largest exponent carries into the sign bit.
  static bool all_finite(const char* from, size_t count) {
    using Bits = std::conditional_t<sizeof(Real) == 8, uint64_t, uint32_t>;
    constexpr Bits kSign = Bits{1} << (8 * sizeof(Real) - 1),
                   kUnit = Bits{1} << (sizeof(Real) == 8 ? 52 : 23);
    Bits carries = 0;
    for (size_t i = 0; i < count; ++i) {
      Bits bits;
      __builtin_memcpy(&bits, in(from) + i, sizeof bits);
      carries |= (bits & ~kSign) + kUnit;
    }
    return !(carries & kSign);
  }

  static constexpr Kernels kTable{
      dot, update,           round_trip,       expand, contract, pick<uint16_t>, pick<uint32_t>,
      put, add_at<uint16_t>, add_at<uint32_t>, add,    drain_at, drain,          all_finite};
};

template <template <class> class Lanes>
const Kernels& table_for(size_t element_bytes) {
  return element_bytes == sizeof(float) ? Loops<Lanes<float>>::kTable
                                        : Loops<Lanes<double>>::kTable;
}

}  // namespace
}  // namespace tessel::sparse
