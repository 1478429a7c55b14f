#include "transport/patience.h"

#include <gtest/gtest.h>

namespace tessel::transport {
namespace {

using namespace std::chrono_literals;
using Way = Patience::Way;

const Clock::time_point kStart = Clock::time_point() + 1h;

TEST(Patience, SpinsOnlyOnACoreOfItsOwn) {
  EXPECT_EQ(Patience(1).way(kStart, kStart), Way::spin);
  EXPECT_EQ(Patience(1).way(kStart, kStart + 1ms), Way::yield);
  EXPECT_EQ(Patience(2).way(kStart, kStart), Way::yield);
  EXPECT_EQ(Patience(2).way(kStart, kStart + 1s), Way::sleep);
}

TEST(Patience, SeldomYieldsToAStrangerThatStaysButForgetsOneThatLeaves) {
  Patience patience(1);
  int slices_lost = 0;
  Clock::time_point now = kStart;
  for (; now < kStart + 10s; now += 200us) {
    if (patience.way(now - 100us, now) != Way::yield) continue;
    patience.note_yield(now, now + 4ms);
    ++slices_lost;
  }
  EXPECT_LE(slices_lost, 10);

  for (now += 2s; now < kStart + 13s; now += 200us) patience.note_yield(now, now + 1us);
  patience.note_yield(now, now + 4ms);
  EXPECT_EQ(patience.way(now + 19ms, now + 20ms), Way::yield);
}

}  // namespace
}  // namespace tessel::transport
