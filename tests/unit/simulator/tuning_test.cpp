// A change to a tunable is made where the job's directory says, whoever coordinates by then.
#include "rehearsal.h"

namespace tessel::simulator {
namespace {

struct TunedJob : Rehearsal {
  explicit TunedJob(int seed) : Rehearsal(2, 3, "", seed, 1500) {
    shape.job.is_tunable = true;
    cluster.workshop.iteration_time = 50ms;
    cluster.replace_client();
  }

  bool run_until(const std::function<bool()>& is_so) {
    for (const Time end = clock.now() + 1000s; !is_so() && !clock.idle() && clock.now() < end;)
      clock.step();
    return is_so();
  }
  void restart_nodes() {
    for (int host = 0; host < std::ssize(cluster.hosts); ++host) cluster.start_node(host);
  }
  bool saves_twice_more() {
    const std::int64_t saved = cluster.referee.latest_saved();
    return run_until([&] { return cluster.referee.latest_saved() > saved + 100; });
  }
  /// A run from the start would make each change at its place, so this one must have too.
  void expect_changes_as_recorded() {
    cluster.start_client();
    ASSERT_TRUE(run_until([&] { return cluster.outcome.has_value(); }));
    ASSERT_EQ(cluster.outcome->status, ExitStatus::done) << cluster.outcome->message;
    std::vector<std::int64_t> placed, logged;
    for (const job::Change& change : cluster.changes) {
      placed.push_back(std::max(change.place.iterations, 7 * change.place.lines));
      logged.push_back(change.applied.value_or(-1));
    }
    EXPECT_EQ(cluster.workshop.tuned, placed);
    EXPECT_EQ(cluster.workshop.tuned, logged);
  }
};

TEST(Tuning, ACoordinatorThatMissedAChangeLearnsOfItWithoutAClient) {
  for (int seed = 0; seed < 10; ++seed) {
    SCOPED_TRACE(seed);
    TunedJob job(seed);
    Cluster& cluster = job.cluster;
    ASSERT_TRUE(job.await(Kind::saved));
    const int first = job.coordinator();
    int stale = 0;
    while (stale == first || std::ranges::count(cluster.holders(), stale)) ++stale;
    for (int host = Cluster::kClientHost; host < 5; ++host)
      if (host != stale) cluster.network.cut(stale, host, Network::Cut::rejects);
    ASSERT_TRUE(job.run_until([&] { return cluster.hosts[stale].node->machine.coordinator(); }));
    const Epoch before = cluster.referee.begun_epoch();
    cluster.ask_for_change();
    ASSERT_TRUE(job.run_until([&] { return cluster.referee.saving_epoch() > before; }));
    cluster.client->kill(false);
    job.kill(first);
    cluster.network.mend_all();
    // Its next call comes before the first deputy's turn.
    Node& caller = *cluster.hosts[stale].node;
    for (const Cluster::Host& host : cluster.hosts) {
      if (!host.up()) continue;
      host.node->lost(cluster.hosts[first].node->peer());
      host.node->receive(caller.peer(),
                         protocol::Invitation{caller.machine.coordinator()->claim()});
    }
    ASSERT_TRUE(job.saves_twice_more());
    ASSERT_EQ(job.coordinator(), stale);
    job.expect_changes_as_recorded();
  }
}

TEST(Tuning, APlaceThatTheClientHasRecordedOutlastsItsCoordinator) {
  for (int seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    TunedJob job(seed);
    ASSERT_TRUE(job.await(Kind::saved));
    job.cluster.ask_for_change();
    ASSERT_TRUE(job.run_until([&] { return job.cluster.changes[0].is_placed; }));
    const int first = job.coordinator();
    for (int host = 0; host < 5; ++host) job.cluster.network.cut(first, host, Network::Cut::drops);
    job.kill(first);
    job.cluster.client->kill(false);
    job.run_for(20s);
    job.expect_changes_as_recorded();
  }
}

TEST(Tuning, AChangeKeepsItsPlaceWheneverTheClientDiesAndThenAllNodesRestart) {
  for (int steps = 0; steps < 300; steps += 3) {
    SCOPED_TRACE(steps);
    TunedJob job(steps);
    ASSERT_TRUE(job.await(Kind::saved));
    job.cluster.ask_for_change();
    for (int i = 0; i < steps; ++i) job.clock.step();
    job.cluster.client->kill(true);
    job.run_for(8s);
    job.cluster.kill_nodes(true);
    if (steps % 2) job.cluster.ask_for_change();
    job.restart_nodes();
    job.expect_changes_as_recorded();
  }
}

TEST(Tuning, AJobRunsOnWhileAChangeWaitsForAClient) {
  TunedJob job(1);
  ASSERT_TRUE(job.await(Kind::saved));
  job.cluster.ask_for_change();
  job.cluster.client->freeze();
  EXPECT_TRUE(job.saves_twice_more());
  job.cluster.client->thaw();
  job.expect_changes_as_recorded();
}

}  // namespace
}  // namespace tessel::simulator
