// With the user's leave, a job without spares goes on with fewer processes, and grows back.
#include "rehearsal.h"
#include "simulator/fault_injector.h"

namespace tessel::simulator {
namespace {

TEST(Shrinking, AJobGoesOnWithFewerProcessesAndGrowsBack) {
  int shrunk = 0;
  for (int seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    Rehearsal job(5, 0, "", seed, 50'000, 5, /*may_shrink=*/true);
    ASSERT_TRUE(job.await(Kind::saved));
    const int host = job.cluster.holders()[seed % 5];
    job.cluster.hosts[host].node->kill(seed % 2 == 0);
    ASSERT_TRUE(job.await(Kind::resumed, 3s));
    shrunk += job.cluster.last[Kind::resumed].processes == 8;  // Unless a host has declared slots.
    ASSERT_TRUE(job.await(Kind::saved));
    job.cluster.start_node(host);
    job.run_for(10s);
    EXPECT_EQ(job.cluster.last[Kind::resumed].processes, 10);
    EXPECT_EQ(job.cluster.events[Kind::paused], 0);
  }
  EXPECT_GT(shrunk, 0);
}

TEST(Shrinking, SoDoesAJobThatIsResumedWithoutAllItsMachines) {
  int shrunk = 0;
  for (int seed = 0; seed < 20; ++seed) {
    Rehearsal job(5, 0, "", seed, 50'000, 5, /*may_shrink=*/true);
    ASSERT_TRUE(job.await(Kind::saved));
    job.cluster.client->watcher.stop();
    job.run_for(20s);
    job.cluster.start_client();
    for (int host = 0; host < 4; ++host) job.cluster.start_node(host);
    ASSERT_TRUE(job.await(Kind::resumed)) << seed;
    shrunk += job.cluster.last[Kind::resumed].processes == 8;
  }
  EXPECT_GT(shrunk, 0);
}

TEST(Shrinking, NoStormChangesTheAnswer) {
  for (int seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    Rehearsal job(3 + seed % 4, 0, "", seed, 3000, seed % 5, /*may_shrink=*/true);
    ASSERT_TRUE(job.await(Kind::saved));
    FaultInjector faults(job.cluster);
    for (int count = 0; count < 6; ++count) {
      faults.any_fault(/*reckless=*/false);
      job.run_for(job.clock.up_to(5s));
    }
    job.run_for(15s);
    const auto is_done = [&] {
      return job.cluster.outcome && job.cluster.outcome->status == ExitStatus::done;
    };
    for (int rounds = 0; rounds < 20 && !is_done(); ++rounds) {
      faults.relent();
      if (!job.cluster.client->alive()) job.cluster.start_client();
      for (int host = 0; host < std::ssize(job.cluster.hosts); ++host) job.cluster.start_node(host);
      job.run_for(30s);
    }
    ASSERT_TRUE(is_done());
    job.cluster.referee.finished(job.cluster.outcome->summary.outputs.at(0), job.cluster.log);
  }
}

}  // namespace
}  // namespace tessel::simulator
