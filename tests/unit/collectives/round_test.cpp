#include <gtest/gtest.h>

#include <thread>

#include "base/errors.h"
#include "comm/collectives/setup.h"
#include "comm/collectives/tree.h"
#include "crews.h"
#include "support/checksums.h"

namespace tessel::collectives {
namespace {

using namespace tessel::testing;

std::uint64_t leaf(int tile, std::size_t word, int salt) {
  return scramble(scramble(tile + salt * 4096) + word);
}

/// A field of `words` words for each tile, which combine by `graft`.
class Words {
 public:
  Words(Team& team, std::size_t words, bool divisible, int salt)
      : team_(team), words_(words), divisible_(divisible), salt_(salt), result_(words) {
    for (TileId tile = team.own_tiles().begin; tile < team.own_tiles().end; ++tile)
      for (std::size_t word = 0; word < words; ++word) states_.push_back(leaf(tile, word, salt));
  }

  Field field() {
    const std::size_t part = divisible_ ? 1 : words_;
    return {words_ / part,
            8 * part,
            reinterpret_cast<std::byte*>(states_.data()),
            8 * words_,
            reinterpret_cast<std::byte*>(result_.data()),
            [part](std::byte* left, const std::byte* right, std::size_t count) {
              auto* lefts = reinterpret_cast<std::uint64_t*>(left);
              for (std::size_t i = 0; i < count * part; ++i)
                lefts[i] = graft(lefts[i], reinterpret_cast<const std::uint64_t*>(right)[i]);
            }};
  }

  /// Each worker checks other words, and then all compare their results.
  void expect_result() {
    for (std::size_t word = team_.rank() % words_; word < words_; word += team_.size())
      ASSERT_EQ(result_[word],
                graft_tiles(0, team_.tiles(), [&](int tile) { return leaf(tile, word, salt_); }))
          << "word " << word << " of " << words_;
    std::uint64_t hash = 0;
    for (const std::uint64_t word : result_) hash = graft(hash, word);
    EXPECT_EQ(max_of_all(team_, hash), std::int64_t(hash));
  }

