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

}  // namespace
}  // namespace tessel::simulator
