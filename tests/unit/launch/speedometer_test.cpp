#include "cluster/launch/speedometer.h"

#include <gtest/gtest.h>

namespace tessel::launch {
namespace {

TEST(Speedometer, CountsTheWaitsBetweenJumpsAtAnyMoment) {
  Speedometer meter;
  for (int tenths = 30; tenths < 1000; ++tenths) {
    meter.note(tenths / 10.0, 50 * (tenths / 90));
    EXPECT_NEAR(meter.rate(tenths / 10.0), tenths < 180 ? 0 : 50 / 9.0, 1e-6) << tenths;
  }
}

TEST(Speedometer, FallsDuringAStallAndForgetsItAfterwards) {
  Speedometer meter;
  for (int second = 0; second <= 20; ++second) meter.note(second, 100 * second);
  EXPECT_EQ(meter.rate(20), 100);
  EXPECT_LT(meter.rate(50), 25);
  for (int second = 51; second <= 60; ++second) meter.note(second, 2000 + 10 * (second - 50));
  EXPECT_EQ(meter.rate(60), 10);
}

}  // namespace
}  // namespace tessel::launch
