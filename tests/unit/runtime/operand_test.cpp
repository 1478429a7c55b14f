#include "runtime/operand.h"

#include <gtest/gtest.h>

#include "../dense/samples.h"
#include "support/workers.h"

namespace tessel::runtime {
namespace {

using namespace dense;
using namespace dense::samples;

/// What a numbered array gives at an index, if anything.
std::optional<std::int64_t> value_at(const Array& array, std::int64_t start, Point index) {
  for (int a = 0; a < array.region().rank; ++a) {
    const kernel::Range& range = array.region().ranges[a];
    const bool between = (index[a] - range.first) % range.stride != 0;
    if (between && array.format().border == Border::none) return std::nullopt;
    if (between && array.format().border == Border::constant) return kBorderValue;
    index[a] = divide_down(index[a] - range.first, range.stride);
  }
  return numbered(array, start, index);
}

struct Case {
  Region sweep;
  SharedLayout anchor_layout, layout;
  Affine anchor, indices;
  plan::Operand operand;
};

/// A stencil in the anchor's own layout, or any access to any array.
Case draw_case(Dice& dice, int tiles) {
  Case drawn{dice.region(dice(1, 3), 8, dice(1, 2))};
  drawn.anchor_layout = drawn.layout = dice.layout(drawn.sweep, tiles);
  drawn.anchor = drawn.indices = Affine::indices_of(drawn.sweep);
  if (dice(0, 1)) {
    drawn.layout = dice.layout(dice.region(dice(1, 3), 8, dice(1, 3)), tiles);
    drawn.indices = {drawn.sweep.rank, drawn.layout->region().rank};
    for (int a = 0; a < drawn.indices.array_rank; ++a)
      for (int terms = dice(0, 2); terms > 0; --terms)
        drawn.indices.slope[a][dice(0, drawn.sweep.rank - 1)] =
            dice(-2, 2) * (dice(0, 29) == 0 ? 1'000'003 : 1);
  }
  const Region& region = drawn.layout->region();
  for (int a = 0; a < region.rank; ++a) drawn.indices.base[a] += dice(0, 1) * dice(-2, 2);
  if (region.ranges[region.rank - 1].stride == 1 && dice(0, 1))
    drawn.operand.before = dice(0, 2), drawn.operand.after = dice(0, 2);
  return drawn;
}

void expect_view(const Case& drawn, const Array& array, std::int64_t start, const Box& share,
                 const kernel::View& view) {
  for_each_position(share, [&](const Point& position) {
    auto address = reinterpret_cast<std::uintptr_t>(view.origin);
    for (int d = 0; d < share.rank; ++d) address += position[d] * view.step[d] * 8;
    for (std::int64_t shift = -drawn.operand.before; shift <= drawn.operand.after; ++shift) {
      Point index = drawn.indices(position);
      index[array.region().rank - 1] += shift;
      const std::int64_t found = reinterpret_cast<const std::int64_t*>(address)[shift];
      ASSERT_EQ(found, value_at(array, start, index).value_or(found));
    }
  });
}

void check_case(collectives::Team& team, Dice& dice) {
  const Case drawn = draw_case(dice, team.tiles());
  Array array(drawn.layout, dice.format(drawn.layout->region().rank, dice(0, 4)), team.own_tiles());
  Halo halo(team, array);
  const Partition partition(drawn.sweep.box(), *drawn.anchor_layout, drawn.anchor);
  std::vector<Box> shares;
  for (const Tile& tile : array.tiles())
    shares.push_back(partition.share(
        partition.layout().is_replicated() && shares.empty() ? TileId(0) : tile.number));

  Case near = drawn;  // Another point of the same stencil.
  for (int a = 0; a < array.region().rank; ++a) near.indices.base[a] += dice(0, 1) * dice(-3, 3);
  const Case* const cases[] = {&drawn, &near};

  const BoundOperand::Setting setting{team, partition, shares, dice(0, 1) == 1};
  BoundOperand operands[2];
  for (int k : {0, 1}) operands[k].aim(setting, cases[k]->operand, cases[k]->indices, array, false);
  if (dice(0, 3) > 0) operands[0].share_copies_with(operands[1]);
  for (BoundOperand& bound : operands) bound.bind(setting, array);

  for (std::int64_t start : {1000, 2000}) {
    number(array, start);
    for (int k : {0, 1}) {
      BoundOperand& bound = operands[k];
      if (bound.needs_ghosts()) halo.refresh(array);
      if (bound.fetches()) bound.start_fetch(team, array), bound.finish_fetch();
      for (std::size_t i = 0; i < shares.size(); ++i) {
        kernel::View view{bound.origin(i, array)};
        bound.set_steps(i, view);
        expect_view(*cases[k], array, start, shares[i], view);
      }
    }
  }
}

TEST(BoundOperand, ShowsEveryTileTheElementsThatItsSubscriptsName) {
  for (const testing::Crew& crew : {testing::Crew{1, 1}, {1, 7}, {3, 3}, {4, 21, 2}}) {
    testing::run_workers(crew, [](collectives::Team& team) {
      for (int seed = 0; seed < 1500 && !HasFailure(); ++seed) {
        SCOPED_TRACE(seed);
        Dice dice(seed);
        check_case(team, dice);
      }
    });
  }
}

TEST(BoundOperand, TheFirstStrayIndexIsFound) {
  Dice dice(3);
  for (int trial = 0; trial < 3000; ++trial) {
    Case drawn = draw_case(dice, 1);
    drawn.operand.before = drawn.operand.after = 0;
    const Array array(drawn.layout, {8}, {TileId(0), TileId(1)});
    std::optional<Point> expected;
    for_each_position(drawn.sweep.box(), [&](const Point& position) {
      if (!expected && !value_at(array, 0, drawn.indices(position))) expected = position;
    });
    const auto stray =
        find_stray(drawn.operand, drawn.indices, drawn.sweep, {.region = array.region()});
    ASSERT_EQ(stray ? std::optional(stray->position) : std::nullopt, expected);
  }
}

}  // namespace
}  // namespace tessel::runtime
