#include <gtest/gtest.h>

#include "simulator/cluster.h"

namespace tessel::simulator {
namespace {

using namespace std::chrono_literals;
using Kind = protocol::Event::Kind;

TEST(Scale, NoMachineOfHundredsSendsMoreThanItsShareOfASaveOrTalksToAll) {
  constexpr int machines = 500;
  Clock clock(1);
  Shape shape{{.processes = machines, .tiles = machines, .machines = machines, .spares = 2},
              {.tiles = machines, .iterations = 1000},
              100us,
              100us,
              1ms};
  Cluster cluster(clock, shape, nullptr);
  std::map<Peer, int> sent_for_saves;
  std::set<std::pair<Peer, Peer>> links;
  cluster.network.tap = [&, referee = cluster.network.tap](const Process& from, const Peer& to,
                                                           const Message& message) {
    referee(from, to, message);
    links.insert(std::minmax(from.peer(), to));
    if (std::holds_alternative<protocol::Order>(message) ||
        std::holds_alternative<protocol::Report>(message)) {
      ++sent_for_saves[from.peer()];
    }
  };
  auto run_until = [&](Kind kind, int count) {
    while (cluster.events[kind] < count && clock.now() < 60s) clock.step();
    ASSERT_EQ(cluster.events[kind], count);
  };

  cluster.start_client();
  for (int i = 0; i < machines + 2; ++i) cluster.start_node(cluster.add_host());
  run_until(Kind::saved, 1);
  sent_for_saves.clear();
  run_until(Kind::saved, 2);
  // The coordinator's node is the root, and has a seat as well.
  for (const auto& [peer, count] : sent_for_saves)
    EXPECT_LE(count, 2 * 2 * (shape.job.fan_out + 1));

  for (Cluster::Host& host : cluster.hosts) {
    if (host.node->machine.coordinates()) host.node->kill(false);
  }
  run_until(Kind::resumed, 1);
  EXPECT_LT(links.size(), 30 * machines);
}

}  // namespace
}  // namespace tessel::simulator
