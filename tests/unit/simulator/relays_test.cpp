#include "cluster/protocol/relays.h"

#include "cluster/protocol/timing.h"
#include "rehearsal.h"

namespace tessel::simulator {
namespace {

/// Sends numbers, as messages that may be relayed and as some that may not, and checks their order.
class Talker final : public Process {
 public:
  Talker(Clock& clock, Network& network, int host) : Process(clock, network, host) {
    start_ticking();
  }

  void say(const Peer& to) {
    const std::int64_t number = ++sent[to];
    if (clock_.one_in(8)) return relays.send(to, protocol::Logged{number});
    relays.send(to, protocol::Fault{.iteration = number});
  }
  void receive(const Peer& from, Message message) override { relays.receive(from, message); }
  void lost(const Peer& peer) override {
    given_up[peer] = sent[peer];
    relays.lost(peer);
  }

  protocol::Relays relays{*this, peer(), std::bind_front(&Talker::hear, this)};
  std::map<Peer, std::int64_t> sent, heard, given_up;

 private:
  void tick() override { relays.tick(); }
  void hear(const Peer& from, const Message& message) {
    const auto* fault = std::get_if<protocol::Fault>(&message);
    const auto number = fault ? fault->iteration : std::get<protocol::Logged>(message).lines;
    EXPECT_GT(number, heard[from]);
    const std::int64_t excused = static_cast<Talker*>(network_.find(from))->given_up[peer()];
    EXPECT_LE(number, std::max(heard[from], excused) + 1);
    heard[from] = number;
  }
};

TEST(Relays, AMessageArrivesInOrderAndOnceUnlessItsSenderIsTold) {
  constexpr int kMachines = 9;
  for (int seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    Clock clock(seed);
    Network network(clock, 5ms);
    network.tap = [](auto&&...) {};
    std::deque<Talker> talkers;
    for (int host = 0; host <= kMachines; ++host) talkers.emplace_back(clock, network, host);
    Talker& root = talkers.back();
    const auto run_for = [&](Time duration) {
      for (const Time end = clock.now() + duration; clock.now() < end;) clock.step();
    };
    for (int step = 0; step < 600; ++step) {
      Talker& one = talkers[clock.below(kMachines)];
      if (step % 150 == 20) {
        protocol::Roster roster{.holders = kMachines, .fan_out = 2 + clock.below(2)};
        for (int seat = 0; seat < kMachines; ++seat)
          roster.add({.peer = talkers[(seat + one.host()) % kMachines].peer()}, 1);
        root.relays.route(roster);
      }
      if (clock.one_in(30)) network.break_one_connection();
      if (clock.one_in(400)) one.kill(clock.one_in(2));
      if (clock.one_in(60) && one.awake()) {
        one.freeze();
        clock.after(clock.up_to(1s), [&one] { one.thaw(); });
      }
      if (clock.one_in(2)) root.say(one.peer());
      if (clock.one_in(2) && one.awake()) one.say(root.peer());
      run_for(clock.up_to(10ms));
    }
    run_for(20s);
    for (Talker& one : talkers) {
      if (!one.alive() || &one == &root) continue;
      const Peer &leaf = one.peer(), &top = root.peer();
      ASSERT_EQ(std::max(one.heard[top], root.given_up[leaf]), root.sent[leaf]);
      ASSERT_EQ(std::max(root.heard[leaf], one.given_up[top]), one.sent[top]);
    }
  }
}

/// Counts what one process sends and is sent, but for the orders and reports of saves.
std::shared_ptr<int> count_traffic(Rehearsal& job, const Peer& peer) {
  auto count = std::make_shared<int>();
  job.cluster.network.tap = [=, earlier = job.cluster.network.tap](
                                const Process& from, const Peer& to, const Message& message) {
    earlier(from, to, message);
    *count += (from.peer() == peer || to == peer) &&
              !protocol::is<protocol::Order, protocol::Report, protocol::Locate>(message);
  };
  return count;
}

TEST(Relays, ACoordinatorOfAThousandTalksToAHundred) {
  Rehearsal job(1000, 2);
  ASSERT_TRUE(job.await(Kind::saved));
  job.run_for(2s);
  const Node& first = *job.cluster.hosts[job.coordinator()].node;
  EXPECT_LE(job.cluster.network.connections_of(first), 100);
  const auto messages = count_traffic(job, first.peer());
  job.run_for(10 * protocol::ticks::heartbeat * protocol::kTickLength);
  EXPECT_LE(*messages, 10 * 3 * 100);

  job.kill(job.coordinator());
  job.run_for(150ms);
  const Node& deputy = *job.cluster.hosts[job.coordinator()].node;
  ASSERT_TRUE(job.await(Kind::resumed, 2s));
  EXPECT_LE(job.cluster.network.connections_of(deputy), 150);
}

TEST(Relays, TheCoordinatorOfALargeJobWorksOnlyIfNoOtherSpareIsLeft) {
  Rehearsal job(40, 3);
  for (int losses = 0; losses <= 3; ++losses) {
    ASSERT_TRUE(job.await(Kind::saved));
    EXPECT_EQ(std::ranges::count(job.cluster.holders(), job.coordinator()), losses == 3);
    job.kill(job.cluster.holders()[7 + losses]);
    ASSERT_TRUE(losses == 3 || job.await(Kind::resumed));
  }
}

TEST(Relays, ARelayLeavesAfterItsMachines) {
  Rehearsal job(100, 1);
  ASSERT_TRUE(job.await(Kind::saved));
  job.run_for(2s);
  Node& relay = *job.cluster.hosts[job.cluster.holders()[1]].node;
  Node& behind = *job.cluster.hosts[job.cluster.holders()[70]].node;
  job.cluster.on_dismissal = [&](int) { behind.freeze(); };
  job.cluster.client->watcher.stop();
  while (job.cluster.on_dismissal) job.clock.step();
  job.run_for(50ms);
  EXPECT_FALSE(relay.machine.ended());
  behind.thaw();
  EXPECT_TRUE(behind.machine.ended());
}

TEST(Relays, ARelayThatIsLostTakesNoOtherMachineWithIt) {
  for (const bool is_silent : {false, true}) {
    for (const int seat : {2, 200}) {  // A relay, and a machine behind one.
      SCOPED_TRACE(testing::Message() << is_silent << " " << seat);
      Rehearsal job(300, 1);
      ASSERT_TRUE(job.await(Kind::saved));
      job.run_for(2s);
      const int host = job.cluster.holders()[seat];
      ASSERT_NE(host, job.coordinator());
      job.cluster.hosts[host].node->kill(is_silent);
      ASSERT_TRUE(job.await(Kind::failed, is_silent ? 1600ms : 100ms));
      const Epoch ended = job.cluster.referee.begun_epoch();
      job.run_for(300ms);
      EXPECT_GT(job.cluster.referee.begun_epoch(), ended);
      job.run_for(10s);
      EXPECT_EQ(job.cluster.events[Kind::resumed], 1);
      EXPECT_EQ(job.cluster.events[Kind::failed], 1);
    }
  }
}

}  // namespace
}  // namespace tessel::simulator
