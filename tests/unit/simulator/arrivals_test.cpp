#include "rehearsal.h"

namespace tessel::simulator {
namespace {

/// How many machines vote in the first epoch of a job on two and a spare, which start at these
/// times.
std::size_t voters(std::initializer_list<Time> starts) {
  Clock clock(1);
  Shape shape{{.processes = 2, .tiles = 2, .machines = 2, .spares = 1}, {2, 1000}, 1ms, 1ms, 1ms};
  Cluster cluster(clock, shape, nullptr);
  cluster.start_client();
  for (Time start : starts) clock.after(start, [&] { cluster.start_node(cluster.add_host()); });
  while (cluster.events[protocol::Event::Kind::saved] == 0) clock.step();
  return cluster.hosts[0].node->machine.member().roster().size();
}

TEST(Arrivals, ASpareIsAwaitedForLongerWhereMachinesStartSlowly) {
  EXPECT_EQ(voters({0s, 0s, 10s}), 3);
  EXPECT_EQ(voters({0s, 0s, 30s}), 2);
  EXPECT_EQ(voters({0s, 8s, 35s}), 3);
  EXPECT_EQ(voters({0s, 40s, 120s}), 2);
}

TEST(Arrivals, AJobStartsWithoutAFirstComerThatTheOthersCannotReach) {
  for (int seed = 0; seed < 40; ++seed) {
    Clock clock(seed);
    const int machines = 2 + seed % 3, first = seed % (machines + 1);
    Shape shape{
        {.processes = 4, .tiles = 4, .machines = machines, .spares = 1}, {4, 200}, 1ms, 1ms, 1ms};
    Cluster cluster(clock, shape, nullptr);
    cluster.start_client();
    for (int host = 0; host <= machines; ++host) {
      cluster.add_host();
      if (host != first) cluster.network.cut(first, host, {});
      clock.after(host == first ? 0s : 1s, [&, host] { cluster.start_node(host); });
    }
    while (!cluster.outcome && clock.now() < 60s) clock.step();
    ASSERT_TRUE(cluster.outcome) << seed;
    EXPECT_EQ(cluster.outcome->status, ExitStatus::done) << seed;
    EXPECT_EQ(cluster.events[protocol::Event::Kind::paused], 0) << seed;
  }
}

TEST(Arrivals, AClientThatIsCutOffForSomeSecondsAtTheStartIsNoPause) {
  Rehearsal job(2, 1);
  while (job.coordinator() == 3) job.clock.step();
  for (int host = 0; host < 3; ++host)
    job.cluster.network.cut(Cluster::kClientHost, host, Network::Cut::drops);
  job.run_for(7s);
  job.cluster.network.mend_all();
  EXPECT_TRUE(job.await(Kind::started));
  EXPECT_EQ(job.cluster.events[Kind::paused], 0);
}

}  // namespace
}  // namespace tessel::simulator
