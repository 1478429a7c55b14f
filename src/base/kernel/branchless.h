// What takes the place of branches in straight code (compiler/loops/straight_code.h).
#pragma once

#include "base/kernel/series.h"

namespace tessel::kernel {

/// Both values have been computed. It goes by their bits, since from `?:` GCC would make a branch,
/// and move their computations back into it.
template <class T>
inline T choose(bool condition, T one, T other) {
  const auto mix = [&]<class Bits>(Bits mask) {
    return bit_cast<T>((bit_cast<Bits>(one) & mask) | (bit_cast<Bits>(other) & ~mask));
  };
  if constexpr (sizeof(T) == 8)
    return mix(-int64_t(condition));
  else
    return mix(-int32_t(condition));
}
inline bool choose(bool condition, bool one, bool other) {
  return (int(condition) & int(one)) | (int(!condition) & int(other));
}
template <Float T>
inline Complex<T> choose(bool condition, Complex<T> one, Complex<T> other) {
  return {choose(condition, one.re, other.re), choose(condition, one.im, other.im)};
}

/// Applies a function of two numbers to each lane, unless no lane wants it.
template <class Vector, class Function>
inline Vector unless_idle(Vector wanted, Vector x, Vector y, Function function) {
  int64_t words[sizeof(Vector) / 8], any = 0;
  __builtin_memcpy(words, &wanted, sizeof words);
#pragma GCC unroll 1
  for (const int64_t word : words) any |= word;
  if (any == 0) return x;
  constexpr int kCount = sizeof(Vector) / sizeof(x[0]);
  decltype(+x[0]) first[kCount], second[kCount];
  __builtin_memcpy(first, &x, sizeof x);
  __builtin_memcpy(second, &y, sizeof y);
#pragma GCC unroll 1
  for (int l = 0; l < kCount; ++l) first[l] = function(first[l], second[l]);
  __builtin_memcpy(&x, first, sizeof x);
  return x;
}

}  // namespace tessel::kernel

// Defines `T name(T wanted, T x, T y)`, which gives `value` unless `wanted` is 0, and then
// anything. GCC vectorises no call that is under a condition. So this one is always made, and its
// vector forms (see sleef.h) return at once if no lane wants them. A rare branch then stays cheap.
// clang-format off
// NOLINTBEGIN(bugprone-macro-parentheses)
#if defined(__AVX2__) && defined(__OPTIMIZE__) && __has_attribute(simd)
#define TESSEL_WANTED_FORM(name, T, value, level, lanes)                                          \
  typedef T name##level __attribute__((vector_size(lanes * sizeof(T))));                          \
  [[gnu::used, gnu::flatten]] static name##level name##_form(name##level, name##level, name##level) \
      __asm__(#name #level);                                                                      \
  name##level name##_form(name##level wanted, name##level xs, name##level ys) {                   \
    return tessel::kernel::unless_idle(wanted, xs, ys, [](T x, T y) { return value; });           \
  }                                                                                               \
  TESSEL_FORM(#name, vvv, level, lanes, #name #level)
#ifdef __AVX512F__
#define TESSEL_WIDEST_WANTED_FORM TESSEL_WANTED_FORM
#else
#define TESSEL_WIDEST_WANTED_FORM(...)
#endif
#define TESSEL_IF_WANTED(name, T, value, in_128, in_256, in_512)        \
  [[gnu::used]] static T name##_form(T, T, T) __asm__(#name "a");       \
  T name##_form(T wanted, T x, T y) { return wanted != 0 ? value : x; } \
  __asm__(".set " #name ", " #name "a");                                \
  TESSEL_WANTED_FORM(name, T, value, b, in_128)                         \
  TESSEL_WANTED_FORM(name, T, value, d, in_256)                         \
  TESSEL_FORM(#name, vvv, c, in_256, #name "d")                         \
  TESSEL_WIDEST_WANTED_FORM(name, T, value, e, in_512)                  \
  TESSEL_PURE T name(T, T, T) noexcept __asm__(#name)
#else
#define TESSEL_IF_WANTED(name, T, value, ...) \
  static inline T name(T wanted, T x, T y) { return wanted != 0 ? value : x; } static_assert(true)
#endif
// NOLINTEND(bugprone-macro-parentheses)
// clang-format on
