// A save within an iteration that was announced is no more forgotten than any other.
#include <gtest/gtest.h>

#include "rehearsal.h"

namespace tessel::simulator {
namespace {

TEST(Interim, DisksThatLackOneThatTheClientKnowsPauseTheJob) {
  Rehearsal job(2, 0);
  ASSERT_TRUE(job.await(Kind::saved));
  job.cluster.kill_nodes(true);
  job.cluster.client->kill(true);
  // So the disks are as if they had been put back to before this save.
  protocol::Witness later = job.cluster.memory.witnessed;
  later.interim = 3;
  job.cluster.memory.witnessed.include(later);

  job.cluster.start_client();
  for (const int host : {0, 1}) job.cluster.start_node(host);
  EXPECT_TRUE(job.await(Kind::paused));
  EXPECT_EQ(job.cluster.events[Kind::resumed], 0);

  job.cluster.client->kill(false);
  job.cluster.start_client({.given = true});
  EXPECT_TRUE(job.await(Kind::resumed));
}

}  // namespace
}  // namespace tessel::simulator
