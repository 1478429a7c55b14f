#include "comm/collectives/exchange.h"

#include <gtest/gtest.h>

#include <thread>

#include "comm/collectives/all_to_all.h"
#include "comm/collectives/setup.h"
#include "crews.h"
#include "support/checksums.h"

namespace tessel::collectives {
namespace {

using namespace tessel::testing;

std::uint64_t mix(int from, int to, int salt) { return graft(graft(from, to), salt); }

Bytes contents(int from, int to, int salt, std::size_t size) {
  Bytes bytes(size);
  const std::uint64_t seed = mix(from, to, salt);
  for (std::size_t i = 0; i < size; ++i) bytes[i] = std::byte((seed + i * 0x9e3779b1) >> 13);
  return bytes;
}

/// About five peers each, some one-way, with a few long messages.
Exchange random_exchange(Team& team, int salt) {
  std::vector<Exchange::Peer> sends, receives;
  const auto link = [&](int from, int to, int peer, std::vector<Exchange::Peer>& peers) {
    const std::uint64_t dice = mix(from, to, salt);
    if (dice % team.size() < 5)
      peers.push_back({Rank(peer), dice % 13 == 0 ? 270'000 : dice % 300});
  };
  for (int peer = 0; peer < team.size(); ++peer)
    link(team.rank(), peer, peer, sends), link(peer, team.rank(), peer, receives);
  return Exchange(team, sends, receives);
}

void fill_and_send(Team& team, Exchange& exchange, int use) {
  for (std::size_t i = 0; i < exchange.sends().size(); ++i) {
    const auto [to, bytes] = exchange.sends()[i];
    std::ranges::copy(contents(team.rank(), to, use, bytes), exchange.outgoing(i).begin());
    exchange.send(i);
  }
}

void send_all(Team& team, Exchange& exchange, int use) {
  exchange.start();
  fill_and_send(team, exchange, use);
}

void expect_all(Team& team, Exchange& exchange, int use) {
  for (std::size_t j = 0; j < exchange.receives().size(); ++j) {
    const auto [from, bytes] = exchange.receives()[j];
    ASSERT_TRUE(std::ranges::equal(exchange.incoming(j), contents(from, team.rank(), use, bytes)))
        << "use " << use << " from " << from;
  }
}

TEST(Exchange, DeliversEachUseWithSeveralInFlightAndSomeUnread) {
  for (const Crew& crew : assorted_crews()) {
    run_workers(crew, [](Team& team) {
      Exchange first = random_exchange(team, 1), second = random_exchange(team, 2);
      for (int use = 0; use < 24; ++use) {
        if (use == 4) second = random_exchange(team, 3);
        send_all(team, first, use);
        send_all(team, second, -use);
        if (use % 4 != 3) expect_all(team, second, -use);
        expect_all(team, first, use);
      }
    });
  }
}

TEST(Exchange, HoldsBackASenderThatNeverReceives) {
  for (const int machines : {1, 2}) {
    Shared<std::atomic<int>> sent;
    run_workers({2, 2, machines}, [&](Team& team) {
      const std::vector<Exchange::Peer> other{{Rank(1 - team.rank()), 100}}, none;
      Exchange exchange(team, team.rank() == 0 ? other : none, team.rank() == 0 ? none : other);
      for (int use = 0; use < 100; ++use) {
        send_all(team, exchange, use);
        if (team.rank() == 0) {
          sent[0] = use;
          continue;
        }
        exchange.incoming(0);
        if (use % 25 == 0) std::this_thread::sleep_for(std::chrono::milliseconds(30));
        expect_all(team, exchange, use);
        ASSERT_LE(sent[0], use + 16);
      }
    });
  }
}

/// Each worker sends to all the others in each of two exchanges. Checks how many messages it puts
/// on the network for that.
void expect_network_messages(const Crew& crew, std::size_t bytes, int expected) {
  run_workers(crew, [&](Team& team) {
    std::vector<Exchange::Peer> peers;
    for (Rank rank; rank < team.size(); ++rank) peers.push_back({rank, bytes});
    Exchange first(team, peers, peers), second(team, peers, peers);
    for (int use = 0; use < 20; ++use) {
      const std::int64_t before = team.endpoint().counters().network_messages;
      first.start();
      second.start();
      team.endpoint().send_together([&] {
        fill_and_send(team, first, use);
        fill_and_send(team, second, -use);
      });
      ASSERT_EQ(team.endpoint().counters().network_messages - before, expected);
      expect_all(team, second, -use);
      expect_all(team, first, use);
    }
  });
}

TEST(Exchange, SendsAWorkersShortMessagesForAMachineAsOne) {
  expect_network_messages({8, 8, 2}, 1000, 1);
  expect_network_messages({7, 7, 3}, 0, 2);
  expect_network_messages({4, 4, 4}, 7, 3);
  expect_network_messages({6, 6, 2}, 100'000, 2 * 3);
}

TEST(Exchange, DeliversEachUseWhenSomeGoInBundlesAndSomeDoNot) {
  for (const Crew& crew : assorted_crews()) {
    run_workers(crew, [](Team& team) {
      Exchange first = random_exchange(team, 4), second = random_exchange(team, 5);
      for (int use = 0; use < 40; ++use) {
        const auto send_both = [&] {
          send_all(team, first, use);
          send_all(team, second, -use);
        };
        if (mix(team.rank(), 0, use) % 2 == 0)
          team.endpoint().send_together(send_both);
        else
          send_both();
        if (use % 4 != 3) expect_all(team, second, -use);
        expect_all(team, first, use);
      }
    });
  }
}

std::vector<Bytes> parcels_between(int from, int to, int salt) {
  std::vector<Bytes> parcels;
  for (std::uint64_t i = 0; i < mix(from, to, salt) % 3; ++i) {
    const std::uint64_t dice = mix(from, to, salt + 1 + i);
    parcels.push_back(contents(from, to, i, dice % 31 == 0 ? 20'000 : dice % 20));
  }
  return parcels;
}

TEST(AllToAll, DeliversInOrderOfSenders) {
  for (const Crew& crew : assorted_crews()) {
    run_workers(crew, [](Team& team) {
      for (const int salt : {0, 10}) {
        std::vector<Parcel> out, expected;
        for (int peer = 0; peer < team.size(); ++peer) {
          const int to = team.size() - 1 - peer;
          for (Bytes& bytes : parcels_between(team.rank(), to, salt))
            out.push_back({Rank(to), bytes});
          for (Bytes& bytes : parcels_between(peer, team.rank(), salt))
            expected.push_back({Rank(peer), bytes});
        }
        const std::vector<Parcel> in = all_to_all(team, out);
        ASSERT_EQ(in.size(), expected.size());
        for (std::size_t i = 0; i < in.size(); ++i)
          ASSERT_TRUE(in[i].rank == expected[i].rank && in[i].bytes == expected[i].bytes);
      }
    });
  }
}

TEST(Setup, BroadcastsGathersAndSums) {
  for (const Crew& crew : assorted_crews()) {
    run_workers(crew, [](Team& team) {
      const int rank = team.rank(), size = team.size(), root = size * 2 / 3;
      const auto bytes_of = [](int owner) { return contents(owner, 0, 0, owner * 7 % 11); };
      EXPECT_EQ(broadcast(team, Rank(root), bytes_of(rank)), bytes_of(root));

      Bytes all;
      for (int owner = 0; owner < size; ++owner)
        std::ranges::copy(bytes_of(owner), std::back_inserter(all));
      EXPECT_EQ(concatenate(team, bytes_of(rank)), all);
      EXPECT_EQ(gather(team, bytes_of(rank)), rank == 0 ? all : Bytes());

      EXPECT_EQ(sum_of_all(team, rank), size * (size - 1) / 2);
      const std::vector<std::int64_t> counts{1, rank}, sums{rank, rank * (rank - 1) / 2};
      EXPECT_EQ(exclusive_sums(team, counts), sums);
    });
  }
}

}  // namespace
}  // namespace tessel::collectives
