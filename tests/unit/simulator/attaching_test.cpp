#include "rehearsal.h"

namespace tessel::simulator {
namespace {

TEST(Attaching, AgainToTheSameCoordinatorLosesNoEvent) {
  for (int seed = 0; seed < 30; ++seed) {
    SCOPED_TRACE(seed);
    Rehearsal job(2, 3, "", seed);
    ASSERT_TRUE(job.await(Kind::saved));
    const std::vector<int> holders = job.cluster.holders();
    for (const int host : holders) job.kill(host);
    ASSERT_TRUE(job.await(Kind::paused));
    for (const int host : holders) job.cluster.start_node(host);
    for (int times = 0; times < 1000 && job.cluster.events[Kind::resumed] == 0; ++times) {
      job.cluster.client->watcher.accept_older();
      job.run_for(4ms);
    }
    job.run_for(20s);
    EXPECT_GE(job.cluster.events[Kind::resumed], 1);
  }
}

TEST(Attaching, AClientThatWasCutOffDuringARecoveryHearsOfItOnce) {
  for (const Time away : {2s, 7s, 15s}) {
    Rehearsal job(3, 1);
    ASSERT_TRUE(job.await(Kind::saved));
    for (int host = 0; host < 4; ++host)
      job.cluster.network.cut(Cluster::kClientHost, host, Network::Cut::drops);
    job.cluster.hosts[job.cluster.holders()[0]].node->crew.kill_a_worker();
    job.run_for(away);
    job.cluster.network.mend_all();
    job.run_for(20s);
    EXPECT_EQ(job.cluster.events[Kind::failed], 1);
    EXPECT_EQ(job.cluster.events[Kind::resumed], 1);
  }
}

}  // namespace
}  // namespace tessel::simulator
