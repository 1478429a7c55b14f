#include <fmt/format.h>

#include <ranges>

#include "rehearsal.h"

namespace tessel::simulator {
namespace {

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

TEST(Scale, ALostCoordinatorOfTwoThousandIsReplacedWithinTwoSeconds) {
  Rehearsal job(2000, 4);
  for (int loss = 0; loss < 3; ++loss) {  // The first is any machine, and the others are deputies.
    ASSERT_TRUE(job.await(Kind::saved));
    const Time lost = job.clock.now();
    job.kill(job.coordinator());
    // Until every survivor has promised, and has recorded the successor's epoch.
    const Epoch before = job.cluster.referee.latest_epoch();
    while (job.cluster.referee.begun_epoch() <= before && job.clock.now() < lost + 60s)
      job.clock.step();
    EXPECT_LT(job.clock.now() - lost, 2s);
    const Time replaced = job.clock.now() - lost;
    ASSERT_TRUE(job.await(Kind::resumed));
    RecordProperty("microseconds" + std::to_string(loss),
                   fmt::format("{} to replace, {} to resume", replaced.count(),
                               (job.clock.now() - lost).count()));
  }
}

TEST(Scale, NobodyElseStandsWhileTheDeputyOfAThousandShakesHandsWithAll) {
  Rehearsal job(1000, 2);
  ASSERT_TRUE(job.await(Kind::saved));
  job.kill(job.coordinator());
  std::set<Peer> candidates, unanswered;
  std::size_t most_unanswered = 0;
  job.cluster.network.tap = [&, referee = job.cluster.network.tap](
                                const Process& from, const Peer& to, const Message& message) {
    referee(from, to, message);
    unanswered.erase(from.peer());
    if (!std::holds_alternative<protocol::Invitation>(message)) return;
    candidates.insert(from.peer());
    unanswered.insert(to);
    most_unanswered = std::max(most_unanswered, unanswered.size());
  };
  Node& deputy = *job.cluster.hosts[job.cluster.holders()[0]].node;
  ASSERT_TRUE(deputy.alive());
  deputy.freeze();
  job.run_for(4s);
  deputy.thaw();
  ASSERT_TRUE(job.await(Kind::resumed));
  EXPECT_EQ(candidates, std::set{deputy.peer()});
  EXPECT_LT(most_unanswered, 300);
}

TEST(Scale, HundredsThatAwaitTheRestCostTheCoordinatorLittleAndStay) {
  constexpr int machines = 300, early = 200, seconds = 9;
  Clock clock(1);
  Shape shape{{.processes = machines, .tiles = machines, .machines = machines},
              {.tiles = machines, .iterations = 1000},
              100us,
              100us,
              1ms};
  Cluster cluster(clock, shape, nullptr);
  cluster.start_client();
  for (int i = 0; i < early; ++i) cluster.start_node(cluster.add_host());
  while (clock.now() < 5s) clock.step();
  int messages = 0;
  cluster.network.tap = [&, referee = cluster.network.tap](const Process& from, const Peer& to,
                                                           const Message& message) {
    referee(from, to, message);
    ++messages;
  };
  while (clock.now() < 5s + seconds * 1s) clock.step();
  EXPECT_LT(messages, 3 * early * seconds);
  for (int i = early; i < machines; ++i) cluster.start_node(cluster.add_host());
  while (cluster.events[Kind::saved] < 1 && clock.now() < 60s) clock.step();
  EXPECT_EQ(cluster.events[Kind::saved], 1);
  EXPECT_EQ(cluster.events[Kind::failed], 0);
}

TEST(Scale, WithUshersTheCoordinatorAndTheClientTalkToFewEvenAtASlowStart) {
  Rehearsal job(400, 2);
  job.cluster.network.hosts_an_usher = 20;
  std::map<Peer, std::set<Peer>> callers;
  job.cluster.network.tap = [&, referee = job.cluster.network.tap](
                                const Process& from, const Peer& to, const Message& message) {
    referee(from, to, message);
    callers[to].insert(from.peer());
  };
  job.cluster.client->freeze();
  job.run_for(12s);
  // Simulated ushers have asked nodes at random meanwhile, and those go on answering directly.
  auto earlier = callers;
  job.cluster.client->thaw();
  ASSERT_TRUE(job.await(Kind::saved));
  const Peer& coordinator = job.cluster.hosts[job.coordinator()].node->peer();
  EXPECT_LT(callers[coordinator].size() - earlier[coordinator].size(), 120);
  EXPECT_LT(callers[job.cluster.client->peer()].size(), 40);
  EXPECT_EQ(job.cluster.events[Kind::failed], 0);
}

TEST(Scale, GuestsAreNamedAgainIfTheFirstCoordinatorDies) {
  for (Time moment = 0ms; moment < 150ms; moment += 10ms) {
    Rehearsal job(38, 2);
    job.cluster.network.hosts_an_usher = 10;
    while (job.coordinator() == std::ssize(job.cluster.hosts)) job.clock.step();
    job.run_for(moment);
    job.kill(job.coordinator());
    EXPECT_TRUE(job.await(Kind::saved, 40s)) << moment.count();
  }
}

TEST(Scale, TheGuestsOfAnUsherThatDiesOrSleepsFindTheCoordinator) {
  for (const Time moment : {0ms, 60ms, 120ms, 160ms, 210ms}) {
    Rehearsal job(118, 2);
    job.cluster.network.hosts_an_usher = 20;
    job.run_for(moment);
    job.kill(20);
    job.cluster.hosts[40].node->freeze();
    EXPECT_TRUE(job.await(Kind::saved, 120s)) << moment.count();
  }
}

/// Runs the job until some have joined its first coordinator.
Node& first_coordinator(Rehearsal& job) {
  while (job.coordinator() == std::ssize(job.cluster.hosts)) job.clock.step();
  job.run_for(3ms);
  return *job.cluster.hosts[job.coordinator()].node;
}

TEST(Scale, AStartGoesOnHoweverSlowItsCoordinatorBecomes) {
  Rehearsal job(150, 2);
  std::map<Peer, int> joins;
  bool has_started = false;
  job.cluster.network.tap = [&, referee = job.cluster.network.tap](
                                const Process& from, const Peer& to, const Message& message) {
    referee(from, to, message);
    joins[from.peer()] += std::holds_alternative<protocol::Join>(message);
    if (const auto* event = std::get_if<protocol::Event>(&message))
      has_started |= event->kind == Kind::started;
  };
  Node& coordinator = first_coordinator(job);
  int naps = 0;
  for (Time nap = 8s; !has_started && naps < 100; nap += 2s, ++naps) {
    coordinator.freeze();
    job.run_for(nap);
    coordinator.thaw();
    job.run_for(2ms);
  }
  EXPECT_GT(naps, 3);
  ASSERT_TRUE(job.await(Kind::saved));
  EXPECT_TRUE(coordinator.machine.leads());
  EXPECT_EQ(std::ranges::max(joins | std::views::values), 1);
  EXPECT_EQ(job.cluster.events[Kind::failed], 0);
}

TEST(Scale, ButOneThatNeverWakesIsReplaced) {
  Rehearsal job(150, 2);
  first_coordinator(job).freeze();
  EXPECT_TRUE(job.await(Kind::saved, 120s));
}

/// The longest that the first save is put off, if the host that `victim` names freezes for good at
/// any moment of a start by ushers.
std::int64_t worst_delay_ms(int machines, const std::function<int(Rehearsal&)>& victim) {
  const auto first_save = [&](std::optional<Time> moment) {
    Rehearsal job(machines, 2);
    job.cluster.network.hosts_an_usher = 10;
    if (moment) {
      job.run_for(*moment);
      job.cluster.hosts.at(victim(job)).node->freeze();
    }
    EXPECT_TRUE(job.await(Kind::saved, 120s));
    return job.clock.now();
  };
  Time latest{};
  for (Time moment = 0ms; moment < 300ms; moment += 30ms)
    latest = std::max(latest, first_save(moment));
  return (latest - first_save(std::nullopt)) / 1ms;
}

TEST(Scale, AFrozenUsherOrGuestDelaysAStartByAFewSeconds) {
  for (const int machines : {42, 120}) {
    for (const int host : {20, 31})
      EXPECT_LT(worst_delay_ms(machines, [&](Rehearsal&) { return host; }), 7000) << host;
  }
}

/// That of over 100 machines may only be busy, and is borne far longer.
TEST(Scale, AFrozenCoordinatorDelaysAStartByMore) {
  const auto coordinator = [](Rehearsal& job) {
    while (job.coordinator() == std::ssize(job.cluster.hosts)) job.clock.step();
    return job.coordinator();
  };
  EXPECT_LT(worst_delay_ms(42, coordinator), 13'000);
  EXPECT_LT(worst_delay_ms(120, coordinator), 50'000);
}

TEST(Scale, GuestsDoNotCallACoordinatorThatIsMerelySlow) {
  Rehearsal job(400, 2);
  job.cluster.network.hosts_an_usher = 20;
  Node& coordinator = first_coordinator(job);
  std::set<Peer> callers;
  bool has_led = false;  // The epoch's tree brings it other callers.
  job.cluster.network.tap = [&, referee = job.cluster.network.tap](
                                const Process& from, const Peer& to, const Message& message) {
    referee(from, to, message);
    has_led |= coordinator.machine.leads();
    if (to == coordinator.peer() && !has_led) callers.insert(from.peer());
  };
  for (int naps = 0; !has_led && naps < 100; ++naps) {
    coordinator.freeze();
    job.run_for(7s);
    coordinator.thaw();
    job.run_for(2ms);
  }
  ASSERT_TRUE(job.await(Kind::saved));
  EXPECT_LT(callers.size(), 120);
}

TEST(Scale, AFrozenFollowerIsSoonGivenUpHoweverLongTheStartHasTaken) {
  protocol::Patience patience;
  patience.note(true);
  for (int tick = 0; tick < 3600 * protocol::ticks::second; ++tick) patience.tick();
  EXPECT_LT(patience.silence_of_a_follower(), 9 * protocol::ticks::second);
}

TEST(Scale, TheLossOfTheCoordinatorIsToldAlthoughEachMachineHasANoticeToo) {
  Rehearsal job(250, 2);
  ASSERT_TRUE(job.await(Kind::saved));
  for (Cluster::Host& host : job.cluster.hosts)
    host.node->machine.add_caveat(host.node->peer() + " has a caveat");
  job.cluster.client->freeze();
  job.kill(job.coordinator());
  job.run_for(1s);
  job.cluster.client->thaw();
  job.run_for(5s);
  EXPECT_EQ(job.cluster.events[Kind::failed], 1);
}

/// The bytes of all messages, from a start through the loss of the coordinator.
std::size_t bytes_to_start_and_recover(int machines) {
  Clock clock(1);
  Shape shape{{.processes = 4 * machines,
               .tiles = 4 * machines,
               .machines = machines,
               .spares = 1,
               .fan_out = 8},
              {.tiles = 4 * machines, .iterations = 1000},
              100us,
              100us,
              1ms};
  Cluster cluster(clock, shape, nullptr);
  std::size_t bytes = 0;
  cluster.network.tap = [&, referee = cluster.network.tap](const Process& from, const Peer& to,
                                                           const Message& message) {
    referee(from, to, message);
    bytes += protocol::encode(message).size();
  };
  cluster.start_client();
  for (int i = 0; i <= machines; ++i) cluster.start_node(cluster.add_host());
  while (cluster.events[Kind::saved] < 2 && clock.now() < 60s) clock.step();
  for (Cluster::Host& host : cluster.hosts) {
    if (host.node->machine.coordinates()) host.node->kill(false);
  }
  while (cluster.events[Kind::resumed] < 1 && clock.now() < 60s) clock.step();
  EXPECT_EQ(cluster.events[Kind::resumed], 1);
  return bytes;
}

TEST(Scale, StartingAndRecoveringCostEachMachineNoMoreWhenThereAreMore) {
  const std::size_t few = bytes_to_start_and_recover(100), many = bytes_to_start_and_recover(800);
  RecordProperty("bytes", std::to_string(few) + " and " + std::to_string(many));
  EXPECT_LT(many / 800, 3 * few / 100 / 2);
}

}  // namespace
}  // namespace tessel::simulator
