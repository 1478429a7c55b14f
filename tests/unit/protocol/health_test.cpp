#include "cluster/protocol/health.h"

#include <gtest/gtest.h>

#include <vector>

namespace tessel::protocol {
namespace {

/// The verdict on the first of five machines, once `change` has been made to it.
std::optional<Resource> verdict(auto change, Health usual = {}, double rate = 100) {
  usual.loop_s = 30e-6f;
  usual.written_bytes = 1e9;
  usual.round_trip_s += 1e-4f;
  std::vector<Health> machines(5, usual);
  for (std::size_t i = 0; i < machines.size(); ++i) machines[i].processors = i;
  change(machines[0]);
  const auto slowness = Baseline(machines, rate).judge(machines[0]);
  return slowness ? std::optional(slowness->resource) : std::nullopt;
}

TEST(Baseline, ADiskHangsIfItAloneStandsForLongerThanAHiccup) {
  const auto hangs = [](float own_s, float others_s) {
    const std::vector<Health> all{{.processors = 1, .stuck_s = own_s},
                                  {.processors = 2, .stuck_s = others_s},
                                  {.processors = 3, .stuck_s = others_s}};
    return Baseline(all, 10).has_hung_disk(all.front());
  };
  EXPECT_TRUE(hangs(4, 0));
  EXPECT_FALSE(hangs(3, 0));
  EXPECT_FALSE(hangs(20, 10));
}

TEST(Health, AProcessorIsSlowIfItIsCrowdedOrThrottledAndTheOthersAreNot) {
  EXPECT_EQ(verdict([](Health& one) { one.starved = 0.5; }), Resource::processor);
  EXPECT_EQ(verdict([](Health& one) { one.loop_s *= 3; }), Resource::processor);
  EXPECT_FALSE(verdict([](Health& one) { one.loop_s *= 1.5; }));
  EXPECT_FALSE(verdict([](Health& one) { one.starved = 0.97; }, {.starved = 0.9}));
  EXPECT_FALSE(verdict([](Health& one) { one = {.processors = 1, .starved = 0.9}; }));
}

TEST(Health, ADiskIsSlowOnlyForItsLoadAndOnlyIfWorkersWait) {
  const Health waiting{.disk_busy = 0.1, .held = 0.8};
  const auto busy = [](Health& one) { one.disk_busy = 1; };
  EXPECT_EQ(verdict(busy, waiting), Resource::disk);
  EXPECT_FALSE(verdict(busy, {.disk_busy = 0.1}));
  EXPECT_EQ(verdict(busy, {.disk_busy = 0.5, .held = 0.6}), Resource::disk);
  EXPECT_FALSE(verdict(busy, {.disk_busy = 0.7, .held = 0.8}));
  const auto loaded = [](Health& one) { one = {.disk_busy = 1, .written_bytes = 1e10}; };
  EXPECT_FALSE(verdict(loaded, waiting));
}

TEST(Health, OnlyTheSlowestLinkAnswersForWhatTheJobIsSeenToLose) {
  std::vector<Health> machines(5, {.round_trip_s = 1e-4F});
  machines[0].round_trip_s = 0.0051F;
  machines[1].round_trip_s = 0.0041F;
  const auto cost = [&](int machine, double slowdown) {
    return Baseline(machines, 20, slowdown).judge(machines[machine]).value_or(Slowness{}).cost;
  };
  EXPECT_NEAR(cost(0, 0), 0.2, 1e-6);
  EXPECT_NEAR(cost(0, 0.45), 0.45, 1e-6);
  EXPECT_NEAR(cost(0, 0.9), 0.8, 1e-6);
  EXPECT_NEAR(cost(1, 0.9), 0.16, 1e-6);
  EXPECT_EQ(cost(2, 0.9), 0);
}

TEST(Health, ADelayMattersOnlyToShortIterationsAndLossOnlyIfItIsThisMachines) {
  const auto distant = [](Health& one) { one.round_trip_s = 0.02; };
  EXPECT_EQ(verdict(distant), Resource::network);
  EXPECT_FALSE(verdict(distant, {}, /*rate=*/0.5));
  EXPECT_FALSE(verdict(distant, {.wake_s = 0.01}));
  const auto lossy = [](Health& one) { one = {.lost_per_s = 20, .lost_share = 0.01}; };
  EXPECT_EQ(verdict(lossy), Resource::network);
  EXPECT_FALSE(verdict(lossy, {.lost_per_s = 2, .lost_share = 0.008}));
}

TEST(Health, ReplacingOneOfManySlowMachinesGainsOnlyItsLeadOverTheRest) {
  EXPECT_EQ(unavoidable_cost({0.5, 0.5}, 0), 0);
  EXPECT_EQ(unavoidable_cost({0.3, 0.9, 0.3, 0.3, 0.3, 0.2}, 2), 0.3);
  EXPECT_EQ(unavoidable_cost({0.3, 0.9, 0.3, 0.3, 0.3, 0.2}, 6), 0);
}

}  // namespace
}  // namespace tessel::protocol
