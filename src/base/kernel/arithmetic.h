// Builtins whose results are exact or correctly rounded.
//
// Which NaN an operation gives depends on how the C++ compiler orders its operands, so no builtin
// lets a program see a NaN's sign or payload.
#pragma once

#include "base/kernel/scalar.h"

// Under -frounding-math GCC takes its own `sqrt` to read memory, and vectorises no loop with one.
extern "C" [[gnu::const]] double sqrt(double) noexcept;
extern "C" [[gnu::const]] float sqrtf(float) noexcept;

namespace tessel::kernel {

namespace detail {
/// Keeps GCC from following a constant into what comes next, which turns a select into a branch.
template <Float T>
inline T opaque(T x) {
#if __has_builtin(__builtin_assoc_barrier)
  return __builtin_assoc_barrier(x);
#else
  return x;
#endif
}

/// The barriers keep this one instruction and a blend. Without them GCC follows a NaN from each
/// call into the next, and the vectorised loop has a mask for every path.
template <Real T>
inline T unless_nan(T y, T otherwise) {
#if __has_builtin(__builtin_assoc_barrier)
  if constexpr (Float<T>) {
    const T kept = __builtin_assoc_barrier(otherwise);
    return __builtin_assoc_barrier(__builtin_expect(y == y, true) ? kept : y);
  }
#endif
  return y == y ? otherwise : y;
}
}  // namespace detail

/// NaN if either is, as in NumPy. On a tie these give `x`.
template <Real T>
inline T min(T x, T y) {
  return detail::unless_nan(y, y < x ? y : x);
}
template <Real T>
inline T max(T x, T y) {
  return detail::unless_nan(y, x < y ? y : x);
}
template <Real T>
inline T clamp(T x, T low, T high) {
  return min(max(x, low), high);
}

inline float abs(float x) { return __builtin_fabsf(x); }
inline double abs(double x) { return __builtin_fabs(x); }
template <Integer T>
inline T abs(T x) {
  return x < 0 ? negate(x) : x;
}

/// -1 or 1; a zero or a NaN gives itself. GCC vectorises one comparison far better than two.
inline float sign(float x) { return abs(x) > 0 ? __builtin_copysignf(1, x) : x; }
inline double sign(double x) { return abs(x) > 0 ? __builtin_copysign(1, x) : x; }
template <Integer T>
inline T sign(T x) {
  return (x > 0) - (x < 0);
}

/// A NaN counts as positive.
inline float copysign(float x, float y) { return __builtin_copysignf(x, y == y ? y : 1.0f); }
inline double copysign(double x, double y) { return __builtin_copysign(x, y == y ? y : 1.0); }

inline float floor(float x) { return __builtin_floorf(x); }
inline double floor(double x) { return __builtin_floor(x); }
inline float ceil(float x) { return __builtin_ceilf(x); }
inline double ceil(double x) { return __builtin_ceil(x); }
inline float trunc(float x) { return __builtin_truncf(x); }
inline double trunc(double x) { return __builtin_trunc(x); }
/// Halves go to the even neighbour, as in NumPy.
inline float round(float x) { return __builtin_nearbyintf(x); }
inline double round(double x) { return __builtin_nearbyint(x); }
inline float sqrt(float x) { return ::sqrtf(x); }
inline double sqrt(double x) { return ::sqrt(x); }

/// Has the divisor's sign. A divisor of zero gives 0.
template <Integer T>
inline T remainder(T x, T y) {
  if (__builtin_constant_p(y) && y > 0 && (y & (y - 1)) == 0) return x & (y - 1);  // Vectorises.
  if (y == 0 || y == -1) return 0;
  const T rest = x % y;
  return rest + (((rest != 0) & ((rest ^ y) < 0)) ? y : 0);
}
/// Has the divisor's sign. A divisor of zero gives NaN.
template <Float T>
inline T remainder(T x, T y) {
  const T rest = flushed_if_constant(T(__builtin_fmod(x, y)));
  if (rest == 0) return copysign(T(0), y);
  return (rest < 0) != (y < 0) ? rest + y : rest;
}

namespace detail {
template <Number T>
inline T by_squaring(T x, uint64_t exponent) {
  T result = convert<T>(1);
#ifdef TESSEL_FLUSH_SUBNORMALS
  // GCC would unroll and fold a long power too late for `flushed_if_constant` to see it.
  if (exponent > 8) __asm__("" : "+m"(result));
#endif
  for (; exponent != 0; exponent >>= 1) {
    if (exponent & 1) result = multiply(result, x);
    x = multiply(x, x);
  }
  return result;
}
}  // namespace detail

/// By repeated squaring, so `x^2` is exactly `x * x`. A negative power is the reciprocal of the
/// positive one; of an integer other than 1 or -1 it is 0.
template <Number T, Integer Exponent>
inline T power(T x, Exponent exponent) {
  // Written out, so that the commonest powers are no loop for the vectoriser to see through.
  if (exponent == 2) return multiply(x, x);
  if (exponent == 3) return multiply(multiply(x, x), x);
  if (exponent == 4) return multiply(multiply(x, x), multiply(x, x));
  if constexpr (Integer<T>)
    if (exponent < 0 && x != 1 && x != -1) return 0;
  const T one = convert<T>(1);
  const uint64_t count = uint64_t(abs(int64_t(exponent)));
  const T result = detail::by_squaring(x, count);
  if (exponent >= 0) return result;
  // 10.0^320 overflows, but 10.0^-320 is a subnormal number. Short powers are spared the test.
  if constexpr (Float<T>)
    if (exponent < -16 && abs(result) == T(__builtin_inf()))
      return detail::by_squaring(divide(one, x), count);
  return divide(one, result);
}

template <Real T>
inline bool is_nan(T x) {
  return x != x;
}
template <Real T>
inline bool is_inf(T x) {
  return __builtin_fabs(double(x)) == __builtin_inf();
}
template <Real T>
inline bool is_finite(T x) {
  return __builtin_fabs(double(x)) < __builtin_inf();
}

template <Integer T>
inline T bit_and(T x, T y) {
  return x & y;
}
template <Integer T>
inline T bit_or(T x, T y) {
  return x | y;
}
template <Integer T>
inline T bit_xor(T x, T y) {
  return x ^ y;
}
template <Integer T>
inline T bit_not(T x) {
  return ~x;
}
template <Integer T>
inline T bit_count(T x) {
  return __builtin_popcountll(detail::to_unsigned(x));
}

// A count that is negative, or at least the width, shifts every bit out.
template <Integer T, Integer Count>
inline T shift_left(T x, Count count) {
  const bool inside = detail::to_unsigned(count) < detail::kBits<T>;
  return inside ? T(detail::to_unsigned(x) << count) : 0;
}
template <Integer T, Integer Count>
inline T shift_right(T x, Count count) {
  const bool inside = detail::to_unsigned(count) < detail::kBits<T>;
  return x >> (inside ? count : detail::kBits<T> - 1);
}
template <Integer T, Integer Count>
inline T shift_right_logical(T x, Count count) {
  const bool inside = detail::to_unsigned(count) < detail::kBits<T>;
  return inside ? T(detail::to_unsigned(x) >> count) : 0;
}

template <Float T>
inline Complex<T> complex(T re, T im) {
  return {re, im};
}
template <Float T>
inline T real(Complex<T> z) {
  return z.re;
}
template <Float T>
inline T imag(Complex<T> z) {
  return z.im;
}
template <Float T>
inline Complex<T> conj(Complex<T> z) {
  return {z.re, -z.im};
}
template <Float T>
inline bool is_nan(Complex<T> z) {
  return is_nan(z.re) || is_nan(z.im);
}
template <Float T>
inline bool is_inf(Complex<T> z) {
  return is_inf(z.re) || is_inf(z.im);
}
template <Float T>
inline bool is_finite(Complex<T> z) {
  return is_finite(z.re) && is_finite(z.im);
}

// So that generic code, such as an inner product, serves real numbers too.
template <Real T>
inline T real(T x) {
  return x;
}
template <Real T>
inline T imag(T) {
  return 0;
}
template <Real T>
inline T conj(T x) {
  return x;
}

}  // namespace tessel::kernel
