#include "comm/scatter/scatter.h"

#include <gtest/gtest.h>

#include <bit>
#include <cstring>
#include <numeric>

#include "comm/collectives/setup.h"
#include "support/checksums.h"
#include "support/workers.h"

namespace tessel::scatter {
namespace {

using collectives::Team;
using testing::Crew;
using testing::scramble;

constexpr Index kRoots = 5000;  // On each tile.

/// Each tile wants a few owners' roots: runs, most of them, a sprinkling, and one over and over.
std::vector<Root> pattern_of(int tile, int tiles, int owners) {
  std::vector<Root> roots;
  for (int k = 0; k < owners; ++k) {
    const std::uint64_t seed = scramble(tile * 1000 + k + 1);
    const int owner = seed % 3 == 0 ? 0 : int(seed / 3 % tiles);
    const int kind = owners > 20 ? 2 : int(seed >> 40 & 3);
    for (Index i = 0; i < (kind == 2 ? 20 : 3000); ++i) {
      const Index random = scramble(seed + i) % kRoots;
      if (kind == 0) roots.push_back({TileId(owner), Index(seed % 2000 + i)});
      if (kind == 1 && random % 4 != 0) roots.push_back({TileId(owner), 1000 + (i ^ 5)});
      if (kind == 2) roots.push_back({TileId(owner), random});
      if (kind == 3 && i < 50)
        roots.push_back(i % 7 ? Root{TileId(owner), 2047 + random % 2} : Root{});
    }
  }
  return roots;
}

SharedPlan plan_of(Team& team, auto pattern, std::size_t typical_bytes = 8) {
  std::vector<Leaves> leaves;
  for (TileId tile = team.own_tiles().begin; tile < team.own_tiles().end; ++tile)
    leaves.emplace_back(pattern(tile));
  return std::make_shared<Plan>(team, std::move(leaves), typical_bytes);
}

/// Neither associative nor commutative, and its "identity" is none: any other order shows.
std::uint64_t mix(std::uint64_t left, std::uint64_t right) { return scramble(left) + right; }

Combiner mixing() {
  return {sizeof(std::uint64_t),
          [](char* left, const char* right, std::int64_t count) {
            auto* lefts = reinterpret_cast<std::uint64_t*>(left);
            std::transform(lefts, lefts + count, reinterpret_cast<const std::uint64_t*>(right),
                           lefts, mix);
          },
          [](char* elements, std::int64_t count) { std::memset(elements, 0, 8 * count); }};
}

template <class Value>
Value leaf_value(int tile, std::size_t leaf, int use) {
  return Value(scramble(tile * 100'000 + leaf + use * 7)) / 3;
}

/// The totals of an owner's roots from the tiles of one node, straight from the tree's definition.
template <class Value>
std::map<Index, Value> expected_totals(int owner, int first, int size, int tiles, int use,
                                       auto pattern, auto combine) {
  std::map<Index, Value> totals;
  const auto append = [&](Index root, Value value) {
    const auto& [total, is_new] = totals.try_emplace(root, value);
    if (!is_new) total->second = combine(total->second, value);
  };
  if (size > 1) {
    for (const int half : {first, first + size / 2})
      for (const auto& [root, value] :
           expected_totals<Value>(owner, half, size / 2, tiles, use, pattern, combine))
        append(root, value);
  } else if (first < tiles) {
    for (std::size_t leaf = 0; const Root root : pattern(first)) {
      if (root.tile == owner) append(root.index, leaf_value<Value>(first, leaf, use));
      ++leaf;
    }
  }
  return totals;
}

/// Each use's totals are read only after the next use's leaves have been filled.
template <class Value>
void check_reduce(Team& team, const SharedPlan& plan, const Combiner& combiner, auto pattern,
                  auto combine) {
  const TileRun own = team.own_tiles();
  Reduce reduce(plan, combiner);
  for (int use = 0; use < 5; ++use) {
    reduce.begin(Last::still_wanted);
    for (int i = 0; i < own.size(); ++i)
      for (std::size_t leaf = 0; leaf < plan->leaves(i).count; ++leaf)
        reinterpret_cast<Value*>(reduce.leaves(i))[leaf] =
            leaf_value<Value>(own.begin + i, leaf, use);
    for (int i = 0; i < own.size() && use > 2; ++i) {
      std::vector<Value> totals(kRoots, 1), expected(kRoots);
      reduce.totals(i, kRoots, reinterpret_cast<char*>(totals.data()));
      for (const auto& [root, total] :
           expected_totals<Value>(own.begin + i, 0, std::bit_ceil(unsigned(team.tiles())),
                                  team.tiles(), use - 1, pattern, combine))
        expected[root] = total;
      ASSERT_TRUE(totals == expected) << "tile " << own.begin + i;
    }
    reduce.start();
  }
  reduce.finish();
}

void check_fetch(Team& team, const SharedPlan& plan, auto pattern) {
  using Element = std::array<int, 3>;
  const TileRun own = team.own_tiles();
  Fetch fetch(plan, sizeof(Element));
  for (int use = 0; use < 4; ++use) {
    fetch.begin();
    for (int i = 0; i < own.size(); ++i) {
      std::vector<Element> roots;
      for (Index root = 0; root < kRoots; ++root) roots.push_back({own.begin + i, int(root), use});
      fetch.put(i, reinterpret_cast<const char*>(roots.data()));
    }
    fetch.start();
    fetch.finish();
    for (int i = 0; i < own.size(); ++i)
      for (auto* leaf = reinterpret_cast<const Element*>(fetch.take(i));
           const Root root : pattern(own.begin + i)) {
        ASSERT_TRUE(root.tile == Root::kNone ||
                    *leaf == (Element{root.tile, int(root.index), use}));
        ++leaf;
      }
  }
}

void check_both_ways(const Crew& crew, int owners, std::size_t typical_bytes = 8) {
  testing::run_workers(crew, [&](Team& team) {
    const auto pattern = [&](int tile) { return pattern_of(tile, team.tiles(), owners); };
    const SharedPlan plan = plan_of(team, pattern, typical_bytes);
    check_fetch(team, plan, pattern);
    check_reduce<std::uint64_t>(team, plan, mixing(), pattern, mix);
    check_reduce<double>(team, plan, Combiner::sum(8, 8), pattern, std::plus());
  });
}

TEST(Scatter, FetchesAndCombinesAlongTheFixedTreeHoweverTilesArePlaced) {
  for (const Crew& crew : {Crew{1}, Crew{1, 11}, Crew{5, 11}, Crew{3, 11, 3}, Crew{8, 16, 2},
                           Crew{7, 11, 3}, Crew{9, 11, 2, true}})
    for (const std::size_t typical_bytes : {1, 16, 1000})  // One stripe, a few, and all.
      check_both_ways(crew, 6, typical_bytes);
}

TEST(Scatter, DoesSoWhenEveryTileHasALeafForEveryRoot) {
  testing::run_workers(Crew{8, 8, 2}, [&](Team& team) {
    const auto pattern = [&](int) {
      std::vector<Root> roots;
      for (Index i = 0; i < 8 * kRoots; ++i) roots.push_back({TileId(i % 8), i / 8 * 7 % kRoots});
      return roots;
    };
    const SharedPlan plan = plan_of(team, pattern);
    check_fetch(team, plan, pattern);
    check_reduce<std::uint64_t>(team, plan, mixing(), pattern, mix);
  });
}

/// Most of tile 0's roots, in a scrambled order, with repeats and with leaves that have no root.
std::vector<Root> crowding_pattern(int tile) {
  std::vector<Root> roots;
  for (Index i = 0; i < 2 * kRoots; ++i) {
    const Index random = scramble(tile * 100'000 + i) % kRoots;
    roots.push_back(random % 50 == 0 ? Root{} : Root{TileId(0), random});
  }
  return roots;
}

TEST(Scatter, FetchesThroughABoardJustWhereTheWorkersOfOneMachineShareRoots) {
  for (const Crew& crew : {Crew{7}, Crew{5, 11}, Crew{14, 14, 2}})
    testing::run_workers(crew, [&](Team& team) {
      const SharedPlan shared = plan_of(team, crowding_pattern);
      check_fetch(team, shared, crowding_pattern);
      const Schedule& schedule = shared->schedule({.most_bytes = 16});
      EXPECT_EQ(schedule.board_elements > 0, crew.machines == 1) << crew;
      EXPECT_LE(schedule.board_elements, kRoots) << crew;

      const SharedPlan ring = plan_of(team, [&](int tile) {
        return std::vector{Root{TileId((tile + 1) % team.tiles()), 0}};
      });
      EXPECT_EQ(ring->schedule({.most_bytes = 16}).board_elements, 0) << crew;
    });
}

// The owner needs nothing from its readers, so only they can hold it back.
TEST(Scatter, LeavesABoardAloneUntilItsSlowestReaderHasFinished) {
  testing::run_workers(Crew{7}, [&](Team& team) {
    const std::vector<Root> pattern = crowding_pattern(team.rank());
    Fetch fetch(plan_of(team, crowding_pattern), sizeof(int));
    for (int use = 0; use < 8; ++use) {
      fetch.begin();
      const std::vector<int> roots(kRoots, use);
      fetch.put(0, reinterpret_cast<const char*>(roots.data()));
      fetch.start();
      const char* leaves = team.rank() == 0 ? fetch.take_own(0) : nullptr;
      fetch.finish();
      if (team.rank() == 3) std::this_thread::sleep_for(std::chrono::milliseconds(10));
      if (!leaves) leaves = fetch.take(0);
      for (std::size_t i = 0; i < pattern.size(); ++i)
        ASSERT_TRUE(pattern[i].tile == Root::kNone ||
                    reinterpret_cast<const int*>(leaves)[i] == use);
    }
  });
}

TEST(Scatter, DoesSoThroughMoreHopsWhenWorkersOrMachinesAreMany) {
  for (const Crew& crew : {Crew{110}, Crew{53, 53, 53}, Crew{110, 110, 51}, Crew{203, 203, 2}})
    check_both_ways(crew, 30);
}

TEST(Scatter, DoesSoThroughDeputiesWhenLeavesCrowdOnAFewOwners) {
  for (const Crew& crew : {Crew{16}, Crew{21, 50}, Crew{40, 40, 2}, Crew{48, 70, 16},
                           Crew{53, 53, 53}, Crew{110}, Crew{110, 110, 51}})
    testing::run_workers(crew, [&](Team& team) {
      const std::array crowded{TileId(team.tiles() / 3), TileId(team.tiles() - 1)};
      constexpr Index kShared = 300;
      const auto pattern = [&](int tile) {
        std::vector<Root> roots;
        for (int other = 0; other < team.tiles(); ++other) roots.push_back({TileId(other), 7});
        for (Index i = 0; i < kShared; ++i)
          for (const TileId owner : crowded)
            if (scramble(tile * kRoots + i + owner) % 10 > 0) roots.push_back({owner, 11 * i});
        return roots;
      };
      const SharedPlan plan = plan_of(team, pattern, 1024);
      check_fetch(team, plan, pattern);
      check_reduce<std::uint64_t>(team, plan, mixing(), pattern, mix);
      check_reduce<double>(team, plan, Combiner::sum(8, 8), pattern, std::plus());
      for (const Schedule::Tile& tile : plan->schedule({Gaps::zeros}).tiles)
        EXPECT_LT(tile.terms, 9 * kShared) << crew;
    });
}

/// Of a fetch and of a reduce, if every tile has a leaf for 10 roots of every tile.
struct NetworkTraffic {
  std::int64_t elements[2], most_messages_for_a_pair, most_machines_in_a_hop;
};
NetworkTraffic traffic_of(const Crew& crew) {
  const testing::Shared<NetworkTraffic> result;
  testing::run_workers(crew, [&](Team& team) {
    const SharedPlan plan = plan_of(team, [&](int) {
      std::vector<Root> roots;
      for (int i = 0; i < 10 * team.tiles(); ++i) roots.push_back({TileId(i / 10), Index(i % 10)});
      return roots;
    });
    const transport::Placement& placement = team.endpoint().placement();
    NetworkTraffic all{};
    for (int way = 0; const std::optional<Gaps> gaps : {std::optional<Gaps>(), {Gaps::zeros}}) {
      for (const Schedule::Hop& hop : plan->schedule({gaps}).hops) {
        std::vector<std::array<int, 3>> sent;
        for (const Schedule::Peer& peer : hop.sent.peers)
          if (!team.endpoint().is_near(peer.rank))
            sent.push_back({placement.machine_of(team.rank()), placement.machine_of(peer.rank),
                            int(peer.elements)});
        std::map<int, std::map<int, std::int64_t>> messages;
        for (const auto& [from, to, elements] : collectives::concatenate(team, sent)) {
          all.elements[way] += elements;
          all.most_messages_for_a_pair =
              std::max(all.most_messages_for_a_pair, ++messages[from][to]);
          all.most_machines_in_a_hop =
              std::max(all.most_machines_in_a_hop, std::ssize(messages[from]));
        }
      }
      ++way;
    }
    if (team.rank() == 0) result[0] = all;
  });
  return result[0];
}

TEST(Scatter, SendsOneMessageForEachPairOfMachinesAndEachValueToAMachineOnce) {
  for (const Crew& crew :
       {Crew{7, 7, 3}, Crew{40, 40, 2}, Crew{3, 50, 3}, Crew{9, 20, 3, true}, Crew{130, 130, 67}}) {
    const NetworkTraffic traffic = traffic_of(crew);
    EXPECT_EQ(traffic.elements[0], 10 * crew.tiles * (crew.machines - 1)) << crew;
    EXPECT_EQ(traffic.most_messages_for_a_pair, 1) << crew;
    EXPECT_LT(traffic.most_machines_in_a_hop, 30) << crew;
  }
}

/// The messages that each machine puts on the network in one reduce, as the transport counts them.
/// The first `senders` workers of machine 0 have `bytes` in all for machine 1, spread over its
/// workers. Besides, every tile has a leaf on every tile.
std::vector<std::int64_t> messages_by_machine(const Crew& crew, int senders, int bytes) {
  const testing::Shared<std::atomic<std::int64_t>> messages(crew.machines);
  testing::run_workers(crew, [&](Team& team) {
    transport::Endpoint& endpoint = team.endpoint();
    const SharedPlan plan = plan_of(team, [&](int tile) {
      std::vector<Root> roots;
      for (int owner = 0; owner < team.tiles(); ++owner) roots.push_back({TileId(owner), 0});
      for (int i = 0; tile < senders && i < bytes / senders / 8; ++i)
        roots.push_back({TileId(endpoint.seats() + i % endpoint.seats()), Index(1 + i)});
      return roots;
    });
    Reduce reduce(plan, Combiner::sum(8, 8));
    const std::int64_t before = endpoint.counters().network_messages;
    reduce.begin();
    reduce.start();
    reduce.finish();
    messages[endpoint.machine()] += endpoint.counters().network_messages - before;
  });
  return {messages.begin(), messages.end()};
}

TEST(Scatter, CutsOnlyALongMessageIntoStripesAndByItsBytesAlone) {
  using Counts = std::vector<std::int64_t>;
  constexpr int kKilobyte = 1024;
  for (const int seats : {12, 24}) {
    const Crew two{2 * seats, 0, 2};
    for (const int senders : {1, seats}) {
      EXPECT_EQ(messages_by_machine(two, senders, 100 * kKilobyte), (Counts{1, 1})) << two;
      EXPECT_EQ(messages_by_machine(two, senders, 200 * kKilobyte), (Counts{3, 1})) << two;
    }
    // The shortest stripes that there can be, and the most.
    EXPECT_EQ(messages_by_machine(two, seats, (seats / 2 + 1) * 65 * kKilobyte),
              (Counts{seats, 1}));
    EXPECT_EQ(messages_by_machine(two, seats, 4000 * kKilobyte), (Counts{seats, 1}));
  }
  EXPECT_EQ(messages_by_machine({36, 0, 3}, 1, 200 * kKilobyte), (Counts{3 + 1, 2, 2}));
  // Each seat has a machine to speak to already.
  EXPECT_EQ(messages_by_machine({16, 0, 4}, 4, 4000 * kKilobyte), (Counts{3, 3, 3, 3}));
}

// Whatever crosses the network passes through the first two workers of each machine, and those do
// not finish their reduce until the other two workers have.
TEST(Scatter, PassesOnMessagesWhileAWorkerWaitsForSomethingElse) {
  const testing::Shared<std::atomic<int>> finished;
  testing::run_workers(Crew{.workers = 6, .machines = 2, .seconds = 30}, [&](Team& team) {
    const SharedPlan plan = plan_of(team, [&](int) {
      std::vector<Root> roots;
      for (TileId owner; owner < team.tiles(); ++owner) roots.push_back({owner, 0});
      return roots;
    });
    Reduce reduce(plan, Combiner::sum(8, 8));
    reduce.begin();
    std::fill_n(reinterpret_cast<double*>(reduce.leaves(0)), team.tiles(), 1.0);
    reduce.start();
    if (team.endpoint().seat() < 2) team.endpoint().wait_until([&] { return finished[0] >= 2; });
    reduce.finish();
    ++finished[0];
    double total = 0;
    reduce.totals(0, 1, reinterpret_cast<char*>(&total));
    EXPECT_EQ(total, team.tiles());
  });
}

TEST(Scatter, MovesElementsWhoseIndicesSpanMoreThanAShortListHolds) {
  for (const Index span : {65'536, 65'537}) {
    const std::vector<Index> list{span - 1, 7, 0};
    std::vector<double> from(100 + span), to(3);
    std::iota(from.begin(), from.end(), 0);
    Moves moves;
    moves.begin_group(0);
    moves.add(Moves::Action::copy, {0, 100, list}, {1}, list.size());
    char* const rows[] = {reinterpret_cast<char*>(from.data()), reinterpret_cast<char*>(to.data())};
    moves.run(0, {sizeof(double)}, rows, nullptr);
    EXPECT_EQ(to, (std::vector<double>{99.0 + span, 107, 100}));
  }
}

TEST(Scatter, SendsOneSumForEachNodeOfTheFixedTreeOnAMachine) {
  EXPECT_EQ(traffic_of({12, 12, 3}).elements[1], 120 * 2);
  EXPECT_EQ(traffic_of({4, 128, 2}).elements[1], 1280);
  // Tiles 0 to 4 are two nodes, and tiles 5 to 9 are three.
  EXPECT_EQ(traffic_of({10, 10, 2}).elements[1], 50 * 2 + 50 * 3);
}

}  // namespace
}  // namespace tessel::scatter
