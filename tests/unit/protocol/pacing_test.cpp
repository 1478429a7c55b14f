#include "cluster/protocol/pacing.h"

#include <gmock/gmock.h>

#include <cmath>
#include <utility>

namespace tessel::protocol {
namespace {

TEST(Pacer, AnyTwoIntervalsSpanTheLimitAndNoneExceedsIt) {
  Pacer pacer;
  for (double save_s : {0.0, 1e-9, 3.0, 20.0, 39.0, 50.0, 1e9, double(NAN)}) {
    for (double iteration_s : {0.0, 1.0}) {
      EXPECT_THAT(pacer.next_interval({iteration_s, save_s, save_s}),
                  testing::AllOf(testing::Ge(25), testing::Le(50)));
    }
  }
}

/// The mean time of an iteration that takes 1, where a save takes 20 and costs `interference` more
/// if it runs beside iterations.
double mean_time(double interference) {
  Pacer pacer;
  double seconds = 0, iterations = 0;
  for (std::int64_t before = 50, interval = 50; iterations < 8000;) {
    double period = interval + (before == 50 ? 20 : interference);
    seconds += period;
    iterations += interval;
    before = std::exchange(interval, pacer.next_interval({1, 20, period}));
  }
  return seconds / iterations;
}

TEST(Pacer, HidesSavesOnlyIfThatIsFaster) {
  EXPECT_LT(mean_time(0), 1.07);   // Always stopping would take 1.4.
  EXPECT_LT(mean_time(25), 1.47);  // Always hiding would take 1.86.
}

TEST(Pacer, IsNotMisledForLongByASlowSpell) {
  Pacer pacer;
  int stops = 0;
  std::int64_t before = 25, interval = 25;
  for (int save = 0; save < 300; ++save) {
    const double slowness = save >= 50 && save < 60 ? 5 : 1;
    const double period = slowness * (interval + (before == 50 ? 20 : 0));
    before = std::exchange(interval, pacer.next_interval({1, 20, period}));
    stops += interval == 50;
  }
  EXPECT_LT(stops, 35);
}

TEST(Pacer, NoPassMakesTwoIntervalsSpanLessThanTheLimit) {
  for (std::int64_t length = 1; length < 300; ++length) {
    Pacer pacer;
    for (std::int64_t at = 25, before = 25; at < 2000;) {
      const std::int64_t interval = pacer.next_interval({1, 9, 60, at % length, length, 0.1});
      ASSERT_TRUE(interval > 0 && interval <= 50 && before + interval >= 50) << length;
      at += before = interval;
    }
  }
}

TEST(Pacer, SavesAtTheEndsOfPassesIfLessIsLiveThere) {
  const auto saves = [](std::int64_t length, double share) {
    Pacer pacer;
    std::vector<std::int64_t> at{25};
    while (at.back() < 550)
      at.push_back(at.back() +
                   pacer.next_interval({1, 99, 149, at.back() % length, length, share}));
    return std::vector(at.end() - 5, at.end());
  };
  EXPECT_THAT(saves(200, 0.3), testing::ElementsAre(350, 400, 450, 500, 550));
  EXPECT_THAT(saves(30, 0.3), testing::ElementsAre(450, 480, 510, 540, 570));
  const auto without_gain = saves(30, 1);
  EXPECT_GE(without_gain.back() - without_gain.front(), 4 * 50);
}

}  // namespace
}  // namespace tessel::protocol
