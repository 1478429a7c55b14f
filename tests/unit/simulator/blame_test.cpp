// Trouble of one machine costs that machine, and never the job.
#include "rehearsal.h"

namespace tessel::simulator {
namespace {

bool works(const Rehearsal& job, int host) {
  return std::ranges::count(job.cluster.holders(), host);
}

void kill_a_worker(Rehearsal& job) {
  job.cluster.hosts[job.cluster.holders()[0]].node->crew.kill_a_worker();
}

TEST(Blame, MachinesWithoutTheInputGiveWayToSpares) {
  for (int unable = 1; unable <= 4; ++unable) {
    Rehearsal job(9, unable);
    ASSERT_TRUE(job.await(Kind::saved));
    for (int i = 0; i < unable; ++i) job.cluster.workshop.unable.insert(job.cluster.holders()[i]);
    kill_a_worker(job);
    ASSERT_TRUE(job.await(Kind::resumed)) << unable;
    EXPECT_TRUE(unable > 2 || job.cluster.events[Kind::paused] == 0);
  }
}

TEST(Blame, AMachineWhoseWorkersKeepBeingKilledGivesWayToASpare) {
  for (int spares : {0, 1}) {
    Rehearsal job(2, spares);
    ASSERT_TRUE(job.await(Kind::saved));
    const int host = job.cluster.holders()[0];
    for (int kills = 0; kills < 3; ++kills) {
      ASSERT_TRUE(works(job, host));
      job.cluster.hosts[host].node->crew.kill_a_worker();
      ASSERT_TRUE(job.await(Kind::resumed));
    }
    EXPECT_EQ(works(job, host), spares == 0);
    EXPECT_EQ(job.cluster.events[Kind::paused], 0);
  }
}

TEST(Blame, ASickMachineGivesWayEvenToASpareThatWasOnceSick) {
  Rehearsal job(2, 1);
  job.cluster.workshop.iteration_time = 100ms;
  for (int round = 0; round < 6; ++round) {
    ASSERT_TRUE(job.await(Kind::saved) && job.await(Kind::saved));
    const int host = job.cluster.holders()[round % 2];
    job.cluster.workshop.sick = {host};
    job.cluster.hosts[host].node->crew.crash_a_worker();
    ASSERT_TRUE(job.await(Kind::resumed));
    ASSERT_FALSE(works(job, host)) << round;
  }
}

TEST(Blame, ACrashThatFollowsTheRanksToASpareEndsTheJob) {
  Rehearsal job(3, 4);
  ASSERT_TRUE(job.await(Kind::saved));
  for (int host = 0; host < 7; ++host) job.cluster.workshop.sick.insert(host);
  kill_a_worker(job);
  job.run_for(30s);
  ASSERT_TRUE(job.cluster.outcome);
  EXPECT_EQ(job.cluster.outcome->status, ExitStatus::bug);
}

TEST(Blame, AMachineBehindAFirewallIsLeftOutAndNotItsWard) {
  for (int seat = 0; seat < 4; ++seat) {
    Rehearsal job(4, 1);
    ASSERT_TRUE(job.await(Kind::saved));
    const int host = job.cluster.holders()[seat];
    job.cluster.workshop.walled = {host};
    ASSERT_TRUE(job.await(Kind::resumed));
    EXPECT_FALSE(works(job, host));
    EXPECT_EQ(job.cluster.events[Kind::failed], 1);
    EXPECT_EQ(job.cluster.events[Kind::paused], 0);
  }
}

TEST(Blame, WithoutASpareTheSameMachinesAreTriedAgain) {
  for (const auto fault : {&Workshop::unable, &Workshop::walled}) {
    Rehearsal job(2, 0);
    ASSERT_TRUE(job.await(Kind::saved));
    job.cluster.workshop.*fault = {1};
    kill_a_worker(job);
    ASSERT_TRUE(job.await(Kind::paused));
    EXPECT_NE(job.cluster.last[Kind::paused].text.find("node1"), std::string::npos);
    job.run_for(30s);
    job.cluster.workshop.*fault = {};
    EXPECT_TRUE(job.await(Kind::resumed));
  }
}

TEST(Blame, AMachineWhoseWorkerHangsOnItsDiskIsReplaced) {
  Rehearsal job(2, 1);
  ASSERT_TRUE(job.await(Kind::saved));
  const int host = job.cluster.holders()[0];
  job.cluster.workshop.hangs[host] = 100h;
  ASSERT_TRUE(job.await(Kind::resumed, 150s));
  EXPECT_FALSE(works(job, host));
  EXPECT_TRUE(job.await(Kind::saved));
}

TEST(Blame, AFileServerThatIsSlowForAllIsWaitedFor) {
  for (int spares : {0, 2}) {
    Rehearsal job(2, spares);
    ASSERT_TRUE(job.await(Kind::saved));
    for (int host = 0; host < 2 + spares; ++host) job.cluster.workshop.hangs[host] = 300s;
    job.run_for(400s);
    EXPECT_EQ(job.cluster.events[Kind::failed], spares == 0 ? 0 : 2);
    EXPECT_FALSE(job.await(Kind::failed, 700s));
    EXPECT_EQ(job.cluster.events[Kind::paused], 0);
  }
}

}  // namespace
}  // namespace tessel::simulator
