// An old disk forgets an epoch that it took part in, and so lets a rival of that epoch begin.
#include "rehearsal.h"

namespace tessel::simulator {
namespace {

using Hosts = std::vector<int>;

/// Five machines are cut in three and two, and the three go on without a client, for some epochs.
/// Then their coordinator loses power, and gets back the disk that it had before the cut.
class Rivals : public testing::TestWithParam<int>, public Rehearsal {
 protected:
  Rivals() : Rehearsal(2, 3, "", GetParam()) {}

  void SetUp() override {
    ASSERT_TRUE(await(Kind::saved));
    cluster.client->kill(false);
    forgotten = {cluster.holders()[0]};
    chosen = {cluster.holders()[1]};
    for (int host = 0; host < 5; ++host) {
      if (std::ranges::count(cluster.holders(), host) == 0)
        (forgotten.size() < 3 ? forgotten : chosen).push_back(host);
    }
    cut(forgotten, chosen);
    const std::deque<Cluster::Host> before = cluster.hosts;
    at_the_cut = cluster.referee.latest_saved();
    run_for(15s);
    for (int epoch = 0; epoch < GetParam() % 4; ++epoch) {
      cluster.hosts[cluster.holders()[epoch % 2]].node->crew.kill_a_worker();
      run_for(2s);
    }
    unheard = cluster.referee.latest_saved();
    ASSERT_GT(unheard, at_the_cut);

    const auto leader = std::ranges::find_if(
        forgotten, [&](int host) { return cluster.hosts[host].node->machine.coordinates(); });
    ASSERT_NE(leader, forgotten.end());
    Cluster::Host& old = cluster.hosts[*leader];
    old.node->kill(true);
    old.drive.contents = before[*leader].drive.contents;
    old.drive.old = true;
    chosen.push_back(*leader);
    forgotten.erase(leader);
    cluster.network.mend_all();
  }

  void cut(const Hosts& side, const Hosts& other) {
    for (int one : side) {
      for (int another : other) cluster.network.cut(one, another, Network::Cut::drops);
    }
  }
  void freeze(const Hosts& side) {
    for (int host : side) cluster.hosts[host].node->freeze();
  }
  void thaw(const Hosts& side) {
    for (int host : side) cluster.hosts[host].node->thaw();
  }
  void kill_all(const Hosts& side) {
    for (int host : side) kill(host);
  }
  void start(const Hosts& side) {
    for (int host : side) cluster.start_node(host);
  }

  /// The old disk and a new client side with the two, while the forgotten stand still.
  void begin_a_rival() {
    freeze(forgotten);
    cut(forgotten, chosen);
    start(chosen);
    cluster.start_client();
    ASSERT_TRUE(await(Kind::resumed));
    ASSERT_EQ(cluster.last[Kind::resumed].iteration, at_the_cut);
    ASSERT_TRUE(await(Kind::saved));
  }

  /// The client loses the side that it chose, and finds the other, which has got further.
  void change_sides() {
    freeze(chosen);
    cut(forgotten, {Cluster::kClientHost});
    thaw(forgotten);
    run_for(15s);
    for (int host : forgotten) cluster.network.mend(host, Cluster::kClientHost);
    run_for(15s);
    ASSERT_GT(cluster.told_saved, unheard);
  }

  void expect_a_pause_for(std::int64_t announced) {
    run_for(30s);
    EXPECT_EQ(cluster.last[Kind::paused].at_stake, announced) << "an announced save was given up";
  }

