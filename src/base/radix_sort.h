#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <numeric>

namespace tessel {

/// A stable sort of a vector by `key(item)`, a whole number that is not negative. It takes a pass
/// for each 11 bits in which keys differ, and none if they are in order.
template <class Vector, class Key>
void radix_sort(Vector& items, Key key) {
  constexpr int kBits = 11;
  constexpr std::size_t kDigits = 1 << kBits, kFewItems = 256;
  if (std::ranges::is_sorted(items, {}, key)) return;
  if (items.size() < kFewItems) {
    std::ranges::stable_sort(items, {}, key);
    return;
  }

  std::uint64_t differing = 0;
  for (const auto& item : items) differing |= std::uint64_t(key(item) ^ key(items.front()));
  Vector spare(items.size());
  while (differing != 0) {
    const int shift = std::countr_zero(differing);
    const auto digit = [&](const auto& item) {
      return std::uint64_t(key(item)) >> shift & (kDigits - 1);
    };
    std::array<std::size_t, kDigits> next{};
    for (const auto& item : items) ++next[digit(item)];
    std::exclusive_scan(next.begin(), next.end(), next.begin(), std::size_t{0});
    for (const auto& item : items) spare[next[digit(item)]++] = item;
    items.swap(spare);
    differing &= ~((kDigits - 1) << shift);
  }
}

}  // namespace tessel
