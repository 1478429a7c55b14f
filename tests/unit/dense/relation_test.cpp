#include "data/dense/relation.h"

#include <gtest/gtest.h>

#include <bit>
#include <cfenv>
#include <cmath>
#include <cstring>
#include <random>

#include "base/types/subnormals.h"

namespace tessel::dense {
namespace {

/// x is noise, and r is b - A x, where A is a star with random weights and b is mostly zeros.
struct Residual {
  Residual(const Region& region, std::uint64_t seed, double scale = 1)
      : box(region.box()), random(seed), x(box.size()), r(box.size()) {
    for (double& value : x) value = scale * normal(random);
    for (std::size_t i = 0; i < r.size(); ++i)
      r[i] = (random() % 7 == 0 ? 3 * scale * normal(random) : 0) - 7 * x[i];
    for (int d = 0; d < box.rank; ++d) {
      for (const int side : {-1, 1}) {
        const double weight = 1 + 0.1 * normal(random);
        for (std::int64_t i = 0; i < box.size(); ++i) {
          Point near = box.position_at(i);
          near[d] += side;
          if (box.contains(near)) r[i] += weight * x[box.offset_of(near)];
        }
      }
    }
  }

  std::vector<Patch> with(const void* first) const {
    return {Patch::packed(first, box, 8), Patch::packed(r.data(), box, 8)};
  }
  std::optional<Relation> find() const {
    RobustFit fit;
    return find_relation(with(x.data()), box, fit);
  }
  std::vector<std::uint64_t> differences(const Relation& relation) const {
    std::vector<std::uint64_t> words(x.size());
    auto end = std::as_writable_bytes(std::span(words)).begin();
    relation.write_differences(with(x.data()), box,
                               [&](auto run) { end = std::ranges::copy(run, end).out; });
    return words;
  }
  bool is_restored(const Relation& relation, std::vector<std::uint64_t> words) const {
    relation.add_predictions(with(words.data()), box);
    return std::ranges::equal(std::as_bytes(std::span(words)), std::as_bytes(std::span(x)));
  }

  Box box;
  std::mt19937_64 random;
  std::normal_distribution<> normal;
  std::vector<double> x, r;
};

TEST(Relation, IsFoundDespiteOutliersAndLeavesFewBits) {
  for (int seed = 0; seed < 30; ++seed) {
    const Residual arrays(seed % 2 ? Region::of({90, 70}) : Region::of({25, 20, 30}), seed,
                          std::pow(10, 10 * (seed - 15)));
    const std::optional<Relation> relation = arrays.find();
    ASSERT_TRUE(relation) << seed;
    EXPECT_EQ(relation->terms.size(), 2 * arrays.box.rank + 1) << seed;  // One star, and `r`.
    const auto words = arrays.differences(*relation);
    EXPECT_GT(std::ranges::count_if(words, [](auto word) { return word < 1024; }), words.size() / 2)
        << seed;
    EXPECT_TRUE(arrays.is_restored(*relation, words));
  }
}

TEST(Relation, FollowsAnArrayThatIsScaledWithoutANewFit) {
  for (int seed = 0; seed < 10; ++seed) {
    Residual arrays(Region::of({25, 20, 30}), seed);
    const Relation relation = arrays.find().value();
    const std::vector<Patch> patches = arrays.with(arrays.x.data());
    const double bits = relation.sampled_bits(patches, arrays.box);
    for (double& value : arrays.r) value *= -0.37;
    EXPECT_GT(relation.sampled_bits(patches, arrays.box), 45);
    const Relation rescaled = relation.rescaled(1, patches, arrays.box);
    EXPECT_LT(rescaled.sampled_bits(patches, arrays.box), bits + 1) << seed;
    EXPECT_TRUE(arrays.is_restored(rescaled, arrays.differences(rescaled)));
  }
}

TEST(Relation, IsNotFoundAmongNoiseZerosOrNaNs) {
  Residual arrays(Region::of({40, 40}), 1);
  std::ranges::shuffle(arrays.r, arrays.random);
  EXPECT_FALSE(arrays.find());
  for (const double value : {0.0, std::nan(""), HUGE_VAL}) {
    std::ranges::fill(arrays.x, value);
    EXPECT_FALSE(arrays.find());
  }
}

TEST(Relation, RestoresEveryBitWhateverTheValuesAndTheProcessorsModes) {
  for (int seed = 0; seed < 20; ++seed) {
    const Region region = Region::of({12, 9, 17});
    const Relation relation = Residual(region, seed).find().value();
    Residual arrays(region, seed, seed % 2 ? 1e-308 : 1);
    for (int i = 0; i < 60; ++i) {
      const double odd[] = {std::bit_cast<double>(arrays.random() | 0x7ff0'0000'0000'0000),
                            -HUGE_VAL, -0.0, 1.7e308, 5e-324};
      (i % 2 ? arrays.x : arrays.r)[arrays.random() % arrays.x.size()] = odd[i % 5];
    }
    const auto words = arrays.differences(relation);
    // So no payload or sign of a NaN, which processors pass on in different ways, is in a
    // prediction.
    for (double& value : arrays.r) value = std::isnan(value) ? -std::nan("7") : value;
    const SubnormalMode mode(Subnormals::flushed);
    std::fesetround(FE_UPWARD);
    EXPECT_TRUE(arrays.is_restored(relation, words)) << seed;
    EXPECT_EQ(SubnormalMode::current(), Subnormals::flushed);
    std::fesetround(FE_TONEAREST);
  }
}

}  // namespace
}  // namespace tessel::dense
