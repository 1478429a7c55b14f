#include "comm/transport/endpoint.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <thread>

#include "base/errors.h"
#include "base/sockets.h"
#include "comm/transport/frames.h"
#include "comm/transport/handshake.h"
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

TEST(Placement, GivesEachMachineTheNextRanks) {
  const Placement placement({2, 1, 3});
  EXPECT_EQ(placement.workers(), 6);
  EXPECT_EQ(placement.first_rank_on(2), 3);
  for (int rank = 0; const int machine : {0, 0, 1, 2, 2, 2})
    EXPECT_EQ(placement.machine_of(Rank(rank++)), machine);
}

TEST(Endpoint, KeepsEachSendersOrderWithinATagAndCountsTheBytes) {
  for (const int machines : {1, 2, 4}) {
    run({4, 4, machines}, [](Endpoint& endpoint) {
      const Tag tags[] = {endpoint.new_tag(), endpoint.new_tag()};
      std::int64_t bytes = 0;
      for (int number = 0; number < 20; ++number) {
        bytes += message(0, number).size();
        for (int to = 0; to < 4; ++to)
          endpoint.send(Rank(to), tags[number / 10], message(endpoint.rank(), number));
      }
      for (int from = 0; from < 4; ++from) {
        for (int turn = 10; turn < 30; ++turn) {
          const Buffer received = endpoint.receive(Rank(from), tags[turn % 20 / 10]);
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
    endpoint.discard(Rank(0), 1);
    for (const int number : {1, 2}) endpoint.send(Rank(0), 1, message(0, number));
    EXPECT_EQ(endpoint.receive(Rank(0), 1).size(), message(0, 2).size());
  });
}

TEST(Endpoint, WakesSleepersFromEitherSide) {
  run({3, 3, 2}, [](Endpoint& endpoint) {
    for (int turn = 0; turn < 6; ++turn) {
      if (turn % 3 != endpoint.rank()) {
        endpoint.receive(Rank(turn % 3), 1);
        continue;
      }
      std::this_thread::sleep_for(40ms);
      for (const int step : {1, 2}) endpoint.send(Rank((turn + step) % 3), 1, message(0, 1));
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
      endpoint.send(Rank(other), 1, message(0, 8));
      endpoint.receive(Rank(other), 1);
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
        if (has_spoken) endpoint.receive(Rank(0), 1);
        launch.pass_and_die(1);
      }
      if (has_spoken) endpoint.send(Rank(1), 1, message(0, 8));
      EXPECT_THROW(endpoint.receive(Rank(1), 1), WorldError);
      EXPECT_THROW(endpoint.send(Rank(1), 1, message(0, 1)), WorldError);
    }));
  }
}

/// Ranks 0 and 1 on two machines, in one process.
struct Pair {
  explicit Pair(const Options& options = {.secret = "epoch 8"})
      : zero(memories[0], Placement::even(2, 2), Rank(0), options),
        one(memories[1], Placement::even(2, 2), Rank(1), options) {
    zero.connect([this](int) { return one.address(); });
    one.connect([this](int) { return zero.address(); });
  }

  Buffer receive(
      Endpoint& receiver, const std::function<void()>& meanwhile = [] {}) {
    for (;; meanwhile()) {
      if (Buffer received = receiver.try_receive(Rank(1 - receiver.rank()), 1)) return received;
      zero.progress();
      one.progress();
    }
  }

  SharedMemory memories[2] = {SharedMemory::create(1), SharedMemory::create(1)};
  Endpoint zero, one;
};

FileDescriptor call(const Endpoint& endpoint) {
  FileDescriptor socket(::socket(AF_INET, SOCK_STREAM, 0));
  const sockaddr_in address = net::socket_address(net::Address::parse(endpoint.address()));
  EXPECT_EQ(connect(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
  return socket;
}

void say(const FileDescriptor& socket, const auto& value) {
  socket.write(std::as_bytes(std::span(&value, 1)));
}

/// Lets the endpoint work until it has said something on this socket, or hung up.
std::optional<Greeting> reply_of(Endpoint& endpoint, const FileDescriptor& socket) {
  Greeting greeting;
  for (;; endpoint.progress()) {
    const ssize_t count = recv(socket.get(), &greeting, sizeof greeting, MSG_DONTWAIT);
    if (count > 0) return greeting;
    if (count == 0 || errno != EAGAIN) return std::nullopt;
  }
}

TEST(Endpoint, IgnoresAnotherEpochsMessages) {
  run({1}, [](Endpoint&) {
    Pair current, stale({.secret = "epoch 7"});
    stale.one.connect([&](int) { return current.zero.address(); });
    stale.one.send(Rank(0), 1, message(0, 1));
    for (int turn = 0; turn < 1000; ++turn) {
      stale.one.progress();
      current.zero.progress();
    }
    current.one.send(Rank(0), 1, message(0, 2));
    EXPECT_EQ(current.receive(current.zero).size(), message(0, 2).size());
    EXPECT_FALSE(current.zero.try_receive(Rank(1), 1));
  });
}

TEST(Endpoint, KeepsOneConnectionWhenBothCallAtOnce) {
  run({1}, [](Endpoint&) {
    for (int head_start = 0; head_start < 8; ++head_start) {
      Pair pair;
      Endpoint& early = head_start % 2 ? pair.zero : pair.one;
      Endpoint& late = head_start % 2 ? pair.one : pair.zero;
      early.send(late.rank(), 1, message(0, 6));
      if (head_start & 2) early.progress();
      if (head_start & 4) late.progress();
      late.send(early.rank(), 1, message(0, 5));
      EXPECT_TRUE(std::ranges::equal(pair.receive(late).bytes(), message(0, 6)));
      EXPECT_TRUE(std::ranges::equal(pair.receive(early).bytes(), message(0, 5)));
    }
  });
}

TEST(Handshake, AProofServesOnlyItsOwnSecretRanksStepAndNonces) {
  using Step = Handshake::Step;
  Handshake caller(1, 0), listener(1, 0), later(1, 0);
  const Greeting call = caller.say(Step::call, "secret");
  EXPECT_FALSE(Handshake(1, 0).hear(Step::call, call, "another"));
  EXPECT_FALSE(Handshake(2, 0).hear(Step::call, call, "secret"));
  EXPECT_FALSE(Handshake(1, 2).hear(Step::call, call, "secret"));
  ASSERT_TRUE(listener.hear(Step::call, call, "secret") && later.hear(Step::call, call, "secret"));
  const Greeting answer = listener.say(Step::answer, "secret");
  later.say(Step::answer, "secret");
  EXPECT_FALSE(listener.hear(Step::confirm, answer, "secret"));
  ASSERT_TRUE(caller.hear(Step::answer, answer, "secret"));
  const Greeting confirmation = caller.say(Step::confirm, "secret");
  EXPECT_TRUE(listener.hear(Step::confirm, confirmation, "secret"));
  EXPECT_FALSE(later.hear(Step::confirm, confirmation, "secret"));
}

TEST(Endpoint, TakesNoMessageFromOneWhoReplaysACall) {
  run({1}, [](Endpoint&) {
    Pair pair;
    const FileDescriptor stranger = call(pair.zero);
    say(stranger, Handshake(1, 0).say(Handshake::Step::call, "epoch 8"));
    say(stranger, reply_of(pair.zero, stranger).value());
    say(stranger, FrameHeader{.tag = 1, .bytes = 0});
    EXPECT_FALSE(reply_of(pair.zero, stranger));
    pair.one.send(Rank(0), 1, message(0, 2));
    EXPECT_EQ(pair.receive(pair.zero).size(), message(0, 2).size());
  });
}

TEST(Endpoint, TellsNothingToAListenerWithoutTheSecret) {
  run({1}, [](Endpoint&) {
    Pair pair;
    const FileDescriptor listener = net::listen_on(net::kLoopback, {});
    pair.one.connect([&](int) {
      return net::Address{net::kLoopback, net::port_of(listener)}.text();
    });
    pair.one.send(Rank(0), 1, message(0, 2));
    FileDescriptor line;
    while (!(line = FileDescriptor(accept(listener.get(), nullptr, nullptr)))) pair.one.progress();
    say(line, reply_of(pair.one, line).value());
    say(line, FrameHeader{.tag = 1, .bytes = 0});
    EXPECT_FALSE(reply_of(pair.one, line));
    EXPECT_FALSE(pair.one.try_receive(Rank(0), 1));
  });
}

TEST(Endpoint, StrangersWhoStallTakeFewDescriptorsAndKeepNoColleagueOut) {
  run({1}, [](Endpoint&) {
    Pair pair;
    const auto open_files = [] {
      return std::ranges::distance(std::filesystem::directory_iterator("/proc/self/fd"));
    };
    std::vector<FileDescriptor> strangers;
    const auto crowd = [&] {
      for (int i = 0; i < 100 && strangers.size() < 800; ++i) {
        say(strangers.emplace_back(call(pair.zero)), 'x');
        pair.zero.progress();
      }
    };
    const auto before = open_files();
    pair.one.send(Rank(0), 1, message(0, 6));
    EXPECT_TRUE(std::ranges::equal(pair.receive(pair.zero, crowd).bytes(), message(0, 6)));
    for (int turn = 0; turn < 8; ++turn) crowd();
    EXPECT_LT(open_files() - before - std::ssize(strangers), 70);
  });
}

TEST(Endpoint, SaysWhyItCannotUseAnAddress) {
  try {
    Pair pair({.host = "192.0.2.1"});
    ADD_FAILURE() << "it was accepted";
  } catch (const WorldError& error) {
    EXPECT_NE(std::string(error.what()).find("192.0.2.1"), std::string::npos) << error.what();
  }
}

TEST(Rdma, CarriesMessagesInOrderWithoutUcxsTcp) {
  run({1}, [](Endpoint&) {
    setenv("UCX_TLS", "tcp", 1);
    setenv("UCX_POSIX_ERROR_HANDLING", "y", 1);
    Pair pair({.rdma = "posix", .secret = "epoch 8"});
    for (int number = 0; number < 10; ++number) pair.one.send(Rank(0), 1, message(1, number));
    for (int number = 0; number < 10; ++number)
      EXPECT_TRUE(std::ranges::equal(pair.receive(pair.zero).bytes(), message(1, number)));
    for (int descriptor = 0; descriptor < 1000; ++descriptor) {
      int domain = AF_UNIX;
      socklen_t size = sizeof domain;
      getsockopt(descriptor, SOL_SOCKET, SO_DOMAIN, &domain, &size);
      EXPECT_TRUE(descriptor <= 2 || (domain != AF_INET && domain != AF_INET6));
    }
  });
}

TEST(Rdma, RefusesEveryWayToAskForUcxsTcp) {
  for (const char* transports : {"tcp", "rc,tcp", "all", "^sm"})
    EXPECT_THROW(Pair({.rdma = transports}), UserError) << transports;
}

TEST(Signals, AreNotTakenOverByUcx) {
  EXPECT_EXIT(raise(SIGHUP), ::testing::KilledBySignal(SIGHUP), "^$");
}

}  // namespace
}  // namespace tessel::transport
