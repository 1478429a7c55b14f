#include <gtest/gtest.h>

#include "simulator/cluster.h"

namespace tessel::simulator {
namespace {

using namespace std::chrono_literals;
using protocol::Event;

/// Everything loses power, the client's memory too. The first coordinator after that dies `soon`
/// after its appointment. Returns the iteration at which its successor places that failure.
std::optional<std::int64_t> iteration_of_the_failure(Time soon) {
  Clock clock(1);
  Shape shape{{.processes = 2, .tiles = 2, .machines = 2, .spares = 1}, {2, 9000}, 1ms, 9ms, 1ms};
  Cluster cluster(clock, shape, nullptr);
  cluster.start_client();
  for (int i = 0; i < 3; ++i) cluster.start_node(cluster.add_host());
  while (cluster.witnessed.iteration < 100) clock.step();
  cluster.kill_nodes(true);
  cluster.client->kill(true);
  cluster.witnessed = {};

  std::optional<std::int64_t> iteration;
  cluster.network.tap = [&, referee = cluster.network.tap](const Process& from, const Peer& to,
                                                           const Message& message) {
    referee(from, to, message);
    const auto* event = std::get_if<Event>(&message);
    if (event && event->kind == Event::Kind::failed && !iteration) iteration = event->iteration;
  };
  cluster.start_client();
  for (int host = 0; host < 3; ++host) cluster.start_node(host);
  const auto coordinates = [](const Cluster::Host& host) {
    return host.node->machine.coordinates();
  };
  while (std::ranges::none_of(cluster.hosts, coordinates)) clock.step();
  clock.after(
      soon, [node = std::ranges::find_if(cluster.hosts, coordinates)->node] { node->kill(false); });
  for (const Time end = clock.now() + 20s; !iteration && clock.now() < end;) clock.step();
  return iteration;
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

}  // namespace
}  // namespace tessel::simulator
