// Elementary functions, to about one unit in the last place.
//
// The C library picks different code for different processors, and so gives different bits.
// SLEEF's "cinz" functions give the same bits everywhere. They are declared here by hand because
// sleef.h is slow to compile, and so that a machine needs only the library.
#pragma once

#include "kernel/arithmetic.h"

namespace tessel::kernel {

#define TESSEL_SLEEF(name, symbol, accuracy, parameters)                                   \
  [[gnu::const]] double name parameters(double) noexcept __asm__("Sleef_cinz_" #symbol     \
                                                                 "d1_" #accuracy "purec"); \
  [[gnu::const]] float name parameters(float) noexcept __asm__("Sleef_cinz_" #symbol       \
                                                               "f1_" #accuracy "purec")
#define TESSEL_ONE(type) (type)
#define TESSEL_TWO(type) (type, type)

TESSEL_SLEEF(exp, exp, u10, TESSEL_ONE);
TESSEL_SLEEF(exp2, exp2, u10, TESSEL_ONE);
TESSEL_SLEEF(expm1, expm1, u10, TESSEL_ONE);
TESSEL_SLEEF(log, log, u10, TESSEL_ONE);
TESSEL_SLEEF(log2, log2, u10, TESSEL_ONE);
TESSEL_SLEEF(log10, log10, u10, TESSEL_ONE);
TESSEL_SLEEF(log1p, log1p, u10, TESSEL_ONE);
TESSEL_SLEEF(cbrt, cbrt, u10, TESSEL_ONE);
TESSEL_SLEEF(sin, sin, u10, TESSEL_ONE);
TESSEL_SLEEF(cos, cos, u10, TESSEL_ONE);
TESSEL_SLEEF(tan, tan, u10, TESSEL_ONE);
TESSEL_SLEEF(asin, asin, u10, TESSEL_ONE);
TESSEL_SLEEF(acos, acos, u10, TESSEL_ONE);
TESSEL_SLEEF(atan, atan, u10, TESSEL_ONE);
TESSEL_SLEEF(sinh, sinh, u10, TESSEL_ONE);
TESSEL_SLEEF(cosh, cosh, u10, TESSEL_ONE);
TESSEL_SLEEF(tanh, tanh, u10, TESSEL_ONE);
TESSEL_SLEEF(asinh, asinh, u10, TESSEL_ONE);
TESSEL_SLEEF(acosh, acosh, u10, TESSEL_ONE);
TESSEL_SLEEF(atanh, atanh, u10, TESSEL_ONE);
TESSEL_SLEEF(erf, erf, u10, TESSEL_ONE);
TESSEL_SLEEF(erfc, erfc, u15, TESSEL_ONE);
TESSEL_SLEEF(gamma, tgamma, u10, TESSEL_ONE);
TESSEL_SLEEF(lgamma, lgamma, u10, TESSEL_ONE);
TESSEL_SLEEF(atan2, atan2, u10, TESSEL_TWO);
TESSEL_SLEEF(hypot, hypot, u05, TESSEL_TWO);
TESSEL_SLEEF(power, pow, u10, TESSEL_TWO);

#undef TESSEL_SLEEF
#undef TESSEL_ONE
#undef TESSEL_TWO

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
  return {size * cos(z.im), z.im == 0 ? z.im : size * sin(z.im)};
}
template <Float T>
inline Complex<T> log(Complex<T> z) {
  return {log(abs(z)), arg(z)};
}
template <Float T>
inline Complex<T> sin(Complex<T> z) {
  return {sin(z.re) * cosh(z.im), cos(z.re) * sinh(z.im)};
}
template <Float T>
inline Complex<T> cos(Complex<T> z) {
  return {cos(z.re) * cosh(z.im), -(sin(z.re) * sinh(z.im))};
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
