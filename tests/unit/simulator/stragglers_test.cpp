#include "rehearsal.h"

namespace tessel::simulator {
namespace {

using protocol::Resource;
constexpr Resource kResources[] = {Resource::processor, Resource::disk, Resource::network};

/// Iterations saved in the next ten seconds.
std::int64_t speed_of(Rehearsal& job) {
  const std::int64_t before = job.cluster.memory.witnessed.iteration;
  job.run_for(10s);
  return job.cluster.memory.witnessed.iteration - before;
}

bool works(const Rehearsal& job, int host) {
  return std::ranges::count(job.cluster.holders(), host);
}

TEST(Stragglers, AnyWorkingMachineIsNamedAndReplacedWithoutAFailure) {
  for (Resource resource : kResources) {
    for (int seed = 0; seed < 12; ++seed) {  // So each seat twice, the coordinator's too.
      SCOPED_TRACE(testing::Message() << name_of(resource) << ", seed " << seed);
      Rehearsal job(6, 3, "", seed);
      ASSERT_TRUE(job.await(Kind::saved));
      const std::int64_t healthy = speed_of(job);
      const int slow = job.cluster.holders()[seed % 6];
      job.cluster.slow_down(slow, resource);
      job.run_for(20s);
      EXPECT_GE(speed_of(job), healthy - 50);
      EXPECT_FALSE(works(job, slow));
      EXPECT_TRUE(works(job, job.coordinator()) ||
                  (resource == Resource::disk && slow == job.coordinator()));
      EXPECT_EQ(job.cluster.last[Kind::straggler].machine, "node" + std::to_string(slow));
      EXPECT_EQ(job.cluster.last[Kind::straggler].resource, resource);
      EXPECT_EQ(job.cluster.events[Kind::resumed], 1);
      EXPECT_EQ(job.cluster.events[Kind::failed], 0);
    }
  }
}

TEST(Stragglers, AJobThatHasNotSavedYetDoesSoBeforeASwap) {
  for (int seed = 0; seed < 8; ++seed) {
    SCOPED_TRACE(seed);
    Rehearsal job(4, 1, "", seed);
    job.cluster.workshop.iteration_time = 500ms;
    ASSERT_TRUE(job.await(Kind::started));
    const int slow = job.cluster.holders()[seed % 4];
    job.cluster.slow_down(slow, Resource::processor);
    ASSERT_TRUE(job.await(Kind::resumed));
    EXPECT_GT(job.cluster.last[Kind::resumed].iteration, 0);
    EXPECT_FALSE(works(job, slow));
  }
}

TEST(Stragglers, ACoordinatorThatLosesLargePacketsResigns) {
  for (int seed = 0; seed < 24; ++seed) {
    SCOPED_TRACE(seed);
    Rehearsal job(2 + seed % 4, 1 + seed / 4 % 2, "", seed);
    ASSERT_TRUE(job.await(Kind::saved));
    if (seed >= 8) {  // A successor is less often the one that prints.
      const int first = job.coordinator();
      job.kill(first);
      job.cluster.start_node(first);
      job.run_for(30s);
    }
    const int deaf = job.coordinator();
    job.cluster.network.lose_large_packets(deaf);
    job.run_for(150s);
    EXPECT_GT(speed_of(job), 0);
    EXPECT_FALSE(works(job, deaf));
  }
}

TEST(Stragglers, WithoutASpareSuchACoordinatorPausesTheJob) {
  int named = 0;
  for (int seed = 0; seed < 24; ++seed) {
    SCOPED_TRACE(seed);
    Rehearsal job(2 + seed % 4, 0, "", seed);
    ASSERT_TRUE(job.await(Kind::saved));
    const std::string advice = "MTU, first on machine node" + std::to_string(job.coordinator());
    job.cluster.network.lose_large_packets(job.coordinator());
    job.run_for(1600s);
    ASSERT_TRUE(job.cluster.outcome);
    EXPECT_EQ(job.cluster.outcome->status, ExitStatus::try_later);
    named += job.cluster.outcome->message.find(advice) != std::string::npos;
  }
  EXPECT_GT(named, 0);  // The other jobs stall, and say that.
}

// An open bug. tests/faults/test_simulator.py runs this, and expects it to fail.
TEST(Stragglers, AJobEndsIfAllItsMachinesLoseLargePackets) {
  for (int seed = 0; seed < 8; ++seed) {
    Rehearsal job(4, 1, "", seed);
    ASSERT_TRUE(job.await(Kind::saved));
    for (int host = 0; host < 5; ++host) job.cluster.network.lose_large_packets(host);
    job.run_for(1600s);
    EXPECT_TRUE(job.cluster.outcome) << "it never ends";
  }
}

TEST(Stragglers, ASlowOrLostSpareCostsNothing) {
  for (Resource resource : kResources) {
    for (int spares : {1, 2, 3}) {
      Rehearsal job(2, spares);
      ASSERT_TRUE(job.await(Kind::saved));
      const std::int64_t healthy = speed_of(job);
      int spare = 0;
      while (works(job, spare)) ++spare;
      job.cluster.slow_down(spare, resource);
      EXPECT_GE(speed_of(job), healthy - 50);
      job.kill(spare);
      EXPECT_GE(speed_of(job), healthy - 50);
      EXPECT_EQ(job.cluster.events[Kind::resumed] + job.cluster.events[Kind::straggler], 0);
    }
  }
}

std::vector<int> spares_of(const Rehearsal& job) {
  std::vector<int> spares;
  for (int host = 0; host < std::ssize(job.cluster.hosts); ++host) {
    if (job.cluster.hosts[host].up() && !works(job, host)) spares.push_back(host);
  }
  return spares;
}

// A save needs a majority, so this bound is exact. Voting slow spares out would lift it, but then
// the job would survive fewer losses.
TEST(Stragglers, SlowSparesDelaySavesOnlyIfTheyAreHalfOfAllTheMachines) {
  for (int machines : {2, 3, 4}) {
    for (int spares = 1; spares <= 6; ++spares) {
      Rehearsal job(machines, spares);
      ASSERT_TRUE(job.await(Kind::saved));
      const std::int64_t healthy = speed_of(job);
      for (int slow = 0; int spare : spares_of(job)) {
        SCOPED_TRACE(testing::Message()
                     << machines << " and " << spares << ", " << ++slow << " slow");
        job.cluster.hosts[spare].drive.slowdown = 3000;
        job.run_for(5s);
        EXPECT_EQ(speed_of(job) >= healthy - 50, 2 * slow < machines + spares);
      }
    }
  }
}

// Three or five holders may have to be at certain places in the line, to be a third of it apart.
TEST(Stragglers, WhicheverMachineIsHandedTheJobNoLostSpareRestartsAWorker) {
  for (int seed = 0; seed < 200; ++seed) {
    const int machines = std::array{2, 4, 6, 7, 8}[seed % 5], spares = 1 + seed / 5 % 4;
    const std::string racks =
        std::string("abcabcabcabc").substr(0, seed % 3 ? 0 : machines + spares);
    SCOPED_TRACE(testing::Message() << machines << " and " << spares << ", seed " << seed);
    Rehearsal job(machines, spares, racks, seed);
    ASSERT_TRUE(job.await(Kind::saved));
    EXPECT_TRUE(works(job, job.coordinator()));
    job.cluster.kill_nodes(false);
    job.cluster.client->kill(false);
    job.cluster.start_client();
    for (int host = 0; host < machines + spares; ++host) job.cluster.start_node(host);
    ASSERT_TRUE(job.await(Kind::resumed));
    for (int spare : spares_of(job)) {
      job.kill(spare);
      EXPECT_FALSE(job.await(Kind::resumed, 3s));
    }
  }
}

TEST(Stragglers, WithoutASpareItIsSaidOnceAndOneThatJoinsIsUsed) {
  Rehearsal job(3, 0);
  ASSERT_TRUE(job.await(Kind::saved));
  job.cluster.slow_down(1, Resource::disk);
  job.run_for(100s);
  EXPECT_EQ(job.cluster.events[Kind::straggler], 1);
  EXPECT_NE(job.cluster.last[Kind::straggler].text.find("No spare"), std::string::npos);
  EXPECT_EQ(job.cluster.events[Kind::resumed], 0);
  job.cluster.start_node(job.cluster.add_host());
  EXPECT_TRUE(job.await(Kind::resumed, 10s));
  EXPECT_FALSE(works(job, 1));
}

TEST(Stragglers, OneThatIsNeededAndSlowToPromiseIsNoPause) {
  Rehearsal job(3, 0);
  ASSERT_TRUE(job.await(Kind::saved));
  job.cluster.slow_down(1, Resource::disk);
  ASSERT_TRUE(job.await(Kind::straggler));
  job.cluster.hosts[1].drive.slowdown = 4000;  // Four seconds for each sync.
  job.cluster.hosts[0].node->crew.kill_a_worker();
  EXPECT_FALSE(job.await(Kind::paused, 20s));
  EXPECT_EQ(job.cluster.events[Kind::failed], 1);
}

TEST(Stragglers, AClientThatIsSlowToSyncItsVoteStillBreaksATie) {
  Rehearsal job(2, 0);
  ASSERT_TRUE(job.await(Kind::saved));
  job.kill(1);
  job.cluster.start_node(job.cluster.add_host());
  const Epoch first = job.cluster.referee.latest_epoch();
  while (job.cluster.referee.latest_epoch() == first) job.clock.step();
  const Epoch second = job.cluster.referee.latest_epoch();
  job.cluster.client->freeze();
  job.run_for(20s);
  job.cluster.client->thaw();
  EXPECT_TRUE(job.await(Kind::resumed, 5s));
  EXPECT_EQ(job.cluster.referee.begun_epoch(), second);  // Another would need another sync.
}

/// Halves the speed of a machine for 3 s, which wastes 1.5 s.
void hiccup(Rehearsal& job, int host, Time calm) {
  job.cluster.slow_down(host, Resource::processor);
  job.run_for(3s);
  job.cluster.slow_down(host, std::nullopt);
  job.run_for(calm);
}

TEST(Stragglers, HiccupsThatWasteATwentiethAreIgnoredForEver) {
  for (int seat = 0; seat < 3; ++seat) {
    Rehearsal job(3, 1, "", 1 + seat, 500'000);
    ASSERT_TRUE(job.await(Kind::saved));
    for (int hiccups = 0; hiccups < 60; ++hiccups) hiccup(job, job.cluster.holders()[seat], 27s);
    EXPECT_EQ(job.cluster.events[Kind::straggler] + job.cluster.events[Kind::resumed], 0);
  }
}

TEST(Stragglers, FrequentHiccupsAreIgnoredUntilTheyHaveCostASwap) {
  for (int seat = 0; seat < 3; ++seat) {
    Rehearsal job(3, 1, "", 1 + seat);
    ASSERT_TRUE(job.await(Kind::saved));
    const int host = job.cluster.holders()[seat];
    for (int hiccups = 0; hiccups < 2; ++hiccups) hiccup(job, host, 5s);
    EXPECT_EQ(job.cluster.events[Kind::straggler] + job.cluster.events[Kind::resumed], 0);
    for (int hiccups = 2; hiccups < 10; ++hiccups) hiccup(job, host, 5s);
    EXPECT_EQ(job.cluster.events[Kind::straggler], 1);
    EXPECT_EQ(job.cluster.events[Kind::resumed], 1);
    EXPECT_FALSE(works(job, host));
  }
}

TEST(Stragglers, SwapsThatCureNothingBecomeRare) {
  Rehearsal job(3, 30);
  ASSERT_TRUE(job.await(Kind::saved));
  for (int second = 0; second < 300; ++second) {  // The slowness follows the tiles.
    job.cluster.workshop.crowded = {job.cluster.holders()[1]};
    job.run_for(1s);
  }
  EXPECT_GE(job.cluster.events[Kind::resumed], 2);
  EXPECT_LE(job.cluster.events[Kind::resumed], 7);
}

TEST(Stragglers, AJobThatIsNearlyDoneKeepsItsMachines) {
  Rehearsal job(3, 1, "", 1, 320);
  ASSERT_TRUE(job.await(Kind::started));
  job.cluster.slow_down(job.cluster.holders()[1], Resource::processor);
  ASSERT_TRUE(job.await(Kind::straggler));
  EXPECT_FALSE(job.await(Kind::resumed, 3s));
}

}  // namespace
}  // namespace tessel::simulator
