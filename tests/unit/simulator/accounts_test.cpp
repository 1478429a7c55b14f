// Trouble that comes and goes adds up, whatever its kind, and outlasts a coordinator.
#include <gmock/gmock.h>

#include "rehearsal.h"

namespace tessel::simulator {
namespace {

using protocol::Resource;

bool works(const Rehearsal& job, int host) {
  return std::ranges::count(job.cluster.holders(), host);
}

int a_follower(const Rehearsal& job) {
  return job.cluster.holders()[job.cluster.holders()[0] == job.coordinator() ? 1 : 0];
}

void slow_spell(Rehearsal& job, int host, Resource resource, Time slow, Time well) {
  job.cluster.slow_down(host, resource);
  job.run_for(slow);
  job.cluster.slow_down(host, std::nullopt);
  job.run_for(well);
}

TEST(Accounts, AMachineThatIsSlowAThirdOfTheTimeIsReplaced) {
  for (Resource resource : {Resource::processor, Resource::disk, Resource::network}) {
    for (int seed = 0; seed < 6; ++seed) {
      SCOPED_TRACE(testing::Message() << name_of(resource) << ", seed " << seed);
      Rehearsal job(6, 3, "", seed);
      ASSERT_TRUE(job.await(Kind::saved));
      const int host = job.cluster.holders()[seed];
      for (int spells = 0; spells < 5; ++spells) slow_spell(job, host, resource, 4s, 8s);
      EXPECT_FALSE(works(job, host));
      EXPECT_EQ(job.cluster.events[Kind::resumed], 1);
    }
  }
}

TEST(Accounts, TwoShortSpellsInARowAreIgnored) {
  Rehearsal job(3, 1);
  ASSERT_TRUE(job.await(Kind::saved));
  const int host = a_follower(job);
  for (int spells = 0; spells < 2; ++spells) slow_spell(job, host, Resource::processor, 2s, 5s);
  EXPECT_EQ(job.cluster.events[Kind::straggler] + job.cluster.events[Kind::resumed], 0);
}

/// Its iterations take twice as long, so it has cost 3 s after 6.
TEST(Accounts, ANarrowLinkPaysForTheReadingsThatMissIt) {
  for (int seed = 0; seed < 6; ++seed) {
    Rehearsal job(6, 3, "", seed);
    job.run_for(10s);
    const int host = job.cluster.holders()[seed];
    job.cluster.workshop.narrow = {host};
    job.cluster.referee.slowed(host);
    job.cluster.network.set_delay(host, 20ms);
    EXPECT_FALSE(job.await(Kind::resumed, 3s)) << seed;
    EXPECT_TRUE(job.await(Kind::resumed, 7s)) << seed;
    EXPECT_FALSE(works(job, host));
  }
}

TEST(Accounts, LostPacketsCountRightAfterAnotherMachinesDeath) {
  for (const bool is_coordinator : {false, true}) {
    Rehearsal job(4, 3);
    ASSERT_TRUE(job.await(Kind::saved));
    std::vector<int> others = job.cluster.holders();
    std::erase(others, job.coordinator());
    job.cluster.hosts[is_coordinator ? job.coordinator() : others[0]].node->kill(true);
    job.cluster.workshop.lossy = {others[1]};
    ASSERT_TRUE(job.await(Kind::straggler, 20s));
    EXPECT_EQ(job.cluster.last[Kind::straggler].machine, "node" + std::to_string(others[1]));
  }
}

TEST(Accounts, AMachineWhoseWorkersAreKilledBetweenSavesIsReplaced) {
  Rehearsal job(3, 1);
  ASSERT_TRUE(job.await(Kind::saved));
  const int host = a_follower(job);
  for (int kills = 0; kills < 3; ++kills) {
    ASSERT_TRUE(works(job, host));
    job.cluster.hosts[host].node->crew.kill_a_worker();
    job.run_for(10s);
  }
  EXPECT_FALSE(works(job, host));
}

TEST(Accounts, TheyOutlastACoordinator) {
  for (int seed = 0; seed < 8; ++seed) {
    SCOPED_TRACE(seed);
    Rehearsal job(6, 3, "", seed);
    ASSERT_TRUE(job.await(Kind::saved));
    const int slow = a_follower(job);
    slow_spell(job, slow, Resource::processor, 15s, 5s);
    for (int losses = 0; losses < 2; ++losses) {
      ASSERT_FALSE(works(job, slow));
      job.kill(job.coordinator());
      ASSERT_TRUE(job.await(Kind::resumed));
      job.run_for(3s);
    }
    EXPECT_FALSE(works(job, slow));
  }
}

TEST(Accounts, AMachineThatDiesWheneverItWorksIsSeatedLast) {
  for (int seed = 0; seed < 8; ++seed) {
    SCOPED_TRACE(seed);
    Rehearsal job(6, 3, "abcabcabc", seed);
    ASSERT_TRUE(job.await(Kind::saved));
    const int lemon = a_follower(job);
    int deaths = 0;
    for (int round = 0; round < 8; ++round) {
      std::vector<int> others = job.cluster.holders();
      std::erase(others, job.coordinator());
      const int victim = works(job, lemon) ? lemon : others[round % others.size()];
      deaths += victim == lemon;
      job.kill(victim);
      ASSERT_TRUE(job.await(Kind::resumed));
      job.cluster.start_node(victim);
      job.run_for(5s);
    }
    EXPECT_LE(deaths, 2);
  }
}

TEST(Accounts, AMendedMachineWorksAgain) {
  Rehearsal job(2, 1);
  ASSERT_TRUE(job.await(Kind::saved));
  const int first = a_follower(job);
  slow_spell(job, first, Resource::processor, 15s, 600s);
  ASSERT_FALSE(works(job, first));
  slow_spell(job, a_follower(job), Resource::processor, 10s, 1s);
  EXPECT_TRUE(works(job, first));
}

TEST(Accounts, MachinesThatTakeTurnsAtBeingSlowAreLeftAlone) {
  Rehearsal job(4, 2);
  ASSERT_TRUE(job.await(Kind::saved));
  for (int turn = 0; turn < 200; ++turn)
    slow_spell(job, job.cluster.holders()[turn % 4], Resource::processor, 2s, 0s);
  EXPECT_EQ(job.cluster.events[Kind::straggler] + job.cluster.events[Kind::resumed], 0);
}

TEST(Trials, AMachineThatBecomesLastIsReplaced) {
  for (int seed = 0; seed < 6; ++seed) {
    SCOPED_TRACE(seed);
    Rehearsal job(6, 3, "", seed);
    job.run_for(10s);
    const int host = job.cluster.holders()[seed];
    job.cluster.workshop.sluggish = {host};
    EXPECT_TRUE(job.await(Kind::resumed, 10s));
    EXPECT_FALSE(job.await(Kind::resumed, 300s));
    EXPECT_FALSE(works(job, host));
  }
}

TEST(Trials, HeavyTilesAreTriedOnceAndLateAndTheirMachineIsCleared) {
  Rehearsal job(6, 3);
  ASSERT_TRUE(job.await(Kind::started));
  job.cluster.workshop.heavy = {job.cluster.holders()[0] == job.coordinator() ? 1 : 0};
  EXPECT_FALSE(job.await(Kind::straggler, 55s));
  job.run_for(1000s);
  EXPECT_EQ(job.cluster.events[Kind::resumed], 1);
  EXPECT_THAT(job.cluster.last[Kind::notice].text, testing::HasSubstr("was not slow"));
}

TEST(Trials, WithoutASpareNoMachineIsNamedOnAGuess) {
  Rehearsal job(3, 0);
  job.run_for(10s);
  job.cluster.workshop.sluggish = {1};
  EXPECT_FALSE(job.await(Kind::straggler, 300s));
}

}  // namespace
}  // namespace tessel::simulator
