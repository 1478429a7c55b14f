// Elementary functions, to about one unit in the last place.
//
// The C library picks different code for different processors, and so gives different bits. So the
// commonest are in series.h, most others in sleef.h, and the rest are made of those here.
#pragma once

#include "base/kernel/branchless.h"
#include "base/kernel/series.h"

namespace tessel::kernel {

// SLEEF's versions of the next five overflow for large arguments whose results do not. So such an
// argument is made smaller, and the result mended. All is done by selects, which vectorise.

namespace detail {
constexpr double kLogOfTwo = 0.6931471805599453;
/// `exp` is finite up to here.
template <Float T>
constexpr T kLargeExponent = sizeof(T) == 4 ? 88 : 709;
}  // namespace detail

inline float any_power(float x, float y) { return sleef_pow(x, y); }
/// SLEEF overflows within 2e-6 of the largest double, so an infinity is checked as a square.
inline double any_power(double x, double y) {
  using namespace detail;
  const double plain = sleef_pow(x, y);
  const uint64_t is_doubtful = 0 - uint64_t(is_inf(plain) & is_finite(x) & (x != 0));
  const double root = pow_of_large(from_bits<double>(bits_of(abs(x)) & is_doubtful), y / 2);
  return from_bits<double>((bits_of(copysign(y == 1 ? x : root * root, plain)) & is_doubtful) |
                           (bits_of(plain) & ~is_doubtful));
}
/// As in NumPy, a square, a square root and a reciprocal are rounded correctly. If the C++ compiler
/// knows `y`, only one of these ways is left.
template <Float T>
inline T power(T x, T y) {
  const T root = is_inf(x) ? abs(x) : abs(sqrt(x));
  const T simple = choose(y == 2, multiply(x, x), choose(y == -1, divide(T(1), x), root));
  const bool is_simple = (y == 2) | (y == -1) | (y == T(0.5));
  if (__builtin_constant_p(is_simple) && is_simple) return simple;
  return choose(is_simple, simple, any_power(x, y));
}
/// A float's squares are exact as doubles.
inline float hypot(float x, float y) {
  const float root = convert<float>(sqrt(multiply<double>(x, x) + multiply<double>(y, y)));
  return choose(int(is_inf(x)) | int(is_inf(y)), __builtin_inff(), root);
}
/// The root of the squares, which a power of two keeps in range. It is the only slow operation, and
/// errs by at most 1.25 units in the last place.
inline double hypot(double x, double y) {
  using namespace detail;
  const double size = abs(x) + abs(y);
  const bool is_vast = size > 0x1p500, is_tiny = size < 0x1p-400;
  const double scale = choose(is_vast, 0x1p-600, choose(is_tiny, 0x1p600, 1.0));
  const double inverse = from_bits<double>(2 * bits_of(1.0) - bits_of(scale));
  const double a = multiply(x, scale), b = multiply(y, scale);
  const double root = multiply(sqrt(multiply(a, a) + multiply(b, b)), inverse);
  return choose(int(is_inf(x)) | int(is_inf(y)), __builtin_inf(), root);
}

template <Float T>
inline T log1p(T x) {
  const bool large = x > T(0x1p120);
  return multiply(moderate_log1p(large ? sqrt(x) : x), T(large ? 2 : 1));
}
template <Float T>
inline T asinh(T x) {
  const bool large = abs(x) > T(0x1p60);
  const T y = moderate_asinh(large ? sqrt(abs(x)) / 2 : x);
  return large ? copysign(y + y + T(detail::kLogOfTwo), x) : y;
}
template <Float T>
inline T acosh(T x) {
  const bool large = x > T(0x1p60);
  const T y = moderate_acosh(large ? sqrt(x) / 2 : x);
  return large ? y + y + T(detail::kLogOfTwo) : y;
}
template <Float T>
inline T sinh(T x) {
  const bool large = abs(x) > detail::kLargeExponent<T>;
  const T y = moderate_sinh(large ? x / 2 : x);
  return large ? multiply(y + y, abs(y)) : y;
}
template <Float T>
inline T cosh(T x) {
  const bool large = abs(x) > detail::kLargeExponent<T>;
  const T y = moderate_cosh(large ? x / 2 : x);
  return large ? multiply(y + y, y) : y;
}

namespace detail {

/// `factor` times `y`, or times its fourth power, which alone might overflow. Zero stays zero.
template <Float T>
inline T times(T factor, T y, bool fourth_power) {
  const T once = multiply(factor, y), size = abs(y);
  if (!fourth_power) return once;
  return factor == 0 ? multiply(factor, sign(y))
                     : multiply(multiply(multiply(once, size), size), size);
}

/// (a cosh x, b sinh x).
template <Float T>
inline Complex<T> hyperbolic(T a, T b, T x) {
  const bool large = abs(x) > kLargeExponent<T>;
  const T reduced = large ? x / 4 : x, scale = large ? 8 : 1;  // cosh x is then 8 cosh(x / 4)^4.
  return {times(a * scale, moderate_cosh(reduced), large),
          times(b * scale, moderate_sinh(reduced), large)};
}

/// A power of two whose square brings z's magnitude away from overflow and from subnormals.
template <Float T>
inline T root_of_scale(Complex<T> z) {
  const T size = max(abs(z.re), abs(z.im));
  return size > T(0x1p100) ? T(0x1p-30) : size < T(0x1p-100) ? T(0x1p30) : T(1);
}

}  // namespace detail

template <Float T>
inline T abs(Complex<T> z) {
  return hypot(z.re, z.im);
}
template <Float T>
inline T arg(Complex<T> z) {
  return atan2(z.im, z.re);
}
template <Float T>
inline Complex<T> exp(Complex<T> z) {
  const bool large = z.re > detail::kLargeExponent<T>;
  const T size = exp(large ? z.re / 4 : z.re);
  const T im =
      detail::times(sin(z.im), size, large);  // A call under a condition is not vectorised.
  return {detail::times(cos(z.im), size, large), z.im == 0 ? z.im : im};
}
/// Near the unit circle, the logarithm of the rounded magnitude would have few correct digits.
template <Float T>
inline Complex<T> log(Complex<T> z) {
  const T large = max(abs(z.re), abs(z.im)), small = min(abs(z.re), abs(z.im));
  const T near_one = moderate_log1p(multiply(large - 1, large + 1) + multiply(small, small)) / 2;
  const T root = detail::root_of_scale(z);
  const T shift = T(60 * detail::kLogOfTwo) * sign(root - 1);
  const T elsewhere = log(hypot(z.re * root * root, z.im * root * root)) - shift;
  return {(large > T(0.5)) & (large < 2) ? near_one : elsewhere, arg(z)};
}
template <Float T>
inline Complex<T> sin(Complex<T> z) {
  return detail::hyperbolic(sin(z.re), cos(z.re), z.im);
}
template <Float T>
inline Complex<T> cos(Complex<T> z) {
  return detail::hyperbolic(cos(z.re), -sin(z.re), z.im);
}

/// The root whose real part is not negative.
template <Float T>
inline Complex<T> sqrt(Complex<T> z) {
  const T root = detail::root_of_scale(z), re = z.re * root * root, im = z.im * root * root;
  const T if_finite = sqrt(abs(re) / 2 + hypot(re, im) / 2) / root;
  const T large = is_inf(im) ? abs(im) : if_finite;
  const T small = (large == 0) | is_inf(im) ? large : abs(z.im) / (2 * large);
  return {z.re < 0 ? small : large, copysign(z.re < 0 ? large : small, z.im)};
}

template <Float T>
inline Complex<T> power(Complex<T> z, Complex<T> exponent) {
  if (exponent == Complex<T>{}) return {1, 0};
  if (z == Complex<T>{} && exponent.re > 0) return {};
  return exp(multiply(exponent, log(z)));
}

}  // namespace tessel::kernel
