// What Tessel's values are in C++, and what its operators and conversions mean.
//
// The headers of this folder are compiled into every kernel and into the interpreter. So they
// include no C++ library header (compile time), never trap, have no undefined behaviour, give the
// same bits on every processor, and prefer selects to branches so that loops around them vectorise.
#pragma once

#include <stdint.h>

#include "base/kernel/abi.h"

namespace tessel::kernel {

template <class T>
struct Complex {
  T re, im;
  bool operator==(const Complex&) const = default;
};
using c64 = Complex<float>;
using c128 = Complex<double>;

template <class T, int64_t N>
struct Small {
  T at[N];
};

/// A region of rank 1 is a plain Range.
template <int N>
struct Region {
  Range axes[N];
};

/// Use this and not the builtin, which GCC 10 lacks.
template <class To, class From>
inline To bit_cast(From from) {
#if __has_builtin(__builtin_bit_cast)
  return __builtin_bit_cast(To, from);
#else
  To to;
  __builtin_memcpy(&to, &from, sizeof to);
  return to;
#endif
}

template <class T>
concept Integer = __is_same(T, int32_t) || __is_same(T, int64_t);
template <class T>
concept Float = __is_same(T, float) || __is_same(T, double);
template <class T>
concept Real = Integer<T> || Float<T>;
template <class T>
concept ComplexNumber = __is_same(T, c64) || __is_same(T, c128);
template <class T>
concept Number = Real<T> || ComplexNumber<T>;

namespace detail {
inline uint32_t to_unsigned(int32_t x) { return uint32_t(x); }
inline uint64_t to_unsigned(int64_t x) { return uint64_t(x); }
template <Integer T>
constexpr int kBits = 8 * sizeof(T);
template <Integer T>
constexpr T kLargest = T(~uint64_t(0) >> (65 - kBits<T>));
}  // namespace detail

// Integers wrap.

template <Integer T>
inline T negate(T x) {
  return T(0 - detail::to_unsigned(x));
}
template <Integer T>
inline T add(T x, T y) {
  return T(detail::to_unsigned(x) + detail::to_unsigned(y));
}
template <Integer T>
inline T subtract(T x, T y) {
  return T(detail::to_unsigned(x) - detail::to_unsigned(y));
}
template <Integer T>
inline T multiply(T x, T y) {
  return T(detail::to_unsigned(x) * detail::to_unsigned(y));
}

/// Rounds down. Dividing by zero gives 0; a program checks for that before it gets here.
template <Integer T>
inline T divide(T x, T y) {
  if (y == 0) return 0;
  if (y == -1) return negate(x);
  const T rest = x % y;
  return x / y - T((rest != 0) & ((rest ^ y) < 0));
}

// Floats follow IEEE 754.

/// Under `flush subnormals` the processor flushes what it computes. But the C++ compiler works out
/// an exact operation on constants by itself, and would keep a subnormal result.
template <class T>
inline T flushed_if_constant(T x) {
#ifdef TESSEL_FLUSH_SUBNORMALS
  if constexpr (Float<T>) {
    constexpr T kLeastNormal = sizeof(T) == 4 ? __FLT_MIN__ : __DBL_MIN__;
    if (__builtin_constant_p(x) && x > -kLeastNormal && x < kLeastNormal)
      return T(__builtin_copysign(0, x));
  }
#endif
  return x;
}

template <Float T>
inline T negate(T x) {
  return -x;
}
template <Float T>
inline T add(T x, T y) {
  return flushed_if_constant(x + y);
}
template <Float T>
inline T subtract(T x, T y) {
  return flushed_if_constant(x - y);
}
/// GCC 12.2 fuses products with alternating sums and differences, as in complex arithmetic, even
/// under -ffp-contract=off. The barrier stops that, so every product that is added goes through
/// here.
template <Float T>
inline T multiply(T x, T y) {
#if __has_builtin(__builtin_assoc_barrier)
  return __builtin_assoc_barrier(flushed_if_constant(x * y));
#else
  return flushed_if_constant(x * y);
#endif
}
template <Float T>
inline T divide(T x, T y) {
  return flushed_if_constant(x / y);
}

template <Float T>
inline Complex<T> negate(Complex<T> x) {
  return {-x.re, -x.im};
}
template <Float T>
inline Complex<T> add(Complex<T> x, Complex<T> y) {
  return {add(x.re, y.re), add(x.im, y.im)};
}
template <Float T>
inline Complex<T> subtract(Complex<T> x, Complex<T> y) {
  return {subtract(x.re, y.re), subtract(x.im, y.im)};
}
template <Float T>
inline Complex<T> multiply(Complex<T> x, Complex<T> y) {
  return {subtract(multiply(x.re, y.re), multiply(x.im, y.im)),
          add(multiply(x.re, y.im), multiply(x.im, y.re))};
}

/// Smith's method, which does not overflow where |y| squared would.
template <Float T>
inline Complex<T> divide(Complex<T> x, Complex<T> y) {
  const bool wide = __builtin_fabs(y.re) >= __builtin_fabs(y.im);
  const T large = wide ? y.re : y.im, small = wide ? y.im : y.re;
  const T ratio = small == 0 ? T(0) : small / large, scale = large + multiply(small, ratio);
  const T re = multiply(x.re, ratio), im = multiply(x.im, ratio);
  return {divide(wide ? x.re + im : re + x.im, scale), divide(wide ? x.im - re : im - x.re, scale)};
}

namespace detail {

#if defined(__AVX2__) && !defined(__AVX512DQ__)
constexpr bool kVectorsConvertInt64 = false;  // One conversion of an index keeps a loop scalar.
#else
constexpr bool kVectorsConvertInt64 = true;
#endif

/// The bits of `To(x)`, from operations that any vector has. Each half of x becomes the low bits
/// of a large double, so only their sum rounds.
template <Float To>
inline To from_halves(int64_t x) {
  uint64_t bits = x;
  if constexpr (sizeof(To) == 4) {
    // Bits that a double has no room for become one sticky bit, lest they be rounded twice.
    const uint64_t lost = int64_t((bits + (uint64_t(1) << 53)) >> 54) > 0 ? 0x7ff : 0;
    bits = (bits | ((bits & lost) + lost)) & ~lost;
  }
  const double high = bit_cast<double>((bits >> 32) ^ 0x4530000080000000u),
               low = bit_cast<double>((bits & 0xffffffffu) | 0x4330000000000000u);
  return To((high - (0x1p84 + 0x1p63 + 0x1p52)) + low);
}

}  // namespace detail

/// Between any two scalar types. A float becomes an integer by dropping its fraction, saturating
/// at the integer's limits, and NaN gives 0. A narrower integer keeps the low bits. A complex
/// number becomes real by dropping its imaginary part. Only zero is false.
template <class To, class From>
inline To convert(From x) {
  if constexpr (__is_same(To, bool)) {
    return !(x == From{});
  } else if constexpr (ComplexNumber<To> && ComplexNumber<From>) {
    return {convert<decltype(To::re)>(x.re), convert<decltype(To::im)>(x.im)};
  } else if constexpr (ComplexNumber<To>) {
    return {flushed_if_constant(decltype(To::re)(x)), 0};
  } else if constexpr (ComplexNumber<From>) {
    return convert<To>(x.re);
  } else if constexpr (Integer<To> && Float<From>) {
    constexpr To largest = detail::kLargest<To>, smallest = -largest - 1;
    constexpr From limit = -From(smallest);
    const bool fits = (sizeof x == 4 ? __builtin_fabsf(x) : __builtin_fabs(x)) < limit;
    // The last term is 0 wherever this is used. Without it, GCC 12 turns a conversion there and
    // back into `trunc`, which keeps a -0.
    const To inside = To(fits ? x : From(0)) + To(x != x);
    return fits ? inside : x > 0 ? largest : x < 0 ? smallest : 0;
  } else if constexpr (__is_same(To, double) && __is_same(From, bool)) {
    // On the bits: a vector needs one instruction for that, and a scalar no branch.
    return bit_cast<double>(-int64_t(x) & bit_cast<int64_t>(1.0));
  } else if constexpr (Float<To> && __is_same(From, int64_t) && !detail::kVectorsConvertInt64) {
    return detail::from_halves<To>(x);
  } else {
    return flushed_if_constant(To(x));
  }
}

}  // namespace tessel::kernel
