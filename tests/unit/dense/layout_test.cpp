#include "data/dense/layout.h"

#include <gtest/gtest.h>

#include <ranges>

#include "data/dense/blocks.h"
#include "data/dense/partition.h"
#include "data/dense/registry.h"
#include "samples.h"

namespace tessel::dense {
namespace {

using namespace samples;

double imbalance(const Layout& layout) {
  std::int64_t fullest = 0;
  for (TileId tile; tile < layout.tiles(); ++tile)
    fullest = std::max(fullest, layout.box(tile).size());
  return double(fullest) * layout.tiles() / layout.region().size();
}

TEST(Layout, EveryPositionIsInTheBoxOfItsOwnerAlone) {
  Dice dice(1);
  for (int trial = 0; trial < 300; ++trial) {
    const Region region = dice.region(dice(1, 4), 7);
    const SharedLayout layout = dice.layout(region, dice(1, 40));
    std::int64_t covered = 0;
    bool ordered = true;
    for (TileId tile; tile < layout->tiles(); ++tile)
      for_each_position(layout->box(tile), [&](const Point& position) {
        ASSERT_EQ(layout->owner(position), tile);
        ordered &= region.box().offset_of(position) == covered++;
      });
    EXPECT_EQ(covered, region.size());
    EXPECT_TRUE(ordered || !layout->is_ordered());
    EXPECT_TRUE(Layout::in_order(region, layout->tiles()).is_ordered());
    EXPECT_EQ(Layout(region, layout->tiles(), layout->recipe()), *layout);
  }
}

/// Beyond Layout::kGroups tiles most cuts are in no table, and the summary skips most nodes.
TEST(Layout, OfManyTilesAgreesWithItselfAndWithWhatIsCarriedFromIt) {
  Dice dice(3);
  for (int trial = 0; trial < 40; ++trial) {
    const int rank = dice(1, 3), tiles = dice(1025, 6000);
    const std::int64_t longest = rank == 1 ? 30000 : rank == 2 ? 200 : 35;
    const Region region = dice.region(rank, longest), other = dice.region(rank, longest);
    const Layout model = Layout::by_rule(region, tiles, {CutRule::Kind(trial % 5), rank - 1});
    for (const Layout& layout : {model, model.carried_to(other)}) {
      const Box whole = layout.region().box();
      std::int64_t covered = 0, fullest = 0;
      bool ordered = true;
      layout.for_each_overlap(whole, [&](TileId tile, const Box& box) {
        ASSERT_EQ(box, layout.box(tile));
        ASSERT_EQ(layout.owner(box.low), tile);
        for (int d = 0; d < rank; ++d)
          ASSERT_TRUE(layout.cuts(d) || box.extent(d) == whole.extent(d));
        ordered &= whole.offset_of(box.low) == covered;
        covered += box.size();
        fullest = std::max(fullest, box.size());
      });
      EXPECT_EQ(covered, whole.size());
      EXPECT_EQ(layout.fullest(), fullest);
      EXPECT_TRUE(ordered || !layout.is_ordered());
    }
  }
}

TEST(Layout, OfABillionTilesIsMadeAndAskedAtOnce) {
  const int tiles = 1'000'000'000;
  Registry registry(tiles);
  const SharedLayout grid = registry.layout_of(Region::of({40'000, 40'000, 12'500}));
  EXPECT_LT(grid->fullest(), 1.3 * grid->region().size() / tiles);
  const Point far{31'000, 17, 9'999};
  EXPECT_TRUE(grid->box(grid->owner(far)).contains(far));
}

TEST(Layout, CanLieOnAFewEvenlySpacedTiles) {
  const Layout layout = Layout::on_few(Region::of({11000}), 1000, 11);
  for (int tile = 0, owners = 0; tile < 1000; ++tile) {
    const bool is_owner = tile == owners * 1000 / 11;
    EXPECT_EQ(layout.box(TileId(tile)).size(), is_owner ? 1000 : 0) << tile;
    owners += is_owner;
  }
  EXPECT_TRUE(layout.is_ordered());
  EXPECT_LT(layout.recipe().chosen.size(), 11 * 10);
}

TEST(Layout, LargeGridsAreBalancedAndKeepTheirRows) {
  for (int tiles : {2, 3, 7, 32, 100, 1000}) {
    const Layout layout = Layout::balanced(Region::of({512, 512, 256}), tiles);
    EXPECT_LT(imbalance(layout), 1.13) << tiles;  // One more plane each way on 16 by 16 rows.
    EXPECT_EQ(layout.box(TileId(tiles / 2)).extent(2), 256) << tiles;
  }
  EXPECT_LT(imbalance(Layout::balanced(Region::of({3, 100000}), 32)), 1.01);
  EXPECT_LT(imbalance(Layout::balanced(Region::of({4000, 4000, 1250}), 2000)), 1.03);
  EXPECT_LT(imbalance(Layout::balanced(Region::of({std::int64_t{1} << 60}), 1000)), 1.001);
}

TEST(Registry, AnInteriorIsCutWhereItsGridIs) {
  Registry registry(12);
  const SharedLayout grid = registry.layout_of(Region::of({50, 70}));
  const SharedLayout interior = registry.layout_of(Region{2, {{{1, 48, 1}, {1, 68, 1}}}});
  for_each_position(interior->region().box(), [&](const Point& position) {
    ASSERT_EQ(interior->owner(position), grid->owner(interior->region().index_at(position)));
  });
  EXPECT_EQ(registry.offer(Layout::replicated(grid->region(), 12)), grid);
}

TEST(Registry, ALongerRegionIsNotPiledOnTheLastTile) {
  Registry registry(100);
  registry.settle(Region::of({1'000'000}));
  EXPECT_LT(imbalance(*registry.layout_of(Region::of({1'300'000}))), 1.01);
}

TEST(Registry, ASettledLayoutNeverChangesAndIsTheSameAfterARestore) {
  Dice dice(2);
  Registry registry(7);
  std::vector<Layout> settled;
  for (int n = 0; n < 4 * Registry::kMostEntries; ++n) {
    const Region region{2, {{{dice(0, 9), dice(1, 200), 1}, {dice(0, 9), dice(1, 200), 1}}}};
    if (n % 9 == 0) registry.offer(Layout::in_order(region, 7));
    registry.settle(region, n % 2);
    settled.push_back(*registry.find(region));
  }
  EXPECT_EQ(registry.entries().size(), Registry::kMostEntries);
  Registry resumed(7);
  resumed.restore(registry.entries());
  for (const Layout& layout : settled | std::views::reverse) {
    ASSERT_EQ(*registry.find(layout.region()), layout);
    ASSERT_EQ(*resumed.find(layout.region()), layout);
  }
}

TEST(Registry, ALayoutInUseKeepsItsAddress) {
  Registry registry(4);
  const SharedLayout held = registry.layout_of(Region::of({9, 9}));
  for (int n = 1; n < 1000; ++n) registry.layout_of(Region::of({n}));
  EXPECT_EQ(registry.find(held->region()), held);
}

TEST(Blocks, CoverTheBoxInAMonotoneOrderAndCanBeLocated) {
  for (const Region& region :
       {Region::of({1}), Region::of({5000}), Region::of({3, 4100}), Region::of({700, 9}),
        Region::of({5, 301, 130}), Region::of({3, 11, 2500}), Region::of({2, 3, 200, 100})}) {
    for (const auto& [ordered, grain] :
         {std::pair{false, 2048}, {true, 2048}, {false, 128}, {true, 64}, {false, 640}}) {
      const Box box = region.box();
      const Blocks blocks(box, ordered, grain);
      std::int64_t covered = 0;
      for (std::int64_t number = 0; number < blocks.count(); ++number) {
        const Box block = blocks[number];
        ASSERT_TRUE(!block.empty() && box.contains(block));
        ASSERT_LE(block.size(), blocks.most_elements());
        ASSERT_LE(blocks.most_elements(), grain);
        for_each_position(block, [&](const Point& position) {
          const Blocks::Place place = blocks.locate(position);
          ASSERT_EQ(place.block, number);
          ASSERT_EQ(place.offset, block.offset_of(position));
          ASSERT_TRUE(!ordered || box.offset_of(position) == covered);
          ++covered;
          for (int d = 0; d < box.rank; ++d) {
            Point next = position;
            ASSERT_TRUE(++next[d] == box.high[d] || blocks.locate(next).block >= number);
          }
        });
      }
      EXPECT_EQ(covered, box.size());
    }
  }
}

TEST(Partition, GivesEachPositionToTheOwnerOfItsAnchor) {
  Dice dice(2);
  for (int trial = 0; trial < 500; ++trial) {
    const Region region = dice.region(dice(1, 3), 9, 2);
    const Box sweep = dice.region(dice(1, 3), 6).box();
    const SharedLayout layout = dice.layout(region, dice(1, 12));
    Affine anchor{sweep.rank, region.rank};
    for (int a = 0; a < region.rank; ++a) {
      anchor.base[a] = dice(-4, 12);
      anchor.slope[a][dice(0, sweep.rank - 1)] = dice(-3, 3);
    }
    const Partition partition(sweep, *layout, anchor);
    std::int64_t covered = 0;
    partition.search([](const Box&) { return true; },
                     [&](int tile, const Box& share) {
                       ASSERT_EQ(share, partition.share(TileId(tile)));
                       covered += share.size();
                       for_each_position(share, [&](const Point& position) {
                         Point at = anchor(position);
                         for (int a = 0; a < region.rank; ++a)
                           at[a] =
                               divide_down(at[a] - region.ranges[a].first, region.ranges[a].stride);
                         ASSERT_TRUE(!region.box().contains(at) || layout->owner(at) == tile);
                       });
                     });
    EXPECT_EQ(covered, sweep.size());
  }
}

TEST(Array, AlignsRowsThatHaveGhostsAndPacksThoseThatHaveNone) {
  const auto layout = std::make_shared<Layout>(Layout::balanced(Region::of({5, 100}), 1));
  const Array ghosted(layout, {8, {1, 1}, {1, 1}}, {TileId(0), TileId(1)}),
      plain(layout, {8}, {TileId(0), TileId(1)});
  for (int row = 0; row < 5; ++row)
    EXPECT_EQ(std::uintptr_t(ghosted.tile(TileId(0)).patch.at({row, 0})) % 64, 0u);
  EXPECT_EQ(ghosted.tile(TileId(0)).patch.step[0], 104);
  EXPECT_EQ(plain.tile(TileId(0)).patch.step[0], 100);
}

}  // namespace
}  // namespace tessel::dense
