// exp, log, sin and cos, to about one unit in the last place, as straight-line code.
//
// These four are most of what programs call. Inlined, they vectorise even under a mask or an `if`,
// and a sine and a cosine of one angle share nearly all their work. Each reduces its argument to a
// short interval, and sums a Taylor series there with no fused multiply-add.
#pragma once

#include "base/kernel/arithmetic.h"
#include "base/kernel/sleef.h"

namespace tessel::kernel {
namespace detail {

template <Float T>
struct Format;
template <>
struct Format<float> {
  using Bits = uint32_t;
  static constexpr int kFraction = 23, kBias = 127;
  // The first has so few digits that its product with any exponent is exact.
  static constexpr float kLogOfTwo[] = {0x1.62e4p-1f, 0x1.7f7d1cp-20f};
};
template <>
struct Format<double> {
  using Bits = uint64_t;
  static constexpr int kFraction = 52, kBias = 1023;
  static constexpr double kLogOfTwo[] = {0x1.62e42ffp-1, -0x1.718432a1b0e26p-35};
};

template <Float T>
inline auto bits_of(T x) {
  return bit_cast<typename Format<T>::Bits>(x);
}
template <Float T>
inline T from_bits(typename Format<T>::Bits bits) {
  return bit_cast<T>(bits);
}

/// Adding this to a small number rounds it to a whole one, and leaves that in the sum's low bits.
template <Float T>
constexpr T kRounder = T(uint64_t(3) << (Format<T>::kFraction - 1));

/// 2^k, from k + kRounder.
template <Float T>
inline T power_of_two(T rounded) {
  return from_bits<T>((bits_of(rounded) + Format<T>::kBias) << Format<T>::kFraction);
}

constexpr double factorial(int n) { return n <= 1 ? 1 : n * factorial(n - 1); }

/// The sum of kTerm(kFirst + j) x^j, for j below kCount. Halves are summed apart (Estrin's scheme),
/// so that few operations wait for one another.
template <int kCount, double kTerm(int), int kFirst = 0, Float T>
inline T series(T x) {
  if constexpr (kCount == 1) {
    constexpr T kCoefficient = T(kTerm(kFirst));
    return kCoefficient;
  } else {
    constexpr int kLow = kCount > 8 ? 8 : kCount > 4 ? 4 : kCount > 2 ? 2 : 1;
    const T square = x * x, fourth = square * square;
    const T shift = kLow == 8 ? fourth * fourth : kLow == 4 ? fourth : kLow == 2 ? square : x;
    return series<kLow, kTerm, kFirst>(x) +
           multiply(shift, series<kCount - kLow, kTerm, kFirst + kLow>(x));
  }
}

// Each is what follows its function's first terms, which are added with more care.
constexpr double exp_term(int j) { return 1 / factorial(j + 2); }
constexpr double log_term(int j) { return 2.0 / (2 * j + 3); }
constexpr double sin_term(int j) { return (j % 2 ? 1 : -1) / factorial(2 * j + 3); }
constexpr double cos_term(int j) { return (j % 2 ? -1 : 1) / factorial(2 * j + 4); }

/// The sine of x plus so many quarter turns, to the precision of T. x may be up to kModerateAngle.
constexpr double kModerateAngle = 0x1p23;
template <Float T>
inline double sine(double x, uint64_t quarters) {
  // Pi / 2, in parts of 30 bits, so that their products with n are exact.
  constexpr double kQuarter[] = {0x1.921fb548p+0, -0x1.de973dc8p-31, -0x1.9d9cceb8p-62,
                                 -0x1.1fc8f8cbb5bf7p-93};
  const double rounded = multiply(x, 0.6366197723675814) + kRounder<double>;
  const double n = rounded - kRounder<double>;
  const double first = x - multiply(n, kQuarter[0]), second = first - multiply(n, kQuarter[1]);
  const double r = second - multiply(n, kQuarter[2]), z = multiply(r, r), half = multiply(z, 0.5);
  double sin_r, cos_r;
  if constexpr (sizeof(T) == 4) {
    sin_r = r + multiply(r * z, series<4, sin_term>(z));
    cos_r = 1 - half + multiply(z * z, series<4, cos_term>(z));
  } else {
    const double lost = ((first - second) - multiply(n, kQuarter[1])) +
                        ((second - r) - multiply(n, kQuarter[2])) - multiply(n, kQuarter[3]);
    const double near_one = 1 - half;
    sin_r = r + (multiply(r * z, series<8, sin_term>(z)) + multiply(lost, near_one));
    cos_r = near_one +
            ((1 - near_one - half - multiply(lost, r)) + multiply(z * z, series<7, cos_term>(z)));
  }
  quarters += bits_of(rounded);
  const uint64_t is_odd = 0 - (quarters & 1);
  return from_bits<double>(((bits_of(cos_r) & is_odd) | (bits_of(sin_r) & ~is_odd)) ^
                           (quarters >> 1 << 63));
}

/// It chooses by bits, since the C++ compiler would move the call into a branch.
template <Float T>
inline T any_sine(double x, uint64_t quarters) {
  const uint64_t is_large = 0 - ((bits_of(kModerateAngle) - bits_of(abs(x))) >> 63);
  const double if_large = from_bits<double>(bits_of(x) & is_large);
  const double rare = quarters == 0 ? sin_of_large(if_large) : cos_of_large(if_large);
  return T(
      from_bits<double>((bits_of(rare) & is_large) | (bits_of(sine<T>(x, quarters)) & ~is_large)));
}

}  // namespace detail

template <Float T>
inline T sin(T x) {
  using namespace detail;
  const auto minus = bits_of(x) ^ bits_of(abs(x));  // Taken apart, so that -0 gives -0.
  return from_bits<T>(bits_of(any_sine<T>(abs(x), 0)) ^ minus);
}
template <Float T>
inline T cos(T x) {
  return detail::any_sine<T>(x, 1);
}

template <Float T>
inline T exp(T x) {
  using namespace detail;
  constexpr T kLimit = sizeof(T) == 4 ? 105 : 746;  // Beyond it, the result is 0 or infinite.
  x = x > kLimit ? kLimit : x;
  x = x < -kLimit ? -kLimit : x;
  const T k = multiply(x, T(1.4426950408889634)) + kRounder<T> - kRounder<T>;
  const T high = x - multiply(k, Format<T>::kLogOfTwo[0]),
          low = multiply(k, Format<T>::kLogOfTwo[1]);
  const T r = high - low;
  const T rest = multiply(r * r, series < sizeof(T) == 4 ? 6 : 12, exp_term > (r));
  // 2^k is applied in two halves, since it may not be a normal number itself.
  const T half = multiply(k, T(0.5)) + kRounder<T>, other = k - (half - kRounder<T>)+kRounder<T>;
  return multiply((1 + (high + (rest - low))) * power_of_two(half), power_of_two(other));
}

/// With x = 2^k (1 + f) and s = f / (2 + f), it is k log(2) + 2 (s + s^3 / 3 + ...).
template <Float T>
inline T log(T x) {
  using namespace detail;
  using F = Format<T>;
  const bool tiny = x < (sizeof(T) == 4 ? T(0x1p-126) : T(0x1p-1022));
  constexpr T kRootOfHalf = T(0.7071067811865476);
  const auto shifted =
      bits_of(x * (tiny ? T(0x1p60) : T(1))) + (bits_of(T(1)) - bits_of(kRootOfHalf));
  const auto exponent = shifted >> F::kFraction;
  const T k = from_bits<T>(bits_of(kRounder<T>) + exponent) - (kRounder<T> + F::kBias) -
              (tiny ? T(60) : T(0));
  const T f = from_bits<T>(shifted - (exponent << F::kFraction) + bits_of(kRootOfHalf)) - 1;
  const T s = f / (2 + f), z = s * s, half_square = multiply(f * f, T(0.5));
  const T rest =
      multiply(s, half_square + multiply(z, series < sizeof(T) == 4 ? 4 : 10, log_term > (z)));
  const T y =
      multiply(k, F::kLogOfTwo[0]) + (f - (half_square - (rest + multiply(k, F::kLogOfTwo[1]))));
  constexpr T kInfinity = __builtin_inff();
  const T unusual = x == 0 ? -kInfinity : x < 0 ? T(__builtin_nanf("")) : x;
  return (x > 0) & (x < kInfinity) ? y : unusual;
}

}  // namespace tessel::kernel
