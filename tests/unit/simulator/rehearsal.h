#pragma once

#include <gtest/gtest.h>

#include "simulator/cluster.h"

namespace tessel::simulator {

using namespace std::chrono_literals;
using Kind = protocol::Event::Kind;

/// A simulated job that a test leads step by step. It has one process a machine, unless told.
/// With TESSEL_TRACE set, all that happens is printed.
class Rehearsal {
 public:
  /// `domains` has a letter for each host, or is empty.
  Rehearsal(int machines, int spares, std::string_view domains = "", std::uint64_t seed = 1,
            std::int64_t iterations = 50'000, int more_processes = 0, bool may_shrink = false)
      : clock(seed),
        shape{{.processes = machines + more_processes,
               .tiles = machines + more_processes,
               .machines = machines,
               .spares = spares,
               .iterations = iterations,
               .may_shrink = may_shrink},
              {machines + more_processes, iterations},
              1ms,
              1ms,
              20ms},
        cluster(clock, shape, std::getenv("TESSEL_TRACE") ? &std::cout : nullptr) {
    cluster.start_client();
    for (int host = 0; host < machines + spares; ++host)
      cluster.start_node(cluster.add_host(domains.empty() ? "" : std::string(1, domains[host])));
  }

  /// Whether an event of this kind comes within so long.
  bool await(Kind kind, Time patience = 60s) {
    const int before = cluster.events[kind];
    clock.after(patience, [] {});
    for (const Time end = clock.now() + patience; clock.now() < end; clock.step()) {
      if (cluster.events[kind] > before) return true;
    }
    return false;
  }
  void run_for(Time duration) {
    clock.after(duration, [] {});
    for (const Time end = clock.now() + duration; clock.now() < end;) clock.step();
  }
  void kill(int host) { cluster.hosts[host].node->kill(false); }
  int coordinator() const {
    const auto coordinates = [](auto& host) {
      return host.up() && host.node->machine.coordinates();
    };
    return std::ranges::find_if(cluster.hosts, coordinates) - cluster.hosts.begin();
  }

  Clock clock;
  Shape shape;
  Cluster cluster;
};

}  // namespace tessel::simulator
