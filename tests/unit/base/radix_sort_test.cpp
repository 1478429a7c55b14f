#include "base/radix_sort.h"

#include <gtest/gtest.h>

#include <random>

namespace tessel {
namespace {

TEST(RadixSort, KeepsEqualKeysInOrderHoweverTheyCluster) {
  std::mt19937_64 random(1);
  for (const std::size_t count : {0, 1, 2, 17, 300, 70'000})
    for (const int bits : {1, 9, 40, 63}) {
      using Pair = std::pair<std::int64_t, std::int64_t>;
      std::vector<Pair> pairs;
      std::vector<std::int64_t> keys, values;
      for (std::size_t i = 0; i < count; ++i) {
        const std::uint64_t any = random() >> (64 - bits);
        pairs.emplace_back(keys.emplace_back(any >> random() % bits), values.emplace_back(i));
      }
      std::vector<Pair> expected = pairs;
      std::ranges::sort(expected);
      radix_sort(pairs, [](const Pair& pair) { return pair.first; });
      EXPECT_EQ(pairs, expected);
      radix_sort(keys, values.data(), sizeof values[0]);
      for (std::size_t i = 0; i < count; ++i) ASSERT_EQ(Pair(keys[i], values[i]), expected[i]);
    }
}

}  // namespace
}  // namespace tessel
