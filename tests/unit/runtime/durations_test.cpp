#include "runtime/durations.h"

#include <gtest/gtest.h>

namespace tessel::runtime {
namespace {

TEST(Durations, TellTheUsualFromTheSlowest) {
  Durations durations;
  EXPECT_EQ(durations.median(), 0);
  EXPECT_EQ(durations.mean_of_slowest(0.01), 0);
  for (int i = 1; i <= 1000; ++i) durations.add(i % 200 == 0 ? 9.0 : i * 1e-3);
  EXPECT_NEAR(durations.median(), 0.5, 0.015);
  EXPECT_NEAR(durations.mean_of_slowest(0.01), 5.0, 0.02);
}

}  // namespace
}  // namespace tessel::runtime
