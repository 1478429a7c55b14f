// A silent machine is given up in about a second if another cannot reach it either.
#include "rehearsal.h"

namespace tessel::simulator {
namespace {

int a_follower(const Rehearsal& job) {
  return job.cluster.holders()[job.cluster.holders()[0] == job.coordinator() ? 1 : 0];
}

void freeze_for(Rehearsal& job, int host, Time duration) {
  job.cluster.hosts[host].node->freeze();
  job.run_for(duration);
  job.cluster.hosts[host].node->thaw();
}

TEST(Silence, AnyMachineThatLosesPowerIsGivenUpInAboutASecond) {
  for (int machines : {2, 3, 6}) {
    for (int seed = 0; seed < 2 * machines; ++seed) {
      SCOPED_TRACE(testing::Message() << machines << " machines, seed " << seed);
      Rehearsal job(machines, 2, "", seed);
      ASSERT_TRUE(job.await(Kind::saved));
      job.cluster.hosts[job.cluster.holders()[seed % machines]].node->kill(true);
      EXPECT_TRUE(job.await(Kind::failed, 1700ms));
      EXPECT_TRUE(job.await(Kind::resumed, 2s));
      EXPECT_EQ(job.cluster.events[Kind::failed], 1);
    }
  }
}

TEST(Silence, ADeadSpareDoesNotHoldUpTheRecovery) {
  Rehearsal job(6, 3, "abcabcabc");
  ASSERT_TRUE(job.await(Kind::saved));
  for (int host = (job.coordinator() + 1) % 3; host < 9; host += 3)
    job.cluster.hosts[host].node->kill(true);
  EXPECT_TRUE(job.await(Kind::resumed, 2500ms));
}

TEST(Silence, OneMachinesWordIsNotEnough) {
  for (int seat = 0; seat < 6; ++seat) {
    Rehearsal job(6, 3);
    ASSERT_TRUE(job.await(Kind::saved));
    const int host = job.cluster.holders()[seat];
    if (host == job.coordinator()) continue;
    job.cluster.network.deafen(job.coordinator(), host);
    EXPECT_FALSE(job.await(Kind::failed, 4s));
  }
}

TEST(Silence, WithoutASpareThereIsNoHaste) {
  Rehearsal job(4, 0);
  ASSERT_TRUE(job.await(Kind::saved));
  for (int host = 0; host < 4; ++host) {
    freeze_for(job, host, 4s);
    job.run_for(2s);
  }
  EXPECT_EQ(job.cluster.events[Kind::failed], 0);
}

TEST(Silence, FalseAlarmsMakeTheJobPatient) {
  for (const bool strikes_coordinator : {false, true}) {
    Rehearsal job(4, 8);
    ASSERT_TRUE(job.await(Kind::saved));
    for (int spells = 0; spells < 6; ++spells) {
      freeze_for(job, strikes_coordinator ? job.coordinator() : a_follower(job), 2200ms);
      job.run_for(10s);
    }
    EXPECT_GE(job.cluster.events[Kind::failed], 1);
    EXPECT_LE(job.cluster.events[Kind::failed], 2);
  }
}

TEST(Sleepers, OneIsReplacedAfterHundredsOfIterationsAndOnlyOnce) {
  Rehearsal job(3, 3);
  job.run_for(10s);
  job.cluster.workshop.hangs_use_files = false;
  for (int host = 0; host < 6; ++host) job.cluster.workshop.hangs[host] = 30s;
  EXPECT_FALSE(job.await(Kind::failed, 7s));
  EXPECT_TRUE(job.await(Kind::resumed, 5s));
  EXPECT_FALSE(job.await(Kind::failed, 300s));
}

}  // namespace
}  // namespace tessel::simulator
