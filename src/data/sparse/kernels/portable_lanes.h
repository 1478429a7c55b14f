// Lanes for any processor. The other kinds must give the same bits as these.
#pragma once

#include "data/sparse/kernels/kernels.h"

namespace tessel::sparse {
namespace {

/// Eight numbers, in plain C++. Where a function takes a `count`, it touches memory only for the
/// first `count` lanes, and loads zeros into the others.
template <class Number>
struct PortableLanes {
  using Real = Number;
  Real lanes[kLanes];

  static PortableLanes make(auto lane) {
    return {{lane(0), lane(1), lane(2), lane(3), lane(4), lane(5), lane(6), lane(7)}};
  }
  static void each(int count, auto visit) {
#pragma GCC unroll 8
    for (int k = 0; k < kLanes; ++k)
      if (k < count) visit(k);
  }

  static PortableLanes all(Real value) {
    return make([&](int) { return value; });
  }
  static PortableLanes load(const Real* from, int count = kLanes) {
    return make([&](int k) { return k < count ? from[k] : Real(0); });
  }
  template <class Index>
  static PortableLanes gather(const Real* from, const Index* at, int count = kLanes) {
    return make([&](int k) { return k < count ? from[at[k]] : Real(0); });
  }

  void store(Real* to) const {
    each(kLanes, [&](int k) { to[k] = lanes[k]; });
  }
  template <class Index>
  void scatter(Real* to, const Index* at, int count) const {
    each(count, [&](int k) { to[at[k]] = lanes[k]; });
  }
  /// The indices all differ.
  template <class Index>
  void add_to(Real* to, const Index* at, int count = kLanes) const {
    (gather(to, at, count) + *this).scatter(to, at, count);
  }

  /// A coded line's values.
  struct Dictionary {
    const Real* values;

    Dictionary(const Real* values, int) : values(values) {}
    /// `codes` has 4 bits for each lane.
    PortableLanes look_up(uint32_t codes, int count) const {
      return make([&](int k) { return k < count ? values[codes >> 4 * k & 15] : Real(0); });
    }
  };

  PortableLanes operator+(const PortableLanes& other) const {
    return make([&](int k) { return lanes[k] + other.lanes[k]; });
  }
  PortableLanes operator*(const PortableLanes& other) const {
    return make([&](int k) { return lanes[k] * other.lanes[k]; });
  }
  Real total() const {
    return ((lanes[0] + lanes[4]) + (lanes[2] + lanes[6])) +
           ((lanes[1] + lanes[5]) + (lanes[3] + lanes[7]));
  }
};

}  // namespace
}  // namespace tessel::sparse
