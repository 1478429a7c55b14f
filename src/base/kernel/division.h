// Integer division in loops that should vectorise. No processor divides vectors of integers, so
// these go through doubles. They give exactly what `divide` and `remainder` do.
#pragma once

#include "base/kernel/arithmetic.h"

namespace tessel::kernel {

template <Integer T>
struct Division {
  T quotient, remainder;
};

/// A double holds the quotient of 32-bit integers well enough to round it down. Adding 0 drops a
/// zero's sign, which GCC 12 would carry through the integer into a later conversion.
inline Division<int32_t> divide_in_lanes(int32_t x, int32_t y) {
  const bool is_plain = uint32_t(y) + 1 > 2;  // Neither -1, 0 nor 1.
  const int32_t quotient =
      is_plain ? int32_t(floor(double(x) / double(is_plain ? y : 2)) + 0.0) : multiply(x, y);
  return {quotient, is_plain ? subtract(x, multiply(quotient, y)) : 0};
}

/// Long division in two digits of 49 bits. The reciprocal is a little low, so neither digit is ever
/// too high, and together they fall short by at most one. Only AVX-512 converts such vectors.
inline Division<int64_t> divide_in_lanes(int64_t x, int64_t y) {
  if (__builtin_constant_p(y) && y > 0 && (y & (y - 1)) == 0)
    return {x >> __builtin_ctzll(y), x & (y - 1)};
#ifdef __AVX512DQ__
  const uint64_t divisor = uint64_t(abs(y)) | (y == 0);
  const double reciprocal = (1 - 0x1p-50) / double(divisor);
  uint64_t quotient = 0, rest = y == 0 ? 0 : uint64_t(abs(x));
  const auto take = [&](uint64_t digit) {
    quotient += digit;
    rest -= digit * divisor;
  };
  take(uint64_t(double(rest) * reciprocal));
  const bool has_one_digit = divisor >= 1 << 16;
  if (!__builtin_constant_p(has_one_digit) || !has_one_digit)
    take(uint64_t(double(rest) * reciprocal));
  quotient += rest >= divisor;
  rest -= rest >= divisor ? divisor : 0;
  const bool is_negative = (x ^ y) < 0, rounds = is_negative & (rest != 0);
  rest = rounds ? divisor - rest : rest;
  return {int64_t(is_negative ? 0 - quotient - rounds : quotient),
          int64_t(y < 0 ? 0 - rest : rest)};
#else
  // As in `(i + 1) % n`, the quotient is often 0 or 1.
  if (!__builtin_constant_p(y) && y > 0 && uint64_t(x) / 2 < uint64_t(y) && x >= 0)
    return {x >= y, x - (y & -int64_t(x >= y))};
  return {divide(x, y), remainder(x, y)};
#endif
}

}  // namespace tessel::kernel
