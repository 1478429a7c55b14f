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
TESSEL_SLEEF(log1p, log1p, u10, v);
TESSEL_SLEEF(cbrt, cbrt, u10, v);
TESSEL_SLEEF(sin, sin, u10, v);
TESSEL_SLEEF(cos, cos, u10, v);
TESSEL_SLEEF(tan, tan, u10, v);
TESSEL_SLEEF(asin, asin, u10, v);
TESSEL_SLEEF(acos, acos, u10, v);
TESSEL_SLEEF(atan, atan, u10, v);
TESSEL_SLEEF(sinh, sinh, u10, v);
TESSEL_SLEEF(cosh, cosh, u10, v);
TESSEL_SLEEF(tanh, tanh, u10, v);
TESSEL_SLEEF(asinh, asinh, u10, v);
TESSEL_SLEEF(acosh, acosh, u10, v);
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
  const T size = exp(z.re);
  return {multiply(size, cos(z.im)), z.im == 0 ? z.im : multiply(size, sin(z.im))};
}
template <Float T>
inline Complex<T> log(Complex<T> z) {
  return {log(abs(z)), arg(z)};
}
template <Float T>
inline Complex<T> sin(Complex<T> z) {
  return {multiply(sin(z.re), cosh(z.im)), multiply(cos(z.re), sinh(z.im))};
}
template <Float T>
inline Complex<T> cos(Complex<T> z) {
  return {multiply(cos(z.re), cosh(z.im)), -multiply(sin(z.re), sinh(z.im))};
}

/// The root whose real part is not negative.
template <Float T>
inline Complex<T> sqrt(Complex<T> z) {
  const T large = sqrt(abs(z.re) / 2 + abs(z) / 2);
  const T small = large == 0 ? T(0) : abs(z.im) / (2 * large);
  return {z.re < 0 ? small : large, copysign(z.re < 0 ? large : small, z.im)};
}

template <Float T>
inline Complex<T> power(Complex<T> z, Complex<T> exponent) {
  if (exponent == Complex<T>{}) return {1, 0};
  if (z == Complex<T>{} && exponent.re > 0) return {};
  return exp(multiply(exponent, log(z)));
}

}  // namespace tessel::kernel
