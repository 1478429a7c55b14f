#include "cluster/node/gauges.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/wait.h>
#include <unistd.h>

#include <set>
#include <thread>

#include "cluster/protocol/timing.h"

namespace tessel::node {
namespace {

using namespace std::chrono_literals;

// One of three spinners on a core is the worker. Whatever else runs here can only starve it more.
TEST(Gauges, SeeACrowdedProcessorABusyDiskAndTheMedianLink) {
  cpu_set_t one{};
  CPU_SET(::sched_getcpu(), &one);
  Activity disk;
  Gauges gauges(disk, 1);
  std::vector<pid_t> spinners;
  for (int i = 0; i < 3; ++i) {
    if (spinners.emplace_back(::fork()) != 0) continue;
    ::sched_setaffinity(0, sizeof one, &one);
    ::alarm(60);
    for (volatile bool spins = true; spins;) {
    }
  }
  Board::Vitals vitals{};
  gauges.add_worker(spinners.front(), vitals);
  const Activity::Scope writing(disk);
  for (int tick = 0; !gauges.health(); ++tick) {
    gauges.note_round_trip("near", 100us);
    gauges.note_round_trip("usual", 1ms);
    gauges.note_round_trip("sick", 50ms);
    vitals.iterated_s = tick;
    vitals.waited_s = 0.25 * tick;
    gauges.tick(/*held=*/tick % 2 == 0);
    if ((tick + 1) % protocol::ticks::second == 0) gauges.take_sample();
    std::this_thread::sleep_for(protocol::kTickLength / 4);
  }
  for (pid_t pid : spinners) {
    ::kill(pid, SIGKILL);
    ::waitpid(pid, nullptr, 0);
  }
  const protocol::Health health = *gauges.health();
  EXPECT_GT(health.starved, 0.4);
  EXPECT_GT(health.loop_s, 0);
  EXPECT_EQ(health.disk_busy, 1);
  EXPECT_EQ(health.held, 0.5);
  EXPECT_FLOAT_EQ(health.working, 0.75);
  EXPECT_FLOAT_EQ(health.round_trip_s, 0.001);
}

TEST(Gauges, PingsMeetEveryPartOfAnIterationThatIsInStepWithTheTicks) {
  const std::chrono::system_clock::time_point start{500'000h};
  for (const std::chrono::microseconds iteration : {25'000us, 50'000us, 66'667us, 100'000us}) {
    std::set<std::int64_t> thirds;
    for (auto tick = start; tick < start + 4s; tick += 2 * protocol::kTickLength) {
      EXPECT_LT(delay_of_pings(tick), protocol::kTickLength);
      EXPECT_EQ(delay_of_pings(tick - 5ms), delay_of_pings(tick + 5ms));
      thirds.insert((tick - start + delay_of_pings(tick)) % iteration * 3 / iteration);
    }
    EXPECT_EQ(thirds.size(), 3) << iteration.count();
  }
}

TEST(Gauges, TimeManyRoundTripsOnlyAfterALateOne) {
  const Activity disk;
  Gauges gauges(disk, 1);
  const auto timed_in = [&](int ticks) {
    int trips = 0;
    for (; ticks > 0; --ticks) {
      gauges.tick(/*held=*/false);
      trips += gauges.round_trips_due();
    }
    return trips;
  };
  gauges.note_round_trip("other", 1ms);
  EXPECT_EQ(timed_in(4), 2);
  gauges.note_round_trip("other", 200ms);
  EXPECT_EQ(timed_in(4), 16);
  timed_in(3 * protocol::ticks::second);
  EXPECT_EQ(timed_in(4), 2);
}

}  // namespace
}  // namespace tessel::node
