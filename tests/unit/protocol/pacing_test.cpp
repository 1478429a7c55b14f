#include "cluster/protocol/pacing.h"

#include <gmock/gmock.h>

#include <cmath>
#include <random>

namespace tessel::protocol {
namespace {

using testing::ElementsAre;

struct Costs {
  double save_s = 0, staging_s = 0;  // While the workers stand.
  double beside_s = 1, speed = 1;    // An iteration beside a save, and the save beside iterations.
  std::int64_t pass_length = 0;
  double share_at_pass_end = 1;
};

/// A job whose iterations take a second each.
struct PacedJob {
  /// The iterations of its next saves.
  std::vector<std::int64_t> saves(int count) {
    std::vector<std::int64_t> at;
    while (std::ssize(at) < count) {
      at.push_back(gate.next_save);
      while (done < gate.next_save) iterate(1);
      save();
    }
    return at;
  }
  void iterate(double seconds) {
    meter.begin_iteration(now_s);
    meter.end_iteration(now_s += seconds);
    ++done;
  }
  void save() {
    const std::int64_t into = costs.pass_length > 0 ? done % costs.pass_length : done;
    const double share = into == 0 ? costs.share_at_pass_end : 1, began_s = now_s;
    now_s += share * costs.staging_s;
    const Pace pace = meter.end_staging(
        {done, into, costs.pass_length, std::uint64_t(1e6 * share), began_s}, now_s);
    const double length_s = share * costs.save_s;
    const double hidden_s = std::min(length_s / costs.speed, (gate.limit - done) * costs.beside_s);
    const double news_s = now_s + hidden_s + length_s - hidden_s * costs.speed;
    while (done < gate.limit && now_s < news_s) iterate(costs.beside_s);
    now_s = std::max(now_s, news_s);
    meter.note_saved(gate.next_save, news_s);
    gate = pacer.next_gate(gate, gate.next_save, pace, now_s);
  }
  std::int64_t settled_interval() {
    saves(20);
    return gate.next_save - gate.saved;
  }
  /// It goes back to its last save, and saves that again.
  void fail() {
    pacer.note_failure(now_s);
    done = gate.saved;
    gate = pacer.next_gate({gate.saved, gate.saved, gate.saved}, gate.saved, {}, now_s);
  }

  Costs costs;
  PaceMeter meter;
  std::int64_t done = 0;
  Pacer pacer;
  Gate gate = pacer.first_gate();
  double now_s = 0;
};

TEST(Pacer, ASaveIsCheapOnceItCostsAFiveHundredthOfTheWorkThatItKeeps) {
  PacedJob job;
  job.costs = {.save_s = 0.1, .staging_s = 0.0195};
  EXPECT_FALSE(job.pacer.is_cheap_to_save(49));
  job.saves(5);
  EXPECT_FALSE(job.pacer.is_cheap_to_save(9));
  EXPECT_TRUE(job.pacer.is_cheap_to_save(10));
}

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
      const Pace pace{any_time(),
                      any_time(),
                      any_time(),
                      any_time(),
                      any_time(),
                      any_time(),
                      std::int64_t(random() % 400),
                      length,
                      0.1};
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
    return PacedJob{{save_s - staging_s + 1e-9, staging_s}}.settled_interval();
  };
  EXPECT_EQ(interval(20, 20), 50);
  EXPECT_EQ(interval(20, 12), 42);
  EXPECT_EQ(interval(20, 1), 31);
  EXPECT_EQ(interval(45, 1), 25);
  EXPECT_EQ(interval(60, 1), 50);  // Most of it would show anyway.
  EXPECT_EQ(interval(0.05, 0.01), 50);
}

TEST(Pacer, StopsForASaveIfThatAndTheIterationsHinderEachOther) {
  EXPECT_EQ((PacedJob{{15, 1}}.settled_interval()), 35);
  EXPECT_EQ((PacedJob{{15, 1, 1.5, 0.55}}.settled_interval()), 50);
  EXPECT_EQ((PacedJob{{6, 1, 1.1, 0.55}}.settled_interval()), 40);
}

TEST(Pacer, TriesAgainWhatLostLongAgo) {
  PacedJob job{{15, 1, 1.5, 0.55}};
  ASSERT_EQ(job.settled_interval(), 50);
  job.costs = {15, 1};
  job.saves(270);
  EXPECT_EQ(job.settled_interval(), 35);
}

