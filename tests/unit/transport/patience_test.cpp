#include <gtest/gtest.h>

#include "comm/transport/pin.h"
#include "comm/transport/wait_policy.h"

namespace tessel::transport {
namespace {

using namespace std::chrono_literals;
using Way = WaitPolicy::Way;

const Clock::time_point kStart = Clock::time_point() + 1h;

TEST(WaitPolicy, SpinsOnlyOnACoreOfItsOwn) {
  const Wariness calm;
  EXPECT_EQ(WaitPolicy(1, calm).way(kStart, kStart, kStart), Way::spin);
  EXPECT_EQ(WaitPolicy(1, calm).way(kStart, kStart, kStart + 1ms), Way::yield);
  EXPECT_EQ(WaitPolicy(1, calm).way(kStart, kStart + 1ms, kStart + 1ms), Way::spin);
  EXPECT_EQ(WaitPolicy(2, calm).way(kStart, kStart, kStart), Way::yield);
  EXPECT_EQ(WaitPolicy(2, calm).way(kStart, kStart, kStart + 1s), Way::sleep);
}

TEST(WaitPolicy, SeldomYieldsToAStrangerThatStaysButForgetsOneThatLeaves) {
  Wariness wariness;
  const WaitPolicy patience(1, wariness);
  int slices_lost = 0;
  Clock::time_point now = kStart;
  for (; now < kStart + 10s; now += 200us) {
    if (patience.way(now - 1ms, now - 100us, now) != Way::yield) continue;
    wariness.note_absence(4ms, now += 4ms);
    ++slices_lost;
  }
  EXPECT_LE(slices_lost, 20);

  wariness.note_absence(4ms, now += 3s);
  EXPECT_EQ(patience.way(now, now, now + 1ms), Way::yield);
}

TEST(WaitPolicy, StaysAwakeForShortWaitsWhileWary) {
  Wariness wariness;
  wariness.note_absence(60ms, kStart);
  const WaitPolicy patience(1, wariness);
  EXPECT_EQ(patience.way(kStart, kStart, kStart + 30us), Way::yield);
  EXPECT_EQ(patience.way(kStart, kStart, kStart + 1ms), Way::sleep);
}

TEST(Wariness, AddsUpWhatDifferentWorkersLoseAtOnce) {
  Wariness wariness;
  wariness.note_absence(3ms, kStart);
  EXPECT_FALSE(wariness.is_wary(kStart));
  wariness.note_absence(3ms, kStart);
  EXPECT_TRUE(wariness.is_wary(kStart));
  EXPECT_FALSE(wariness.is_wary(kStart + 100ms));
}

TEST(Wariness, ExcusesASaveUnlessStrangersWereJustThere) {
  Wariness wariness;
  wariness.excuse_until(kStart + 1s);
  wariness.note_absence(60ms, kStart);
  EXPECT_FALSE(wariness.is_wary(kStart));
  wariness.note_absence(60ms, kStart + 1s);
  EXPECT_TRUE(wariness.is_wary(kStart + 1s));

  wariness.excuse_until(kStart + 2s);
  ASSERT_FALSE(wariness.is_wary(kStart + 1040ms));
  wariness.note_absence(10ms, kStart + 1040ms);
  EXPECT_TRUE(wariness.is_wary(kStart + 1040ms));
}

TEST(Pin, ComesLooseAndGoesBackToItsCore) {
  cpu_set_t allowed, home, now;
  ASSERT_EQ(sched_getaffinity(0, sizeof allowed, &allowed), 0);
  CPU_ZERO(&home);
  CPU_SET(sched_getcpu(), &home);
  ASSERT_EQ(sched_setaffinity(0, sizeof home, &home), 0);
  Pin pin(allowed);
  for (const bool is_loose : {false, true, true, false, true}) {
    pin.set_loose(is_loose);
    ASSERT_EQ(sched_getaffinity(0, sizeof now, &now), 0);
    EXPECT_TRUE(CPU_EQUAL(&now, is_loose ? &allowed : &home));
  }
}

TEST(WaitPolicy, StaysAwakeBesideAThreadThatSavesCheckpoints) {
  Wariness wariness;
  const WaitPolicy patience(1, wariness);
  for (Clock::time_point now = kStart; now < kStart + 10s; now += 12ms) {
    wariness.note_absence(2ms, now + 2ms);
    wariness.note_absence(2ms, now + 4ms);
    ASSERT_EQ(patience.way(now + 4ms, now + 4ms, now + 5ms), Way::yield);
  }
}

}  // namespace
}  // namespace tessel::transport
