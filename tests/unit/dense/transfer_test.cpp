#include <gtest/gtest.h>

#include "data/dense/halo.h"
#include "data/dense/indirect.h"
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

void expect_fresh_ghosts(const Array& array, std::int64_t start) {
  const Format& format = array.format();
  for (const Tile& tile : array.tiles())
    for_each_position(grown(tile.box, format.below, format.above), [&](const Point& position) {
      int faces = 0;
      for (int d = 0; d < tile.box.rank; ++d)
        faces += position[d] < tile.box.low[d] || position[d] >= tile.box.high[d];
      const auto expected = numbered(array, start, position);
      if (!expected || (faces > 1 && !format.corners)) return;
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

TEST_P(Transfers, AGatherSeesTheLatestValuesAndPositions) {
  for_many_seeds([](Team& team, Dice& dice) {
    Array source = small_array(team, dice, 5), positions = small_array(team, dice, 6);
    Array target = random_array(team, dice, positions.shared_layout());
    Gather gather;
    for (int turn = 0; turn < 5; ++turn) {
      fill_with_picks(positions, source.region().size(), turn);
      number(source, 1000 * turn);
      gather.run(team, source, positions, target);
      for (const Tile& tile : target.tiles())
        for_each_position(tile.box, [&](const Point& at) {
          const std::int64_t position = element(positions.tile(tile.number).patch, at);
          ASSERT_TRUE(position < 0 || element(tile.patch, at) == 1000 * turn + position);
        });
    }
  });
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
