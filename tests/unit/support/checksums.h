// States whose values show in what order, and in what grouping, they were combined.
#pragma once

#include <bit>
#include <cstdint>

namespace tessel::testing {

inline std::uint64_t scramble(std::uint64_t x) {
  x = (x + 0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9;
  return (x ^ x >> 29) * 0x94d049bb133111eb ^ x >> 32;
}

/// Neither commutative nor associative, so it changes with any change in the tree.
inline std::uint64_t graft(std::uint64_t left, std::uint64_t right) {
  return scramble(scramble(left) + right);
}

/// `graft` along the fixed tree over the tiles begin <= t < end, straight from its definition.
std::uint64_t graft_tiles(int begin, int end, auto leaf) {
  if (end - begin == 1) return leaf(begin);
  const int middle = begin + std::bit_ceil(unsigned(end - begin)) / 2;
  return graft(graft_tiles(begin, middle, leaf), graft_tiles(middle, end, leaf));
}

}  // namespace tessel::testing
