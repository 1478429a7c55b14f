// What the client remembers, what rests on that, and the archive. The referee forbids any step back
// that is not excused, and any news or vote that the client has not synced.
#include <gmock/gmock.h>

#include "rehearsal.h"

namespace tessel::simulator {
namespace {

using testing::HasSubstr;

class Memory : public testing::Test, protected Rehearsal {
 protected:
  Memory() : Rehearsal(2, 1) {}

  /// Starts again, before anything has happened.
  void use_archive(std::int64_t period_s) {
    shape.job.archive = "archive";
    shape.job.archive_period_s = period_s;
    restart();
  }
  void restart(protocol::Consent consent = {}) {
    cluster.kill_nodes(true);
    cluster.client->kill(true);
    cluster.outcome.reset();
    cluster.start_client(consent);
    for (int host = 0; host < 3; ++host) cluster.start_node(host);
  }
  void replace_machines(protocol::Consent consent = {}) {
    for (Cluster::Host& host : cluster.hosts) host.drive.contents = {};
    if (consent.given) cluster.referee.excuse_going_back();
    restart(consent);
  }
  void stop() {
    cluster.client->watcher.stop();
    while (cluster.client->alive()) run_for(100ms);
  }
  std::vector<CheckpointId> archived() const { return cluster.workshop.archive.whole(2); }
  std::int64_t resumed_from() {
    return await(Kind::resumed) ? cluster.last[Kind::resumed].iteration : -1;
  }
};

TEST_F(Memory, NewMachinesDoNotBeginAJobThatOthersHaveBegun) {
  ASSERT_TRUE(await(Kind::started));
  replace_machines();
  ASSERT_TRUE(await(Kind::paused));
  EXPECT_THAT(cluster.last[Kind::paused].text, HasSubstr("--accept-older"));
}

TEST_F(Memory, TheyDoIfItWasStoppedWithNothingSaved) {
  while (cluster.referee.begun_epoch() == Epoch{}) clock.step();
  stop();
  replace_machines();
  EXPECT_TRUE(await(Kind::started));
  EXPECT_EQ(cluster.events[Kind::paused], 0);
}

TEST_F(Memory, TheJobsOwnMachinesConfirmNoStopIfTheirDisksAreErased) {
  ASSERT_TRUE(await(Kind::saved));
  replace_machines();
  ASSERT_TRUE(await(Kind::paused));
  stop();
  EXPECT_THAT(cluster.outcome->message, testing::StartsWith(protocol::kForgetfulStop));
}

TEST_F(Memory, AnOldDirectoryAnnouncesNoSaveUntilItHasCaughtUp) {
  ASSERT_TRUE(await(Kind::saved));
  const protocol::Memory old = cluster.memory;
  run_for(5s);
  const std::int64_t announced = cluster.told_saved;
  cluster.client->kill(true);
  cluster.memory = old;
  cluster.told_saved = 0;  // Its events were not synced.
  restart();
  ASSERT_TRUE(await(Kind::saved));
  EXPECT_GE(cluster.last[Kind::saved].iteration, announced);
}

TEST_F(Memory, NoWorkerStartsWhileTheClientCannotRememberThat) {
  while (cluster.referee.latest_epoch() == Epoch{}) clock.step();
  cluster.client->kill(true);
  run_for(100s);
  EXPECT_EQ(cluster.referee.begun_epoch(), Epoch{});
  cluster.start_client();
  EXPECT_TRUE(await(Kind::saved));
}

TEST_F(Memory, SavesWaitForRoomAndTheUserIsToldWhy) {
  ASSERT_TRUE(await(Kind::saved));
  cluster.is_directory_full = true;
  EXPECT_FALSE(await(Kind::saved, 10s));
  EXPECT_THAT(cluster.last[Kind::notice].text, HasSubstr("is full"));
  cluster.is_directory_full = false;
  run_for(2s);
  EXPECT_GT(cluster.last[Kind::saved].iteration, 400);
}

TEST_F(Memory, AStopProvesTheArchiveOnlyUntilTheJobGoesOn) {
  use_archive(600);
  ASSERT_TRUE(await(Kind::saved));
  stop();
  replace_machines();
  EXPECT_EQ(resumed_from(), archived().back().iteration);
  replace_machines();
  EXPECT_TRUE(await(Kind::paused));
}

TEST_F(Memory, ConsentTriesTheArchivedCheckpointsInTurnAndKeepsTheGoodOne) {
  use_archive(2);
  while (archived().size() < 2) run_for(100ms);
  const std::vector<CheckpointId> before = archived();
  cluster.workshop.archive.damage(before.back());
  replace_machines({.given = true});
  EXPECT_EQ(resumed_from(), before.front().iteration);
  while (archived().back() == before.back()) run_for(10ms);
  EXPECT_THAT(archived(), testing::Contains(before.front()));
}

TEST_F(Memory, ASavedCheckpointOutlivesAnAttemptOnADamagedArchive) {
  use_archive(600);
  run_for(20s);
  stop();
  cluster.workshop.archive.damage(archived().back());
  shape.job.archive.clear();
  replace_machines({.given = true});
  ASSERT_TRUE(await(Kind::saved));
  stop();
  const std::int64_t saved = cluster.memory.witnessed.iteration;

  shape.job.archive = "archive";
  cluster.memory.witnessed.iteration += 25;  // So the archive is tried, with consent.
  cluster.referee.excuse_going_back();
  restart({.given = true});
  EXPECT_EQ(resumed_from(), saved);
}

TEST_F(Memory, ConsentWaitsForAnArchiveThatDoesNotAnswer) {
  use_archive(0);
  run_for(5s);
  cluster.workshop.archive.hangs = true;
  replace_machines({.given = true});
  EXPECT_FALSE(await(Kind::resumed, 60s));
  EXPECT_THAT(cluster.last[Kind::notice].text, HasSubstr("another --archive"));
}

TEST_F(Memory, AnArchiveThatHangsCostsOneWait) {
  use_archive(0);
  ASSERT_TRUE(await(Kind::saved));
  cluster.workshop.archive.hangs = true;
  run_for(150s);
  EXPECT_GT(cluster.last[Kind::saved].iteration, 1000);
  EXPECT_THAT(cluster.last[Kind::notice].text, HasSubstr("has not answered"));
  EXPECT_EQ(cluster.events[Kind::failed], 0);
}

TEST_F(Memory, NeitherRecoveriesNorNewCoordinatorsPutOffTheArchive) {
  use_archive(20);
  for (int round = 0; round < 10; ++round) {
    ASSERT_TRUE(await(Kind::saved));
    run_for(3s);
    const int host = coordinator();
    kill(host);
    cluster.start_node(host);
    ASSERT_TRUE(await(Kind::resumed));
  }
  EXPECT_FALSE(archived().empty());
}

TEST_F(Memory, AStopReachesTheSuccessorOfAFrozenCoordinator) {
  ASSERT_TRUE(await(Kind::saved));
  cluster.hosts[coordinator()].node->freeze();
  stop();
  EXPECT_THAT(cluster.outcome->message, HasSubstr("was stopped with iteration"));
}

/// The coordinator and the client are cut off from a majority, just before a stop.
class Minority : public testing::Test, protected Rehearsal {
 protected:
  Minority() : Rehearsal(2, 3) {
    await(Kind::saved);
    const int lone = coordinator();
    for (int host = 0; host < 5; ++host) {
      if (host == lone) continue;
      cluster.network.cut(host, lone, Network::Cut::drops);
      cluster.network.cut(host, Cluster::kClientHost, Network::Cut::drops);
    }
    cluster.client->watcher.stop();
  }
  std::string message() {
    while (!cluster.outcome) run_for(10ms);
    return cluster.outcome->message;
  }
};

TEST_F(Minority, CannotConfirmAStop) { EXPECT_THAT(message(), HasSubstr("not stopped yet")); }

TEST_F(Minority, KeepsTheWishUntilTheOthersAreBack) {
  run_for(9s);
  cluster.network.mend_all();
  EXPECT_THAT(message(), HasSubstr("was stopped with iteration"));
  run_for(200ms);
  EXPECT_LE(std::ranges::count_if(cluster.hosts, &Cluster::Host::up), 2);
}

TEST_F(Memory, MachinesThatWereGivenUpGiveWayHoweverFarTheyHaveCome) {
  ASSERT_TRUE(await(Kind::saved));
  for (int i = 0; i < 3; ++i) cluster.add_host();
  for (int old : {0, 1, 2}) {
    for (int other : {Cluster::kClientHost, 3, 4, 5})
      cluster.network.cut(old, other, Network::Cut::rejects);
  }
  for (int host : {3, 4, 5}) cluster.start_node(host);
  run_for(30s);
  cluster.referee.excuse_going_back();
  cluster.client->watcher.accept_older();
  ASSERT_EQ(resumed_from(), 0);
  cluster.network.mend_all();
  run_for(10s);
  EXPECT_GE(coordinator(), 3);
  EXPECT_LT(cluster.last[Kind::saved].iteration, 1000);
  EXPECT_TRUE(await(Kind::saved));
}

TEST(Ending, WaitsForAClientUntilThePauseLimit) {
  Rehearsal job(2, 0, "", 1, 100);
  ASSERT_TRUE(job.await(Kind::started));
  job.cluster.client->kill(false);
  job.run_for(500s);
  const Epoch last = job.cluster.referee.latest_epoch();
  job.cluster.start_client();
  job.run_for(5s);
  ASSERT_TRUE(job.cluster.outcome);
  job.cluster.referee.finished(job.cluster.outcome->summary.outputs.at(0), job.cluster.log);
  EXPECT_EQ(job.cluster.referee.latest_epoch(), last);
}

TEST_F(Memory, TheEndOfAnEarlierEpochSendsNoNodeAway) {
  ASSERT_TRUE(await(Kind::saved));
  const protocol::Outcome old{.saved = cluster.memory.witnessed,
                              .epoch = cluster.referee.latest_epoch()};
  restart();
  cluster.hosts[0].node->machine.saw_dismissal(old);
  ASSERT_TRUE(await(Kind::resumed));
  cluster.hosts[1].node->machine.saw_dismissal(old);
  EXPECT_FALSE(cluster.hosts[0].node->machine.ended() || cluster.hosts[1].node->machine.ended());
  EXPECT_TRUE(cluster.memory.is_past(old));
}

TEST(Ending, ALogWithAHoleIsNoSuccess) {
  Rehearsal job(2, 0, "", 1, 900);
  job.run_for(10s);
  job.cluster.kill_nodes(true);
  job.cluster.client->kill(true);
  job.cluster.log.clear();  // The simulated workers keep no logged line, as if there were too many.
  job.cluster.start_client();
  for (int host : {0, 1}) job.cluster.start_node(host);
  job.run_for(30s);
  ASSERT_TRUE(job.cluster.outcome);
  EXPECT_THAT(job.cluster.outcome->message, HasSubstr("its log lacks"));
}

}  // namespace
}  // namespace tessel::simulator
