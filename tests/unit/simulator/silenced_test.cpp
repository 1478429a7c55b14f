// Lost packets may silence a machine before it has been slow for long enough to be named.
#include <gtest/gtest.h>

#include "rehearsal.h"

namespace tessel::simulator {
namespace {

TEST(Silenced, AMachineIsNamedOnlyIfItsNetworkWasAlreadySlow) {
  for (const bool is_lossy : {false, true}) {
    Rehearsal job(5, 1);
    job.run_for(30s);
    const std::vector<int>& holders = job.cluster.holders();
    const int victim = holders[holders[0] == job.coordinator() ? 1 : 0];
    if (is_lossy) job.cluster.workshop.lossy.insert(victim);
    job.run_for(3s);
    ASSERT_EQ(job.cluster.events[Kind::straggler], 0);
    job.cluster.hosts[victim].node->freeze();
    ASSERT_TRUE(job.await(Kind::resumed));
    EXPECT_EQ(job.cluster.events[Kind::straggler], int(is_lossy));
  }
}

TEST(Silenced, SoIsOneWhoseFirstLostPacketsAreTheCoordinators) {
  for (const bool is_lossy : {false, true}) {
    Rehearsal job(5, 1);
    job.run_for(30s);
    const std::vector<int>& holders = job.cluster.holders();
    const int victim = holders[holders[0] == job.coordinator() ? 1 : 0];
    if (is_lossy) job.cluster.workshop.lossy.insert(victim);
    job.cluster.network.deafen(job.coordinator(), victim);
    ASSERT_TRUE(job.await(Kind::failed, 7s));
    EXPECT_EQ(job.cluster.events[Kind::straggler], int(is_lossy));
  }
}

}  // namespace
}  // namespace tessel::simulator
