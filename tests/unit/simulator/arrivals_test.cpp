#include <gtest/gtest.h>

#include "simulator/cluster.h"

namespace tessel::simulator {
namespace {

using namespace std::chrono_literals;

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

}  // namespace
}  // namespace tessel::simulator
