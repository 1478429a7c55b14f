// Random numbers as pure functions of a seed and an index, so that no layout can change them.
#pragma once

#include "base/kernel/elementary.h"

namespace tessel::kernel {

namespace detail {

constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;

/// SplitMix64's finaliser: a bijection in which each input bit flips half of the output bits.
inline uint64_t scramble(uint64_t x) {
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

/// The top 53 bits, as a fraction. Before AVX-512, vectors convert only 32-bit integers.
inline double unit_interval(uint64_t bits) {
  return multiply(double(int32_t(bits >> 33)), 0x1p-31) +
         multiply(double(int32_t(bits >> 11) & 0x3fffff), 0x1p-53);
}

}  // namespace detail

/// The seed enters twice, so one seed's numbers are not another's at an offset.
inline int64_t random_bits(int64_t seed, int64_t index) {
  const uint64_t key = detail::scramble(uint64_t(seed) + detail::kGoldenRatio);
  const uint64_t counter = uint64_t(index) * detail::kGoldenRatio + key;
  return int64_t(detail::scramble(detail::scramble(counter) ^ key));
}

/// In [0, 1).
inline double random_uniform(int64_t seed, int64_t index) {
  return detail::unit_interval(uint64_t(random_bits(seed, index)));
}

/// Mean 0 and variance 1, by Box and Muller's method. Independent of `random_uniform`'s number.
inline double random_normal(int64_t seed, int64_t index) {
  const uint64_t bits = uint64_t(random_bits(seed, index));
  const double radius = 1 - detail::unit_interval(detail::scramble(bits + detail::kGoldenRatio));
  const double turn = detail::unit_interval(detail::scramble(bits - detail::kGoldenRatio));
  return multiply(sqrt(-2 * log(radius)), detail::sine<double>(6.283185307179586 * turn, 1));
}

}  // namespace tessel::kernel