TEST(Pacer, SavesAtTheEndsOfPassesIfLessIsLiveThere) {
  const auto saves = [](std::int64_t length, double share) {
    PacedJob job{{0.01, 99, 1, 1, length, share}};
    while (job.gate.next_save < 590) job.saves(1);
    return job.saves(5);
  };
  EXPECT_THAT(saves(200, 0.3), ElementsAre(600, 650, 700, 750, 800));
  EXPECT_THAT(saves(120, 0.3), ElementsAre(600, 640, 680, 720, 760));
  EXPECT_THAT(saves(30, 0.3), ElementsAre(600, 630, 660, 690, 720));
  const auto without_gain = saves(30, 1);
  EXPECT_GE(without_gain.back() - without_gain.front(), 4 * 50);
}

TEST(Pacer, KeepsASlowDiskBusyAfterTheSmallSaveAtTheEndOfAPass) {
  const auto pass = [](double save_s, double share) {
    PacedJob job{{save_s, 1e-9, 1, 1, 200, share}};
    while (job.gate.saved < 1000) job.saves(1);
    const double began_s = job.now_s;
    const std::vector<std::int64_t> at = job.saves(8);
    return std::pair(at, job.now_s - began_s);
  };
  const auto [at, seconds] = pass(34, 16.0 / 34);
  EXPECT_THAT(at, ElementsAre(1016, 1050, 1066, 1100, 1116, 1150, 1166, 1200));
  EXPECT_NEAR(seconds, 7 * 34 + 16, 0.01);
  EXPECT_THAT(pass(34, 0.8).first, ElementsAre(1025, 1050, 1075, 1100, 1125, 1150, 1175, 1200));
}

TEST(Pacer, AfterAFailureSavesAtOnceAndDoublesFromThere) {
  PacedJob job{{0.001, 0.01}};
  job.fail();
  EXPECT_THAT(job.saves(7), ElementsAre(1, 3, 7, 15, 25, 35, 45));
  job.saves(6000);
  EXPECT_EQ(job.settled_interval(), 50);
}

TEST(Pacer, ButSkipsTheStepsThatCostMoreThanTheySave) {
  PacedJob job{{0.01, 30}};
  job.saves(3);
  job.fail();
  EXPECT_GE(job.gate.next_save - job.gate.saved, kShortestInterval);
  EXPECT_LE(job.gate.limit - job.gate.saved, 50);
  job.fail();  // Before it has saved anything new.
  const std::int64_t from = job.gate.saved;
  // No doubling follows: the next interval is half of the time that has passed since the failures.
  EXPECT_THAT(job.saves(2), ElementsAre(from + 1, from + 17));
}

TEST(Pacer, FrequentFailuresShortenTheIntervalUntilTheyCease) {
  PacedJob job{{0.01, 0.5}};
  for (int failures = 0; failures < 9; ++failures) {
    job.fail();
    for (const double end_s = job.now_s + 100; job.now_s < end_s;) job.saves(1);
  }
  EXPECT_NEAR(job.gate.next_save - job.gate.saved, std::sqrt(2 * 0.5 * 100), 2);
  job.saves(1000);
  EXPECT_EQ(job.settled_interval(), 50);
}

TEST(Pacer, ButNotBelowTheLeadThatHidesASave) {
  PacedJob job{{3.5, 0.01}};
  for (int failures = 0; failures < 9; ++failures) {
    for (const double end_s = job.now_s + 150; job.now_s < end_s;) job.saves(1);
    job.fail();
  }
  job.saves(10);
  EXPECT_EQ(job.gate.next_save - job.gate.saved, 4);
  EXPECT_EQ(job.gate.limit - job.gate.next_save, 4);
}

TEST(Pacer, KeepsToYoungsIntervalAfterAFailureUnlessThatLetsNoEpochSave) {
  PacedJob job{{0.01, 0.5}};
  for (int failures = 0; failures < 3; ++failures) {
    for (const double end_s = job.now_s + 100; job.now_s < end_s;) job.saves(1);
    job.fail();
  }
  EXPECT_GT(job.gate.next_save - job.gate.saved, 5);
  job.fail();
  EXPECT_EQ(job.gate.next_save - job.gate.saved, 1);
}

}  // namespace
}  // namespace tessel::protocol
