#include "comm/transport/endpoint.h"

#include <gtest/gtest.h>

#include <fstream>
#include <thread>

#include "base/errors.h"
#include "support/checksums.h"
#include "support/workers.h"

namespace tessel::transport {
namespace {

using namespace tessel::testing;
using namespace std::chrono_literals;

void run(const Crew& crew, const Launch::Body& body) {
  EXPECT_TRUE(Launch(crew).run(body)) << crew;
}

std::vector<std::byte> message(int from, int number) {
  constexpr std::size_t kSizes[] = {0, 1, 191, 192, 193, 5000, 700'000, 8, 3'000'000, 64};
  std::vector<std::byte> bytes(kSizes[number % std::size(kSizes)]);
  for (std::size_t i = 0; i < bytes.size(); ++i)
    bytes[i] = std::byte(scramble(from + number) + i / 3);
  return bytes;
}

TEST(Placement, NumbersMachinesByTheirLowestRanks) {
  const Placement placement({7, 3, 7, 9, 3});
  EXPECT_EQ(placement.machines(), 3);
  EXPECT_EQ(placement.ranks_on(1), (std::vector{1, 4}));
  EXPECT_EQ(placement.seat_of(2), 1);
}

TEST(Endpoint, KeepsEachSendersOrderWithinATagAndCountsTheBytes) {
  for (const int machines : {1, 2, 4}) {
    run({4, 4, machines}, [](Endpoint& endpoint) {
      const Tag tags[] = {endpoint.new_tag(), endpoint.new_tag()};
      std::int64_t bytes = 0;
      for (int number = 0; number < 20; ++number) {
        bytes += message(0, number).size();
        for (int to = 0; to < 4; ++to)
          endpoint.send(to, tags[number / 10], message(endpoint.rank(), number));
      }
      for (int from = 0; from < 4; ++from) {
        for (int turn = 10; turn < 30; ++turn) {
          const Buffer received = endpoint.receive(from, tags[turn % 20 / 10]);
          ASSERT_TRUE(std::ranges::equal(received.bytes(), message(from, turn % 20)));
          ASSERT_EQ(reinterpret_cast<std::uintptr_t>(received.data()) % 64, 0);
        }
      }
      EXPECT_EQ(endpoint.counters().sent_bytes, 3 * bytes);
      EXPECT_EQ(endpoint.counters().received_messages, 60);
      EXPECT_EQ(endpoint.counters().network_bytes,
                (4 - 4 / endpoint.placement().machines()) * bytes);
    });
  }
}

TEST(Endpoint, DiscardsAMessageThatHasYetToCome) {
  run({1}, [](Endpoint& endpoint) {
    endpoint.discard(0, 1);
    for (const int number : {1, 2}) endpoint.send(0, 1, message(0, number));
    EXPECT_EQ(endpoint.receive(0, 1).size(), message(0, 2).size());
  });
}

TEST(Endpoint, WakesSleepersFromEitherSide) {
  run({3, 3, 2}, [](Endpoint& endpoint) {
    for (int turn = 0; turn < 6; ++turn) {
      if (turn % 3 != endpoint.rank()) {
        endpoint.receive(turn % 3, 1);
        continue;
      }
      std::this_thread::sleep_for(40ms);
      for (const int step : {1, 2}) endpoint.send((turn + step) % 3, 1, message(0, 1));
    }
  });
}

std::int64_t resident_shared_kilobytes() {
  std::ifstream status("/proc/self/status");
  std::int64_t kilobytes = 0;
  for (std::string word; status >> word && word != "RssShmem:";) {
  }
  status >> kilobytes;
  return kilobytes;
}

TEST(Endpoint, UsesSharedMemoryAgainAndGivesBackWhatLiesIdle) {
  run({2}, [](Endpoint& endpoint) {
    const int other = 1 - endpoint.rank();
    for (int turn = 0; turn < 50; ++turn) {
      endpoint.send(other, 1, message(0, 8));
      endpoint.receive(other, 1);
    }
    EXPECT_LT(resident_shared_kilobytes(), 20'000);
    endpoint.wait_until([] { return resident_shared_kilobytes() < 1000; });
  });
}

TEST(Endpoint, ReportsADeadWorkerOnAnotherMachine) {
  for (const bool has_spoken : {false, true}) {
    Launch launch({2, 2, 2});
    EXPECT_TRUE(launch.run([&](Endpoint& endpoint) {
      if (endpoint.rank() == 1) {
        if (has_spoken) endpoint.receive(0, 1);
        launch.pass_and_die(1);
      }
      if (has_spoken) endpoint.send(1, 1, message(0, 8));
      EXPECT_THROW(endpoint.receive(1, 1), WorldError);
      EXPECT_THROW(endpoint.send(1, 1, message(0, 1)), WorldError);
    }));
  }
}

TEST(Endpoint, IgnoresAnotherEpochsMessages) {
  run({1}, [](Endpoint&) {
    const Placement placement = Placement::even(2, 2);
    const SharedMemory memories[] = {SharedMemory::create(1), SharedMemory::create(1),
                                     SharedMemory::create(1)};
    Endpoint receiver(memories[0], placement, 0, {.secret = 8});
    Endpoint stale(memories[1], placement, 1, {.secret = 7}),
        current(memories[2], placement, 1, {.secret = 8});
    for (Endpoint* sender : {&stale, &current}) {
      sender->connect([&](int) { return receiver.address(); });
      sender->send(0, 1, message(0, sender == &stale ? 1 : 2));
      for (int turn = 0; turn < 1000; ++turn) sender->progress(), receiver.progress();
    }
    Buffer received;
    while (!(received = receiver.try_receive(1, 1))) current.progress(), receiver.progress();
    EXPECT_EQ(received.size(), message(0, 2).size());
    EXPECT_FALSE(receiver.try_receive(1, 1));
  });
}

TEST(Endpoint, SaysWhyItCannotUseAnInterface) {
  run({1}, [](Endpoint&) {
    unsetenv("UCX_NET_DEVICES");
    const SharedMemory memory = SharedMemory::create(1);
    try {
      Endpoint endpoint(memory, Placement::even(2, 2), 0, {.interface = "nowhere0"});
      ADD_FAILURE() << "it was accepted";
    } catch (const WorldError& error) {
      EXPECT_NE(std::string(error.what()).find("nowhere0"), std::string::npos) << error.what();
    }
  });
}

TEST(Signals, AreNotTakenOverByUcx) {
  EXPECT_EXIT(raise(SIGHUP), ::testing::KilledBySignal(SIGHUP), "^$");
}

}  // namespace
}  // namespace tessel::transport
