#include "cluster/protocol/pacing.h"

#include <gmock/gmock.h>

#include <cmath>
#include <random>

namespace tessel::protocol {
namespace {

using testing::ElementsAre;

/// A job whose iterations take a second each.
struct PacedJob {
  /// The iterations of its next saves.
  std::vector<std::int64_t> saves(int count) {
    std::vector<std::int64_t> at;
    while (std::ssize(at) < count) {
      at.push_back(gate.next_save);
      now_s += gate.next_save - gate.saved;
      if (pace.pass_length > 0) pace.into_pass = gate.next_save % pace.pass_length;
      gate = pacer.next_gate(gate, gate.next_save, pace, now_s);
    }
    return at;
  }
  std::int64_t settled_interval() {
    saves(20);
    return gate.next_save - gate.saved;
  }
  /// It goes back to its last save, and saves that again.
  void fail() {
    pacer.note_failure(now_s);
    gate = pacer.next_gate({gate.saved, gate.saved, gate.saved}, gate.saved, {}, now_s);
  }

  Pace pace;
  Pacer pacer;
  Gate gate = pacer.first_gate();
  double now_s = 0;
};

TEST(Pacer, NoSaveIsNamedThatAWorkerMayHavePassedAndNoLimitExceedsThePromise) {
  std::mt19937 random(1);
  const double times[] = {0, 1e-9, 0.1, 1, 3, 20, 39, 50, 1e9, NAN, INFINITY};
  const auto any_time = [&] { return times[random() % std::size(times)]; };
  for (std::int64_t length = 0; length < 300; ++length) {
    PacedJob job;
    for (int save = 0; save < 200; ++save) {
      if (random() % 20 == 0) job.fail();
      const Gate last = job.gate;
      const bool is_hastened = random() % 4 == 0;
      const std::int64_t saved =
          last.next_save - is_hastened * (random() % (last.next_save - last.saved));
      const Pace pace{any_time(), any_time(), any_time(), any_time(), std::int64_t(random() % 400),
                      length,     0.1};
      const Gate gate = job.gate =
          job.pacer.next_gate(last, saved, pace, job.now_s += random() % 9);
      ASSERT_GE(gate.next_save, std::max(last.limit, saved + 1));
      ASSERT_LE(gate.next_save, gate.limit);
      ASSERT_LE(gate.limit, saved + 50);
    }
  }
}

TEST(Pacer, BeginsASaveEarlyOnlyByTheTimeInWhichTheCoresWouldBeIdle) {
  const auto interval = [](double save_s, double staging_s) {
    return PacedJob{{1, save_s, staging_s}}.settled_interval();
  };
  EXPECT_EQ(interval(20, 20), 50);
  EXPECT_EQ(interval(20, 12), 42);
  EXPECT_EQ(interval(20, 1), 31);
  EXPECT_EQ(interval(45, 1), 25);
  EXPECT_EQ(interval(60, 1), 50);  // Most of it would show anyway.
  EXPECT_EQ(interval(0.05, 0.01), 50);
}

TEST(Pacer, SavesAtTheEndsOfPassesIfLessIsLiveThere) {
  const auto saves = [](std::int64_t length, double share) {
    PacedJob job{{1, 99, 99, 0, 0, length, share}};
    while (job.gate.next_save < 590) job.saves(1);
    return job.saves(5);
  };
  EXPECT_THAT(saves(200, 0.3), ElementsAre(600, 650, 700, 750, 800));
  EXPECT_THAT(saves(120, 0.3), ElementsAre(600, 640, 680, 720, 760));
  EXPECT_THAT(saves(30, 0.3), ElementsAre(600, 630, 660, 690, 720));
  const auto without_gain = saves(30, 1);
  EXPECT_GE(without_gain.back() - without_gain.front(), 4 * 50);
}

TEST(Pacer, AfterAFailureSavesAtOnceAndDoublesFromThere) {
  PacedJob job{{1, 0.01, 0.01}};
  job.fail();
  EXPECT_THAT(job.saves(7), ElementsAre(1, 3, 7, 15, 31, 63, 113));
}

TEST(Pacer, ButSkipsTheStepsThatCostMoreThanTheySave) {
  PacedJob job{{1, 30, 30}};
  job.saves(3);
  job.fail();
  const std::int64_t from = job.gate.saved;
  EXPECT_THAT(job.saves(2), ElementsAre(from + 1, from + 51));
}

TEST(Pacer, FrequentFailuresShortenTheIntervalUntilTheyCease) {
  PacedJob job{{1, 0.5, 0.5}};
  for (int failures = 0; failures < 9; ++failures) {
    job.fail();
    for (const double end_s = job.now_s + 100; job.now_s < end_s;) job.saves(1);
  }
  EXPECT_NEAR(job.gate.next_save - job.gate.saved, std::sqrt(2 * 0.5 * 100), 2);
  job.saves(1000);
  EXPECT_EQ(job.settled_interval(), 50);
}

}  // namespace
}  // namespace tessel::protocol
