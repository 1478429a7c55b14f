#include "comm/transport/wait_policy.h"

#include <gtest/gtest.h>

#include "comm/transport/pin.h"

namespace tessel::transport {
namespace {

using namespace std::chrono_literals;
using Way = WaitPolicy::Way;

const Clock::time_point kStart = Clock::time_point() + 1h;

TEST(WaitPolicy, SpinsOnlyOnACoreOfItsOwn) {
  EXPECT_EQ(WaitPolicy(1).way(kStart, kStart, kStart), Way::spin);
  EXPECT_EQ(WaitPolicy(1).way(kStart, kStart, kStart + 1ms), Way::yield);
  EXPECT_EQ(WaitPolicy(1).way(kStart, kStart + 1ms, kStart + 1ms), Way::spin);
  EXPECT_EQ(WaitPolicy(2).way(kStart, kStart, kStart), Way::yield);
  EXPECT_EQ(WaitPolicy(2).way(kStart, kStart, kStart + 1s), Way::sleep);
}

TEST(WaitPolicy, SeldomYieldsToAStrangerThatStaysButForgetsOneThatLeaves) {
  WaitPolicy patience(1);
  int slices_lost = 0;
  Clock::time_point now = kStart;
  for (; now < kStart + 10s; now += 200us) {
    if (patience.way(now - 100us, now - 100us, now) != Way::yield) continue;
    patience.note_absence(now, now + 4ms);
    now += 4ms, ++slices_lost;
  }
  EXPECT_LE(slices_lost, 20);

  now += 3s;
  patience.note_absence(now, now + 4ms);
  EXPECT_EQ(patience.way(now + 4ms, now + 4ms, now + 5ms), Way::yield);
}

TEST(WaitPolicy, StaysAwakeIfItCouldMoveAwayFromAStranger) {
  WaitPolicy patience(1);
  patience.note_absence(kStart, kStart + 60ms);
  EXPECT_EQ(patience.way(kStart + 60ms, kStart + 60ms, kStart + 61ms), Way::sleep);
  patience.note_move(true);
  EXPECT_EQ(patience.way(kStart + 60ms, kStart + 60ms, kStart + 61ms), Way::yield);
}

TEST(Pin, LeavesItsCoreForAWhileAndComesBack) {
  cpu_set_t allowed, home;
  ASSERT_EQ(sched_getaffinity(0, sizeof allowed, &allowed), 0);
  if (CPU_COUNT(&allowed) < 2) GTEST_SKIP() << "there is only one core";
  Pin pin(allowed);
  EXPECT_FALSE(pin.move_on()) << "it is not pinned";

  const int core = sched_getcpu();
  CPU_ZERO(&home);
  CPU_SET(core, &home);
  ASSERT_EQ(sched_setaffinity(0, sizeof home, &home), 0);
  EXPECT_TRUE(pin.move_on());
  EXPECT_NE(sched_getcpu(), core);
  int moves = 1;
  while (pin.move_on()) ASSERT_LT(++moves, 100);
  pin.go_home();
  EXPECT_EQ(sched_getcpu(), core);
  sched_setaffinity(0, sizeof allowed, &allowed);
}

TEST(WaitPolicy, StaysAwakeBesideAThreadThatSavesCheckpoints) {
  WaitPolicy patience(1);
  for (Clock::time_point now = kStart; now < kStart + 10s; now += 12ms) {
    patience.note_absence(now, now + 2ms);
    patience.note_absence(now + 2ms, now + 4ms);
    ASSERT_EQ(patience.way(now + 4ms, now + 4ms, now + 100ms), Way::yield);
  }
}

}  // namespace
}  // namespace tessel::transport
