#include <gtest/gtest.h>

#include <regex>
#include <sstream>

#include "simulator/cluster.h"

namespace tessel::simulator {
namespace {

using namespace std::chrono_literals;
using protocol::Event;

/// Everything loses power, the client's memory too. The first coordinator after that dies `soon`
/// after its appointment. Returns the iteration at which the client places that failure.
std::optional<std::int64_t> iteration_of_the_failure(Time soon) {
  Clock clock(1);
  Shape shape{{.processes = 2, .tiles = 2, .machines = 2, .spares = 1}, {2, 9000}, 1ms, 9ms, 1ms};
  std::ostringstream trace;
  Cluster cluster(clock, shape, &trace);
  cluster.start_client();
  for (int i = 0; i < 3; ++i) cluster.start_node(cluster.add_host());
  while (cluster.memory.witnessed.iteration < 100) clock.step();
  cluster.kill_nodes(true);
  cluster.client->kill(true);
  cluster.memory.witnessed = {};

  cluster.start_client();
  for (int host = 0; host < 3; ++host) cluster.start_node(host);
  const auto coordinates = [](const Cluster::Host& host) {
    return host.node->machine.coordinates();
  };
  while (std::ranges::none_of(cluster.hosts, coordinates)) clock.step();
  clock.after(
      soon, [node = std::ranges::find_if(cluster.hosts, coordinates)->node] { node->kill(false); });
  for (const Time end = clock.now() + 20s;
       cluster.events[Event::Kind::failed] == 0 && clock.now() < end;)
    clock.step();
  std::smatch found;
  const std::string story = trace.str();
  if (!std::regex_search(story, found, std::regex("EVENT failed (\\d+)"))) return std::nullopt;
  return std::stoll(found[1]);
}

TEST(Restart, AFailureIsNotPlacedBeforeASaveThatOnlyTheDisksRemember) {
  int failures = 0;
  for (Time soon = 0ms; soon < 1s; soon += 5ms) {
    if (const auto iteration = iteration_of_the_failure(soon)) {
      ++failures;
      ASSERT_GE(*iteration, 100) << soon.count();
    }
  }
  EXPECT_GT(failures, 0);
}

TEST(Restart, AMachineThatComesTenSecondsLateIsNoPause) {
  Clock clock(1);
  Shape shape{{.processes = 2, .tiles = 2, .machines = 2}, {2, 900}, 1ms, 1ms, 1ms};
  Cluster cluster(clock, shape, nullptr);
  cluster.start_client();
  for (int i = 0; i < 2; ++i) cluster.start_node(cluster.add_host());
  while (cluster.memory.witnessed.iteration < 100) clock.step();
  cluster.kill_nodes(false);
  cluster.client->kill(false);

  cluster.start_client();
  cluster.start_node(0);
  clock.after(11s, [&] { cluster.start_node(1); });
  while (!cluster.outcome) clock.step();
  EXPECT_EQ(cluster.events[Event::Kind::paused], 0);
}

}  // namespace
}  // namespace tessel::simulator
