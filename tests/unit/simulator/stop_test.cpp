// A stop archives the last save, as long as each tile has a copy that can be read.
#include <gtest/gtest.h>

#include "rehearsal.h"

namespace tessel::simulator {
namespace {

class Stop : public testing::TestWithParam<int>, public Rehearsal {
 protected:
  Stop() : Rehearsal(3, 0, "", GetParam()) {
    cluster.client->kill(false);
    shape.job.archive = "archive";
    shape.job.archive_period_s = 10'000;
    cluster.start_client();
    EXPECT_TRUE(await(Kind::saved));
    run_for(clock.up_to(3s));
  }

  int follower() const { return (coordinator() + 1) % 3; }

  void expect_a_stop_that_frees_the_machines() {
    cluster.client->watcher.stop();
    run_for(90s);
    ASSERT_TRUE(cluster.outcome);
    const protocol::Outcome outcome = cluster.outcome.value();
    const std::vector<CheckpointId> archived = cluster.workshop.archive.whole(3);
    ASSERT_FALSE(archived.empty());
    EXPECT_GE(archived.back().iteration, outcome.saved.iteration);
    EXPECT_EQ(outcome.ceiling, archived.back().iteration);
  }
};

TEST_P(Stop, OfAPausedJobArchives) {
  kill(follower());
  ASSERT_TRUE(await(Kind::paused));
  expect_a_stop_that_frees_the_machines();
}

TEST_P(Stop, BesideAHungDiskArchives) {
  cluster.hosts[follower()].drive.slowdown = 1'000'000;
  cluster.referee.slowed(follower());
  expect_a_stop_that_frees_the_machines();
}

// With these seeds no machine has a free slot, so a job that loses one must pause.
INSTANTIATE_TEST_SUITE_P(Seeds, Stop, testing::Values(4, 5, 6, 8));

}  // namespace
}  // namespace tessel::simulator
