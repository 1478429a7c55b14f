// Elementary functions, to about one unit in the last place.
//
// The C library picks different code for different processors, and so gives different bits.
// SLEEF's "cinz" functions give the same bits everywhere. They are declared here by hand because
// sleef.h is slow to compile, and so that a machine needs only the library.
#pragma once

#include "base/kernel/arithmetic.h"

namespace tessel::kernel {

// Told that a function has vector forms, GCC calls them from vectorised loops by names that the
// x86 vector ABI derives from the scalar one. These macros point those names at SLEEF's.
// clang-format off
#if defined(__x86_64__) && __has_attribute(simd)
#define TESSEL_PURE [[gnu::const, gnu::simd("notinbranch")]]
#define TESSEL_FORM(stem, accuracy, operands, level, lanes, suffix)   \
  __asm__(".set _ZGV" #level "N" #lanes #operands "_" stem "1_" #accuracy "purec, " \
          stem #lanes "_" #accuracy #suffix);
#else
#define TESSEL_PURE [[gnu::const]]
#define TESSEL_FORM(...)
#endif
#define TESSEL_OVERLOAD(name, type, stem, accuracy, operands, in_128, in_256, in_512) \
  TESSEL_FORM(stem, accuracy, operands, b, in_128, sse2)                              \
  TESSEL_FORM(stem, accuracy, operands, c, in_256, avx)                               \
  TESSEL_FORM(stem, accuracy, operands, d, in_256, avx)                               \
  TESSEL_FORM(stem, accuracy, operands, e, in_512, avx512fnofma)                      \
  TESSEL_PURE type name(TESSEL_OPERANDS_##operands(type)) noexcept                    \
      __asm__(stem "1_" #accuracy "purec")
#define TESSEL_OPERANDS_v(type) type
#define TESSEL_OPERANDS_vv(type) type, type
#define TESSEL_SLEEF(name, symbol, accuracy, operands)                                 \
  TESSEL_OVERLOAD(name, double, "Sleef_cinz_" #symbol "d", accuracy, operands, 2, 4, 8); \
  TESSEL_OVERLOAD(name, float, "Sleef_cinz_" #symbol "f", accuracy, operands, 4, 8, 16)
// clang-format on

TESSEL_SLEEF(exp, exp, u10, v);
TESSEL_SLEEF(exp2, exp2, u10, v);
TESSEL_SLEEF(expm1, expm1, u10, v);
TESSEL_SLEEF(log, log, u10, v);
TESSEL_SLEEF(log2, log2, u10, v);
TESSEL_SLEEF(log10, log10, u10, v);
TESSEL_SLEEF(moderate_log1p, log1p, u10, v);
TESSEL_SLEEF(cbrt, cbrt, u10, v);
TESSEL_SLEEF(sin, sin, u10, v);
TESSEL_SLEEF(cos, cos, u10, v);
TESSEL_SLEEF(tan, tan, u10, v);
TESSEL_SLEEF(asin, asin, u10, v);
TESSEL_SLEEF(acos, acos, u10, v);
TESSEL_SLEEF(atan, atan, u10, v);
TESSEL_SLEEF(moderate_sinh, sinh, u10, v);
TESSEL_SLEEF(moderate_cosh, cosh, u10, v);
TESSEL_SLEEF(tanh, tanh, u10, v);
TESSEL_SLEEF(moderate_asinh, asinh, u10, v);
TESSEL_SLEEF(moderate_acosh, acosh, u10, v);
TESSEL_SLEEF(atanh, atanh, u10, v);
TESSEL_SLEEF(erf, erf, u10, v);
TESSEL_SLEEF(erfc, erfc, u15, v);
TESSEL_SLEEF(gamma, tgamma, u10, v);
TESSEL_SLEEF(lgamma, lgamma, u10, v);
TESSEL_SLEEF(atan2, atan2, u10, vv);
TESSEL_SLEEF(hypot, hypot, u05, vv);
TESSEL_SLEEF(power, pow, u10, vv);

#undef TESSEL_SLEEF
#undef TESSEL_OPERANDS_v
#undef TESSEL_OPERANDS_vv
#undef TESSEL_OVERLOAD
#undef TESSEL_FORM
#undef TESSEL_PURE

// SLEEF's versions of the next five overflow for large arguments whose results do not. So such an
// argument is made smaller, and the result mended. All is done by selects, which vectorise.

namespace detail {
constexpr double kLogOfTwo = 0.6931471805599453;
/// `exp` is finite up to here.
template <Float T>
constexpr T kLargeExponent = sizeof(T) == 4 ? 88 : 709;
}  // namespace detail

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
  return {detail::times(cos(z.im), size, large),
          z.im == 0 ? z.im : detail::times(sin(z.im), size, large)};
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
  const T large = is_inf(im) ? abs(im) : sqrt(abs(re) / 2 + hypot(re, im) / 2) / root;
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
