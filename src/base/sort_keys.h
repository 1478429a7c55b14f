// What `sort` and `argsort` of a distributed array mean, for the interpreter and the workers.
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <type_traits>

#include "base/sorted.h"

namespace tessel {

/// An element on its way: what it is sorted by, and its index or its own bytes.
struct SortItem {
  std::uint64_t key, load;
};

/// Rises with the number. The two zeros have one key, and all NaNs have the last.
template <class Number>
std::uint64_t sort_key(Number number) {
  constexpr std::uint64_t kSign = std::uint64_t{1} << 63;
  if constexpr (std::is_floating_point_v<Number>) {
    constexpr std::uint64_t kInfinity = std::uint64_t{0x7ff} << 52;
    const auto bits = std::bit_cast<std::uint64_t>(double(number));
    const std::uint64_t size = bits & ~kSign;
    const std::uint64_t flip = -(bits >> 63);  // A branch on the sign would often be mispredicted.
    return size > kInfinity ? kSign + kInfinity + 1 : kSign + ((size ^ flip) - flip);
  } else {
    return std::uint64_t(std::int64_t(number)) ^ kSign;
  }
}

template <class Number>
SortItem sort_item(Sorted sorted, Number number, std::int64_t index) {
  std::uint64_t bytes = 0;
  std::memcpy(&bytes, &number, sizeof number);
  return {sort_key(number), sorted == Sorted::indices ? std::uint64_t(index) : bytes};
}

}  // namespace tessel