 private:
  Team& team_;
  std::size_t words_;
  bool divisible_;
  int salt_;
  std::vector<std::uint64_t> states_, result_;
};

TEST(Ownership, GivesEveryTileToOneWorker) {
  for (const int workers : {1, 3, 32, 1000}) {
    for (const int tiles : {workers, workers + 1, 7 * workers + 5}) {
      const Ownership ownership(tiles, workers);
      for (int tile = 0; tile < tiles; ++tile)
        ASSERT_TRUE(ownership.tiles_of(ownership.owner_of(TileId(tile))).contains(TileId(tile)));
      for (Rank rank; rank < workers; ++rank) ASSERT_GE(ownership.tiles_of(rank).size(), 1);
    }
  }
}

TEST(Ownership, RefusesFewerTilesThanWorkers) { EXPECT_THROW(Ownership(3, 4), UserError); }

TEST(Tree, FoldingAnyRunLeavesItsCover) {
  for (int tiles = 1; tiles <= 35; ++tiles)
    for (int begin = 0; begin < tiles; ++begin)
      for (int end = begin + 1; end <= tiles; ++end)
        ASSERT_EQ(TreeFold::of_tiles({TileId(begin), TileId(end)}, tiles).outputs(),
                  cover(TileRun{TileId(begin), TileId(end)}, tiles));
}

TEST(Round, FollowsTheFixedTreeWhateverThePlacementAndSize) {
  for (const Crew& crew : assorted_crews()) {
    run_workers(crew, [](Team& team) {
      int salt = 0;
      for (const std::size_t words : {1, 5, 700, 4099, 66001, 270'001, 2}) {
        if (words * team.tiles() > 2'000'000) continue;
        for (const bool divisible : {true, false}) {
          Words first(team, words == 4099 ? 100 : 3, false, ++salt),
              second(team, words, divisible, ++salt);
          team.enqueue(first.field());
          team.await(team.enqueue(second.field()));
          first.expect_result();
          second.expect_result();
        }
      }
    });
  }
}

TEST(Round, CarriesEverythingThatIsWaiting) {
  run_workers({4, 6, 2}, [](Team& team) {
    Words first(team, 1, false, 1), second(team, 9, true, 2), third(team, 2, false, 3);
    const Team::Ticket early = team.enqueue(first.field()), late = team.enqueue(second.field());
    barrier(team);
    EXPECT_FALSE(team.has_result(early));
    team.await(late);
    const Team::Ticket next = team.enqueue(third.field());
    team.await(early);
    EXPECT_EQ(team.rounds(), 1);
    team.start_round();
    barrier(team);
    team.await(next);
    EXPECT_EQ(team.rounds(), 2);
    for (Words* words : {&first, &second, &third}) words->expect_result();
  });
}

TEST(Round, MaySendItsLongFieldsAhead) {
  for (const Crew& crew : assorted_crews()) {
    run_workers(crew, [](Team& team) {
      for (int round = 0; round < 8; ++round) {
        Words few(team, 3, false, round), many(team, round < 6 ? 700 : 9000, true, 10 + round),
            later(team, 600, true, 20 + round);
        if (round % 2 == 0) team.enqueue(few.field());
        const Team::Ticket ticket = team.enqueue(many.field());
        team.send_long_fields_ahead();
        if (round % 3 == 0) barrier(team);
        if (round % 4 < 2) team.enqueue(later.field());
        team.send_long_fields_ahead();
        team.await(ticket);
        EXPECT_EQ(team.rounds(), round + 1);
        many.expect_result();
        if (round % 2 == 0) few.expect_result();
        if (round % 4 < 2) later.expect_result();
      }
    });
  }
}

TEST(Round, CrossesWhileItsWorkersWaitForSomethingElse) {
  run_workers({2, 2, 2}, [](Team& team) {
    Words many(team, 700, true, 1);
    const std::int64_t& received = team.endpoint().counters().received_messages;
    const Team::Ticket ticket = team.enqueue(many.field());
    const std::int64_t before = received;
    team.send_long_fields_ahead();
    team.endpoint().wait_until([&] { return received > before; });
    team.await(ticket);
    many.expect_result();
  });
}

/// How many messages each worker puts on the network in a round.
std::vector<std::int64_t> network_messages(const Crew& crew, std::size_t words, bool divisible) {
  const Shared<std::int64_t> messages(crew.workers);
  run_workers(crew, [&](Team& team) {
    Words few(team, 3, false, 1), many(team, words, divisible, 2);
    const std::int64_t before = team.endpoint().counters().network_messages;
    team.enqueue(few.field());
    team.await(team.enqueue(many.field()));
    messages[team.rank()] = team.endpoint().counters().network_messages - before;
    few.expect_result();
    many.expect_result();
  });
  return {messages.begin(), messages.end()};
}

TEST(Round, CrossesOnceInOneMessageOrIfItIsLongInOneForEachLane) {
  using Counts = std::vector<std::int64_t>;
  EXPECT_EQ(network_messages({4, 4, 2}, 100, true), (Counts{1, 0, 1, 0}));
  EXPECT_EQ(network_messages({4, 4, 2}, 2000, false), (Counts{1, 0, 1, 0}));
  EXPECT_EQ(network_messages({4, 7, 2}, 2000, true), (Counts{1, 1, 1, 1}));
  EXPECT_EQ(network_messages({5, 9, 2}, 2000, true), (Counts{1, 1, 0, 1, 1}));
  EXPECT_EQ(network_messages({4, 4, 2, true}, 2000, true), (Counts{1, 0, 0, 1}));
  EXPECT_EQ(network_messages({6, 6, 3}, 2000, true), Counts(6, 2));
}

TEST(Round, OfSomeKilobytesAmongManyMachinesHasOneStepAndOneLane) {
  std::vector<std::int64_t> expected;
  for (int machine = 0; machine < 8; ++machine) expected.insert(expected.end(), {7, 0});
  EXPECT_EQ(network_messages({16, 16, 8}, 1500, true), expected);
}

TEST(Round, StaysRightBackToBackAndWithLateWorkers) {
  for (const Crew& crew : {Crew{9, 9}, Crew{9, 12, 3}}) {
    run_workers(crew, [](Team& team) {
      for (int round = 0; round < 300; ++round) {
        if (round % 100 == team.rank()) std::this_thread::sleep_for(std::chrono::milliseconds(30));
        Words words(team, round % 3 == 0 ? 600 : 4, true, round);
        team.await(team.enqueue(words.field()));
        words.expect_result();
      }
    });
  }
}

TEST(Scan, GroupsEarlierTilesByTheTreeAlone) {
  for (const Crew& crew : assorted_crews()) {
    run_workers(crew, [](Team& team) {
      Words words(team, 1, true, 0);
      const TileRun own = team.own_tiles();
      std::vector<std::uint64_t> before(own.size(), 7);
      Field field = words.field();
      field.result = reinterpret_cast<std::byte*>(before.data());
      exclusive_scan(team, field);
      for (int tile = own.begin; tile < own.end; ++tile) {
        std::uint64_t expected = 7;
        for (int begin = 0, end; begin < tile; begin = end) {
          end = begin + std::bit_floor(unsigned(tile - begin));
          const auto node = graft_tiles(begin, end, [](int t) { return leaf(t, 0, 0); });
          expected = begin == 0 ? node : graft(expected, node);
        }
        ASSERT_EQ(before[tile - own.begin], expected) << "tile " << tile;
      }
    });
  }
}

}  // namespace
}  // namespace tessel::collectives