  Hosts forgotten, chosen;
  std::int64_t at_the_cut = 0, unheard = 0;
};

TEST_P(Rivals, AnOldDiskDoesNotVoteWhileMachinesWithinReachAwaitTheirCoordinator) {
  start(chosen);
  cluster.start_client();
  ASSERT_TRUE(await(Kind::resumed));
  EXPECT_GE(cluster.last[Kind::resumed].iteration, unheard) << "a save within reach was forgotten";
}

// Neither gets a second opinion, so they wait for the full five seconds.
TEST_P(Rivals, NorWhileThoseCannotAskEachOther) {
  cut({forgotten[0]}, {forgotten[1]});
  clock.after(4500ms, [this] { cluster.network.mend_all(); });
  start(chosen);
  cluster.start_client();
  ASSERT_TRUE(await(Kind::resumed));
  EXPECT_GE(cluster.last[Kind::resumed].iteration, unheard) << "a save within reach was forgotten";
}

TEST_P(Rivals, TheForgottenSideCannotTakeTheJobBack) {
  ASSERT_NO_FATAL_FAILURE(begin_a_rival());
  run_for(120s);
  kill_all(chosen);
  cut(forgotten, {Cluster::kClientHost});
  thaw(forgotten);
  run_for(15s);
  const std::int64_t announced = cluster.told_saved;

  cluster.network.mend_all();
  expect_a_pause_for(announced);
  start(chosen);
  ASSERT_TRUE(await(Kind::resumed));
  EXPECT_GE(cluster.last[Kind::resumed].iteration, announced);
}

TEST_P(Rivals, NorCanTheChosenOnceTheClientHasLeftIt) {
  ASSERT_NO_FATAL_FAILURE(begin_a_rival());
  ASSERT_NO_FATAL_FAILURE(change_sides());
  kill_all(forgotten);
  run_for(1s);
  thaw(chosen);
  expect_a_pause_for(cluster.told_saved);
}

TEST_P(Rivals, TheSideThatTheClientHasChangedToOutlivesARestart) {
  ASSERT_NO_FATAL_FAILURE(begin_a_rival());
  ASSERT_NO_FATAL_FAILURE(change_sides());
  const std::int64_t announced = cluster.told_saved;
  kill_all(forgotten);
  start(forgotten);
  ASSERT_TRUE(await(Kind::resumed)) << "the client disowns the machines with its last save";
  EXPECT_GE(cluster.last[Kind::resumed].iteration, announced);
}

TEST_P(Rivals, AGlimpseOfTheChosenSideDoesNotHelpTheForgotten) {
  ASSERT_NO_FATAL_FAILURE(begin_a_rival());
  run_for(120s);
  cluster.client->kill(false);
  kill_all(chosen);
  thaw(forgotten);
  run_for(15s);

  cluster.network.mend_all();
  cluster.start_node(chosen[0]);
  run_for(300ms);
  kill(chosen[0]);
  cluster.hosts[forgotten[0]].node->crew.kill_a_worker();
  run_for(15s);
  const std::int64_t announced = cluster.told_saved;
  start(chosen);
  cluster.start_client();
  ASSERT_TRUE(await(Kind::resumed));
  EXPECT_GE(cluster.last[Kind::resumed].iteration, announced);
}

TEST_P(Rivals, TheSideThatTheClientHasLeftCannotOutrankTheOther) {
  ASSERT_NO_FATAL_FAILURE(begin_a_rival());
  ASSERT_NO_FATAL_FAILURE(change_sides());
  cut(chosen, {Cluster::kClientHost});
  thaw(chosen);
  for (int epoch = 0; epoch < 3; ++epoch) {
    run_for(6s);
    cluster.hosts[chosen[0]].node->crew.kill_a_worker();
  }
  cluster.network.mend_all();
  run_for(15s);
  EXPECT_TRUE(cluster.all_are_listed());
}

TEST_P(Rivals, TheChosenSideDoesNotGoOnBehindASaveThatStatusHasShown) {
  ASSERT_NO_FATAL_FAILURE(begin_a_rival());
  cluster.client->kill(false);
  cluster.memory.shown = {unheard, 0, cluster.memory.witnessed.generation};
  cluster.start_client();
  expect_a_pause_for(unheard);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Rivals, testing::Range(0, 8));
// The side that the client has left saves past the point at which the other leapt.
INSTANTIATE_TEST_SUITE_P(Found, Rivals, testing::Values(168));

/// Newcomers take the job over while no client listens. Then every first machine comes back, with
/// a disk that has never heard of them, so it looks like any restart.
class OldVoters : public testing::TestWithParam<int>, public Rehearsal {
 protected:
  OldVoters() : Rehearsal(2, 0, "", GetParam()) {}
};

TEST_P(OldVoters, AreNotOutrankedByTheNewcomersThatTheyForgot) {
  const Hosts voters{0, 1}, newcomers{2, 3, 4};
  ASSERT_TRUE(await(Kind::saved));
  cluster.client->kill(false);
  const std::deque<Cluster::Host> before = cluster.hosts;
  for (const int host : newcomers) {
    ASSERT_EQ(cluster.add_host(), host);
    cluster.start_node(host);
  }
  run_for(5s);
  cluster.hosts[cluster.holders()[0]].node->crew.kill_a_worker();
  for (const int host : voters) {
    run_for(10s);
    cluster.hosts[host].node->kill(true);
    cluster.hosts[host].drive.contents = before[host].drive.contents;
    cluster.hosts[host].drive.old = true;
  }
  const std::int64_t with_a_voter = cluster.referee.latest_saved();
  run_for(15s);
  ASSERT_GT(cluster.referee.latest_saved(), with_a_voter + 50);

  for (const int host : newcomers) {
    cluster.hosts[host].node->freeze();
    for (const int voter : voters) cluster.network.cut(host, voter, Network::Cut::drops);
  }
  for (const int host : voters) cluster.start_node(host);
  cluster.start_client();
  ASSERT_TRUE(await(Kind::resumed));
  ASSERT_LT(cluster.last[Kind::resumed].iteration, with_a_voter);
  run_for(120s);
  cluster.client->kill(false);
  const std::int64_t announced = cluster.told_saved;

  for (const int host : newcomers) cluster.hosts[host].node->thaw();
  cluster.network.mend_all();
  run_for(15s);
  cluster.hosts[cluster.holders()[0]].node->crew.kill_a_worker();
  run_for(15s);
  cluster.start_client();
  ASSERT_TRUE(await(Kind::saved)) << "the newcomers have outranked an announced save";
  EXPECT_GT(cluster.last[Kind::saved].iteration, announced);
}

INSTANTIATE_TEST_SUITE_P(Seeds, OldVoters, testing::Range(0, 8));
// A save is wholly hidden, so its cost rounds to less than nothing.
INSTANTIATE_TEST_SUITE_P(Found, OldVoters, testing::Values(151, 272, 322, 372));

}  // namespace
}  // namespace tessel::simulator
