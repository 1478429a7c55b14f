// 0, -1, 1, -2 ... become 0, 1, 2, 3 ..., so that a small difference has few bits whatever its
// sign.
#pragma once

#include <concepts>

namespace tessel {

template <std::unsigned_integral Number>
Number zigzag(Number number) {
  return number << 1 ^ -(number >> (8 * sizeof number - 1));
}

template <std::unsigned_integral Number>
Number unzigzag(Number number) {
  return number >> 1 ^ -(number & 1);
}

}  // namespace tessel
