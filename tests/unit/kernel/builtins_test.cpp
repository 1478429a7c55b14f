#include "base/kernel/builtins.h"

#include <gtest/gtest.h>

#include <bit>
#include <cmath>
#include <complex>
#include <vector>

namespace tessel::kernel {
namespace {

std::vector<int64_t> indices(Range range) {
  std::vector<int64_t> all;
  for (int64_t p = 0; p < range.count; ++p) all.push_back(range_index(range, p));
  return all;
}

TEST(Integers, DivisionRoundsDownAndNeverTraps) {
  for (int x = -9; x <= 9; ++x)
    for (int y : {-4, -1, 1, 3}) {
      EXPECT_EQ(divide(x, y), std::floor(double(x) / y));
      EXPECT_EQ(divide(x, y) * y + remainder(x, y), x);
    }
  EXPECT_EQ(divide(INT64_MIN, -1L), INT64_MIN);
  EXPECT_EQ(remainder(INT64_MIN, -1L), 0);
  EXPECT_EQ(divide(5, 0), 0);
}

TEST(Integers, BecomeTheSameFloatsByHalves) {
  const auto expect_same = [](int64_t x) {
    EXPECT_EQ(std::bit_cast<int64_t>(detail::from_halves<double>(x)),
              std::bit_cast<int64_t>(double(x)))
        << x;
    EXPECT_EQ(std::bit_cast<int32_t>(detail::from_halves<float>(x)),
              std::bit_cast<int32_t>(float(x)))
        << x;
  };
  // Every tie of either precision lies at a sum of a few powers of two.
  for (int top = 0; top < 64; ++top)
    for (int middle = 0; middle <= top; ++middle)
      for (const uint64_t low : {0, 1, -1, 1024, 2047, 2048})
        for (const uint64_t factor : {0, 1, 3}) {
          const uint64_t size = (uint64_t(1) << top) + (factor << middle) + low;
          expect_same(size);
          expect_same(-size);
        }
  for (int64_t i = 0; i < 100000; ++i) expect_same(random_bits(1, i) >> i % 64);
}

TEST(Integers, PowersAndShiftsAreTotal) {
  EXPECT_EQ(power(3L, 5L), 243);
  EXPECT_EQ(power(2L, 64L), 0);
  EXPECT_EQ(power(-2L, -1L), 0);
  EXPECT_EQ(power(-1L, -3L), -1);
  EXPECT_EQ(power(2.0, -2L), 0.25);
  EXPECT_EQ(shift_left(1L, 64L), 0);
  EXPECT_EQ(shift_right(-8L, 99L), -1);
  EXPECT_EQ(shift_right_logical(-1, 28), 15);
}

TEST(Conversions, Saturate) {
  EXPECT_EQ(convert<int64_t>(1e300), INT64_MAX);
  EXPECT_EQ(convert<int32_t>(-1e30f), INT32_MIN);
  EXPECT_EQ(convert<int32_t>(2147483647.5), INT32_MAX);
  EXPECT_EQ(convert<int64_t>(std::nan("")), 0);
  EXPECT_EQ(convert<int64_t>(-2.9), -2);
  EXPECT_EQ(convert<c64>(true), (c64{1, 0}));
}

TEST(Floats, ExtremesSpreadANanFromEitherSide) {
  EXPECT_TRUE(is_nan(min(1.0, std::nan(""))));
  EXPECT_TRUE(is_nan(max(std::nan(""), 1.0)));
  EXPECT_EQ(remainder(-1.0, 3.0), 2.0);
  EXPECT_EQ(round(2.5), 2.0);
}

TEST(Elementary, AgreesWithTheStandardLibrary) {
  EXPECT_DOUBLE_EQ(exp(0.3), std::exp(0.3));
  EXPECT_FLOAT_EQ(atan2(1.0f, -2.0f), std::atan2(1.0f, -2.0f));
  EXPECT_DOUBLE_EQ(power(1.5, 0.7), std::pow(1.5, 0.7));
  for (c128 z : {c128{3, -4}, c128{-3, 0.5}, c128{-2, -7}}) {
    const std::complex<double> same(z.re, z.im);
    const auto error = [](c128 x, std::complex<double> y) {
      return std::abs(std::complex(x.re, x.im) / y - 1.0);
    };
    EXPECT_LT(error(sqrt(z), std::sqrt(same)), 1e-15);
    EXPECT_LT(error(cos(z), std::cos(same)), 1e-15);
    EXPECT_LT(error(divide(c128{1, 2}, z), std::complex(1.0, 2.0) / same), 1e-15);
    EXPECT_LT(error(power(z, z), std::pow(same, same)), 1e-14);
  }
}

TEST(Random, HasTheRightMomentsAndNoCorrelationBetweenSeeds) {
  constexpr int kCount = 200'000;
  double uniform = 0, square = 0, across_seeds = 0, across_indices = 0;
  for (int i = 0; i < kCount; ++i) {
    uniform += random_uniform(1, i) / kCount;
    square += random_normal(1, i) * random_normal(1, i) / kCount;
    across_seeds += random_normal(1, i) * random_normal(2, i) / kCount;
    across_indices += random_normal(1, i) * random_normal(1, i + 1) / kCount;
  }
  EXPECT_NEAR(uniform, 0.5, 0.003);
  EXPECT_NEAR(square, 1, 0.015);
  EXPECT_NEAR(across_seeds, 0, 0.01);
  EXPECT_NEAR(across_indices, 0, 0.01);
}

TEST(Ranges, EdgesFollowTheStride) {
  const Range even = range_by(range_make(0, 7), 2);
  EXPECT_EQ(indices(even), (std::vector<int64_t>{0, 2, 4, 6}));
  EXPECT_EQ(indices(range_of(even, 4)), (std::vector<int64_t>{8, 10}));
  EXPECT_EQ(indices(range_of(even, -2)), (std::vector<int64_t>{-2}));
  EXPECT_EQ(indices(range_in(even, 3)), (std::vector<int64_t>{4, 6}));
  EXPECT_EQ(indices(range_in(even, -99)), indices(even));
  EXPECT_EQ(range_in(range_make(3, 1), 1).count, 0);
}

TEST(Ranges, MeetHoldsJustTheCommonIndices) {
  std::vector<Range> ranges;
  for (int64_t first : {-7, 0, 2, 5})
    for (int64_t count : {0, 1, 9})
      for (int64_t stride : {1, 2, 3, 4, 6}) ranges.push_back({first, count, stride});
  for (Range x : ranges)
    for (Range y : ranges) {
      std::vector<int64_t> common = indices(x);
      std::erase_if(common, [&](int64_t i) { return !range_contains(y, i); });
      EXPECT_EQ(indices(range_meet(x, y)), common);
    }
}

}  // namespace
}  // namespace tessel::kernel
