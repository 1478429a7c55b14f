#include <gtest/gtest.h>

#include <map>

#include "comm/collectives/setup.h"
#include "data/dense/blocks.h"
#include "data/dense/halo.h"
#include "data/dense/indirect.h"
#include "data/dense/instalments.h"
#include "samples.h"
#include "support/workers.h"

namespace tessel::dense {
namespace {

using namespace samples;
using collectives::Team;

class Transfers : public ::testing::TestWithParam<testing::Crew> {
 protected:
  void for_many_seeds(const std::function<void(Team&, Dice&)>& body) {
    testing::run_workers(GetParam(), [&](Team& team) {
      for (int seed = 0; seed < 150 && !HasFailure(); ++seed) {
        SCOPED_TRACE(seed);
        Dice dice(seed);
        body(team, dice);
      }
    });
  }
};

INSTANTIATE_TEST_SUITE_P(Crews, Transfers,
                         ::testing::Values(testing::Crew{1, 1}, testing::Crew{1, 9},
                                           testing::Crew{3, 3}, testing::Crew{4, 30, 2}));

Array random_array(Team& team, Dice& dice, const SharedLayout& layout, int widest = 1) {
  return Array(layout, dice.format(layout->region().rank, widest), team.own_tiles());
}

void expect_fresh_ghosts(const Array& array, std::int64_t start, Sides sides = kAllSides) {
  const Format& format = array.format();
  for (const Tile& tile : array.tiles())
    for_each_position(grown(tile.box, format.below, format.above), [&](const Point& position) {
      int faces = 0;
      bool is_wanted = true;
      for (int d = 0; d < tile.box.rank; ++d) {
        const bool is_below = position[d] < tile.box.low[d],
                   is_above = position[d] >= tile.box.high[d];
        faces += is_below || is_above;
        is_wanted &= (!is_below || (sides & side_below(d)) != 0) &&
                     (!is_above || (sides & side_above(d)) != 0);
      }
      const auto expected = numbered(array, start, position);
      if (!expected || !is_wanted || (faces > 1 && !format.corners)) return;
      ASSERT_EQ(element(tile.patch, position), *expected);
    });
}

TEST_P(Transfers, HalosOfAnyWidthFollowTheBorder) {
  for_many_seeds([](Team& team, Dice& dice) {
    Array array =
        random_array(team, dice, dice.layout(dice.region(dice(1, 3), 8), team.tiles()), 5);
    Halo halo(team, array);
    for (std::int64_t start : {1000, 2000, 3000}) {
      number(array, start);
      halo.refresh(array);
      expect_fresh_ghosts(array, start);
    }
  });
}

TEST_P(Transfers, TheUrgentSidesOfAHaloComeFirst) {
  for_many_seeds([](Team& team, Dice& dice) {
    Array array =
        random_array(team, dice, dice.layout(dice.region(dice(1, 3), 8), team.tiles()), 5);
    Halo halo(team, array);
    for (std::int64_t start : {1000, 2000, 3000}) {
      const auto urgent = Sides(dice(1, 63));
      number(array, start);
      halo.start(array, urgent);
      halo.await_urgent(array);
      expect_fresh_ghosts(array, start, urgent);
      if (dice(0, 1) == 0) collectives::barrier(team);
      halo.finish(array);
      expect_fresh_ghosts(array, start);
    }
  });
}

TEST(Halo, SendsItsOtherSidesWhileItsWorkerWaitsForSomethingElse) {
  testing::run_workers({2, 2, 2}, [](Team& team) {
    Array array(std::make_shared<Layout>(Layout::balanced(Region::of({100}), 2)), {8, {1}, {1}},
                team.own_tiles());
    Halo halo(team, array);
    number(array, 1);
    const transport::Counters& counters = team.endpoint().counters();
    const transport::Counters before = counters;
    halo.start(array, side_below(0));
    halo.await_urgent(array);
    EXPECT_EQ(counters.sent_messages - before.sent_messages, team.rank() == 0 ? 1 : 0);
    team.endpoint().wait_until([&] {
      return counters.sent_messages > before.sent_messages &&
             counters.received_messages > before.received_messages;
    });
    expect_fresh_ghosts(array, 1);
    halo.finish(array);
  });
}

TEST(Halo, SendsMostOfItsBytesWhileTheArrayIsBeingWritten) {
  testing::run_workers({4, 7, 3}, [](Team& team) {
    std::int64_t early = 0, all = 0;
    for (int seed = 0; seed < 12 && !HasFailure(); ++seed) {
      SCOPED_TRACE(seed);
      Dice dice(seed);
      const Region region = Region::of({dice(20, 60), dice(100, 200), dice(100, 200)});
      Array array = random_array(team, dice, dice.layout(region, team.tiles()), 4);
      Halo halo(team, array);
      for (std::int64_t start : {1, 2}) {
        const std::int64_t& sent = team.endpoint().counters().network_bytes;
        const std::int64_t before = sent;
        for (const Tile& tile : array.tiles()) {
          const Blocks blocks(tile.box);
          for (std::int64_t done = 0; done < blocks.count(); ++done) {
            for_each_position(blocks[done], [&](const Point& position) {
              element(tile.patch, position) = start + region.box().offset_of(position);
            });
            halo.send_ahead(array, [&](TileId of, const Box& box) {
              if (of != tile.number) return of < tile.number;
              return blocks.locate({box.high[0] - 1, box.high[1] - 1, box.high[2] - 1}).block <=
                     done;
            });
          }
        }
        array.mark_written();
        early += sent - before;
        halo.refresh(array);
        all += sent - before;
        expect_fresh_ghosts(array, start);
      }
    }
    EXPECT_GT(collectives::sum_of_all(team, 3 * early - 2 * all), 0);
  });
}

TEST(Halo, AmongManyMachinesSendsAheadAllOfAFaceThatIsReadyBeforeTheLastEighth) {
  const Layout layout = Layout::balanced(Region::of({128, 128, 128}), 8);
  const Box tile = layout.box(TileId(0));
  Box side = tile;
  side.high[2] = side.low[2] + 1;
  const auto elements_by_instalment = [&](const Box& face, int machines) {
    std::map<int, std::int64_t> elements;
    for (const Portion& portion : cut_into_instalments(
             layout, {TileId(0), TileId(1)}, std::array{TileBox{TileId(0), face}}, 8, machines))
      elements[portion.instalment] += portion.box.size();
    return elements;
  };
  using Elements = std::map<int, std::int64_t>;
  EXPECT_EQ(elements_by_instalment(side, 8),
            (Elements{{6, side.size() * 7 / 8}, {7, side.size() / 8}}));
  EXPECT_EQ(elements_by_instalment(side, 2), Elements{});

  Box first = tile;
  first.high[0] = first.low[0] + 1;
  first.high[1] = first.low[1] + 8;
  EXPECT_EQ(elements_by_instalment(first, 8), (Elements{{0, first.size()}}));
  Box last = first;
  last.high[0] = tile.high[0];
  last.low[0] = tile.high[0] - 1;
  EXPECT_EQ(elements_by_instalment(last, 8), Elements{});
}

TEST(Halo, ThatLastsSendsOneMessageToEachMachine) {
  testing::run_workers({40, 50, 5}, [](Team& team) {
    for (int seed = 0; seed < 6 && !HasFailure(); ++seed) {
      SCOPED_TRACE(seed);
      Dice dice(seed);
      const Region region = Region::of({dice(12, 20), dice(12, 20), dice(2, 9)});
      const Format format{8, {2, 3, 1}, {2, 3, 1}, true, Border(dice(2, 4))};
      Array array(std::make_shared<Layout>(Layout::balanced(region, team.tiles())), format,
                  team.own_tiles());
      Halo halo(team, array);
      std::int64_t messages = 0;
      for (std::int64_t start = 0; start < 10; ++start) {
        number(array, start);
        messages = -team.endpoint().counters().network_messages;
        halo.refresh(array);
        messages += team.endpoint().counters().network_messages;
        expect_fresh_ghosts(array, start);
      }
      EXPECT_LE(collectives::sum_of_all(team, messages), 5 * 4);
    }
  });
}

TEST_P(Transfers, RedistributingKeepsEveryValue) {
  for_many_seeds([](Team& team, Dice& dice) {
    const Region region = dice.region(dice(1, 3), 9);
    Array from = random_array(team, dice, dice.layout(region, team.tiles()));
    Array to(dice.layout(region, team.tiles()), {8}, team.own_tiles());
    number(from, 5);
    redistribute(team, from, to);
    expect_fresh_ghosts(to, 5);
  });
}

/// What all workers together sent between machines in the last of three uses of a transfer, and the
/// most connections that one of them then had.
struct Traffic {
  std::int64_t messages, bytes, connections;
};

/// Each tile fetches `wanted(tile)` of an array whose tiles are rows, and checks what it gets.
Traffic fetch_boxes(const testing::Crew& crew, std::int64_t columns, auto wanted) {
  const testing::Shared<Traffic> result;
  testing::run_workers(crew, [&](Team& team) {
    const Region region = Region::of({team.tiles(), columns});
    const auto by_rows = [](const Box& box, int, int count) {
      return Cut{box.low[0] + count / 2, 0, count / 2};
    };
    Array array(std::make_shared<Layout>(testing::layout_by(region, team.tiles(), by_rows)),
                {.element_bytes = 8, .border = Border::wrap}, team.own_tiles());
    std::vector<Transfer::Request> requests;
    std::vector<Bytes> copies;
    std::vector<Patch> targets;
    for (TileId tile(0); tile < team.tiles(); ++tile) {
      const Box box = wanted(tile);
      requests.push_back({tile, box, tile - team.own_tiles().begin});
      if (team.own_tiles().contains(tile))
        targets.push_back(Patch::packed(copies.emplace_back(8 * box.size()).data(), box, 8));
    }
    Census census;
    Transfer transfer(team, array.layout(), array.format(), requests, &census);
    transport::Counters before;
    for (const std::int64_t start : {1000, 2000, 3000}) {
      number(array, start);
      before = team.endpoint().counters();
      transfer.start(array, targets);
      transfer.finish(targets);
      for (int tile = team.own_tiles().begin; const Patch& target : targets)
        for_each_position(wanted(tile++), [&](const Point& position) {
          ASSERT_EQ(element(target, position), numbered(array, start, position));
        });
    }
    const transport::Counters after = team.endpoint().counters();
    const Traffic all{
        collectives::sum_of_all(team, after.network_messages - before.network_messages),
        collectives::sum_of_all(team, after.network_bytes - before.network_bytes),
        collectives::max_of_all(team, after.connections)};
    if (team.rank() == 0) result[0] = all;
  });
  return result[0];
}

TEST(Relaying, ATransposeSendsOneMessageForEachPairOfMachines) {
  for (const testing::Crew& crew : {testing::Crew{96, 96, 8}, testing::Crew{90, 131, 7}}) {
    const Traffic traffic = fetch_boxes(crew, 3 * crew.tiles, [&](int tile) {
      return Box{2, {-1, 3 * tile - 1}, {crew.tiles, 3 * tile + tile % 7}};
    });
    EXPECT_EQ(traffic.messages, crew.machines * (crew.machines - 1)) << crew;
    EXPECT_LE(traffic.connections, 30) << crew;  // Of 77 workers on other machines, or more.
  }
}

TEST(Relaying, WhatAllWantEntersAMachineOnce) {
  const Traffic traffic = fetch_boxes({64, 64, 4}, 8, [](int) { return Box{2, {}, {64, 8}}; });
  EXPECT_EQ(traffic.messages, 4 * 3);
  EXPECT_EQ(traffic.bytes, 3 * 64 * 8 * 8);
}

TEST(Relaying, LongMessagesGoStraightBesideTheRelayedOnes) {
  const Traffic traffic = fetch_boxes({64, 64, 4}, 2048, [](int tile) {
    return Box{2, {}, {64, tile == 5 ? 2048 : 1}};
  });
  EXPECT_EQ(traffic.messages, 4 * 3 + 48);
}

TEST(Relaying, AFewNeighboursSpeakDirectly) {
  const Traffic traffic = fetch_boxes({64, 64, 4}, 8, [](int tile) {
    return Box{2, {tile - 2, 0}, {tile + 3, 8}};
  });
  // Two workers at each end of a machine have something for the next, and each sends one bundle.
  EXPECT_EQ(traffic.messages, 4 * 2 * 2);
}

TEST(Relaying, ServesManyMachinesAndUnevenOnes) {
  for (const testing::Crew& crew : {testing::Crew{53, 53, 53}, testing::Crew{70, 70, 30, true}}) {
    const Traffic traffic = fetch_boxes(crew, crew.tiles, [&](int tile) {
      return Box{2, {0, tile}, {crew.tiles, tile + 1}};
    });
    EXPECT_LE(traffic.messages, crew.machines * 29) << crew;
  }
}

TEST(Relaying, AnOperandThatMovesSeldomCountsItsMessages) {
  testing::run_workers({40, 40, 2}, [](Team& team) {
    Census census;
    for (int trip = 1; trip <= 20; ++trip) {
      const std::int64_t before = team.endpoint().counters().network_messages;
      EXPECT_EQ(census.finds_many(team, trip < 6 ? 2 : 35, 0), trip >= 8);
      const bool counts = trip == 1 || trip == 2 || trip == 4 || trip == 8 || trip == 16;
      EXPECT_EQ(team.endpoint().counters().network_messages > before,
                counts && team.endpoint().seat() == 0);
    }
  });
}

TEST(BoxBroadcast, NoOwnerSendsToEveryWorker) {
  testing::run_workers({300, 300, 5}, [](Team& team) {
    Array array(std::make_shared<Layout>(Layout::balanced(Region::of({40, 40}), team.tiles())),
                {.element_bytes = 8, .border = Border::reflect}, team.own_tiles());
    const Box box{2, {-2, 3}, {40, 43}};
    Census census;
    BoxBroadcast broadcast(team, array.layout(), array.format(), box, census);
    for (const std::int64_t start : {1000, 2000, 3000}) {
      number(array, start);
      const std::int64_t before = team.endpoint().counters().sent_messages;
      Bytes packed = broadcast.run(team, array);
      EXPECT_LE(team.endpoint().counters().sent_messages - before, 25);
      for_each_position(box, [&](const Point& position) {
        ASSERT_EQ(element(Patch::packed(packed.data(), box, 8), position),
                  numbered(array, start, position));
      });
    }
  });
}

/// Some are negative, and many collide. From one `turn` to the next, only the first may change.
std::int64_t pick(std::int64_t i, std::int64_t size, int turn) {
  return (i * i * 31 + i + (i == 0 ? turn / 2 : 0)) % (size + 1) - 1;
}

void fill_with_picks(Array& positions, std::int64_t size, int turn) {
  number(positions, 0);
  for (const Tile& tile : positions.tiles())
    for_each_position(tile.box, [&](const Point& at) {
      element(tile.patch, at) = pick(element(tile.patch, at), size, turn);
    });
}

Array small_array(Team& team, Dice& dice, std::int64_t longest) {
  return random_array(team, dice, dice.layout(dice.region(dice(1, 3), longest), team.tiles()));
}

TEST_P(Transfers, TheLastOfCollidingStoresWins) {
  for_many_seeds([](Team& team, Dice& dice) {
    Array target = small_array(team, dice, 4), positions = small_array(team, dice, 6);
    Array values = random_array(team, dice, positions.shared_layout());
    const std::int64_t size = target.region().size();
    std::vector<std::int64_t> expected(size);
    Scatter scatter;
    for (int turn = 0; turn < 5; ++turn) {
      fill_with_picks(positions, size, turn);
      number(values, 1000 * turn);
      scatter.run(team, values, positions, target);
      for (std::int64_t i = 0; i < positions.region().size(); ++i)
        if (pick(i, size, turn) >= 0) expected[pick(i, size, turn)] = 1000 * turn + i;
      for (const Tile& tile : target.tiles())
        for_each_position(tile.box, [&](const Point& at) {
          ASSERT_EQ(element(tile.patch, at), expected[target.region().box().offset_of(at)]);
        });
    }
  });
}

}  // namespace
}  // namespace tessel::dense
