// Each form of reduction against a plain loop, and against itself under other placements.
#include <gtest/gtest.h>

#include <memory>

#include "comm/collectives/setup.h"
#include "data/dense/blocks.h"
#include "data/dense/transfer.h"
#include "data/reductions/carries.h"
#include "data/reductions/keyed.h"
#include "data/reductions/whole.h"
#include "digest.h"
#include "support/layouts.h"
#include "support/workers.h"

namespace tessel::reductions {
namespace {

using namespace tessel::testing;
using collectives::Team;
using dense::Array;
using dense::Box;
using dense::Layout;
using dense::Point;
using dense::Region;

std::uint64_t value_at(std::int64_t offset) { return scramble(offset); }
bool is_kept(std::int64_t offset, bool masked) { return !masked || scramble(~offset) % 3 != 0; }

void for_each_position(const Box& box, auto visit) {
  for (std::int64_t i = 0; i < box.size(); ++i) visit(box.position_at(i));
}

/// Cuts every dimension, anywhere, so that some tiles are empty.
Layout ragged(const Region& region, int tiles) {
  return testing::layout_by(region, tiles, [](const Box& box, int first, int count) {
    const std::uint64_t dice = graft(first, count);
    const int d = dice % box.rank;
    return dense::Cut{box.low[d] + std::int64_t(dice / 8 % (box.extent(d) + 1)), d,
                      int(1 + dice / 512 % (count - 1))};
  });
}

using MakeLayout = Layout (*)(const Region&, int);
dense::SharedLayout lay_out(Team& team, MakeLayout make, const Region& region) {
  return std::make_shared<Layout>(make(region, team.tiles()));
}

/// Runs `body`, which returns a hash of this worker's results, on the same tiles placed in several
/// ways, and expects one sum of those hashes.
void expect_same_bits_everywhere(const std::function<std::uint64_t(Team&)>& body) {
  const std::vector<std::vector<Crew>> families{{{1, 1}},
                                                {{1, 7}, {3, 7}, {7, 7, 3}},
                                                {{1, 70}, {5, 70, 2, true}, {70, 70}, {21, 70, 10}},
                                                {{1, 1000}, {6, 1000, 2}}};
  for (const std::vector<Crew>& family : families) {
    Shared<std::atomic<std::uint64_t>> sums(family.size());
    for (std::size_t i = 0; i < family.size(); ++i) {
      run_workers(family[i], [&](Team& team) { sums[i] += body(team); });
      EXPECT_EQ(sums[i], sums[0]) << family[i];
    }
  }
}

/// Compares every copy of every element, and hashes each once.
std::uint64_t check(const Array& target, const std::function<Digest(std::int64_t)>& expected) {
  std::uint64_t hash = 0;
  int wrong = 0;
  for (const dense::Tile& tile : target.tiles()) {
    for_each_position(tile.box, [&](const Point& position) {
      const std::int64_t key = target.region().box().offset_of(position);
      const Digest& result = *reinterpret_cast<Digest*>(tile.patch.at(position));
      wrong += !result.has_elements_of(expected(key));
      if (tile.number == 0 || !target.layout().is_replicated()) hash += graft(key, result.shape);
    });
  }
  EXPECT_EQ(wrong, 0) << "in " << to_string(target.region());
  return hash;
}

/// Stands in for the executor: calls `visit(tile, elements, offsets in the region)`.
void sweep(Team& team, const Layout& layout, const std::vector<Box>& boxes, bool masked,
           auto visit) {
  for (std::size_t i = 0; i < boxes.size(); ++i) {
    const dense::Blocks blocks(boxes[i], /*ordered=*/true);
    for (std::int64_t b = 0; b < blocks.count(); ++b) {
      std::vector<std::uint64_t> values;
      std::vector<std::int64_t> offsets;
      for_each_position(blocks[b], [&](const Point& position) {
        const std::int64_t offset = layout.region().box().offset_of(position);
        if (!is_kept(offset, masked)) return;
        offsets.push_back(offset);
        values.push_back(value_at(offsets.back()));
      });
      const char* input = reinterpret_cast<const char*>(values.data());
      visit(team.own_tiles().begin + int(i), Elements{&input, std::ssize(values)}, offsets);
    }
  }
}

std::vector<Box> own_boxes(Team& team, const Layout& layout) {
  std::vector<Box> boxes;
  for (TileId tile = team.own_tiles().begin; tile < team.own_tiles().end; ++tile)
    boxes.push_back(layout.box(tile));
  if (layout.is_replicated()) boxes[0] = layout.box(TileId(0));
  return boxes;
}

TEST(WholeReduction, TakesEachElementOnceAndInOrder) {
  expect_same_bits_everywhere([](Team& team) {
    const Operation operation = digest_operation();
    WholeReduction whole(team, operation);
    std::uint64_t hash = 0;
    for (const MakeLayout make : {Layout::in_order, Layout::replicated}) {
      for (const std::int64_t rows : {0, 1, 53}) {
        const Layout layout = make(Region::of({rows, 101}), team.tiles());
        const bool masked = rows > 1;
        whole.begin(layout.is_replicated());
        sweep(team, layout, own_boxes(team, layout), masked,
              [&](int tile, const Elements& elements, auto) {
                whole.add(*operation.context, TileId(tile), elements);
              });
        whole.end();
        whole.finish();
        Digest expected;
        for (std::int64_t i = 0; i < rows * 101; ++i)
          if (is_kept(i, masked)) expected.add(value_at(i));
        const Digest& result = *reinterpret_cast<Digest*>(operation.context->frame);
        EXPECT_TRUE(result.has_elements_of(expected));
        hash = graft(hash, result.shape);
      }
    }
    EXPECT_EQ(team.rounds(), 3);
    return team.rank() == 0 ? hash : 0;
  });
}

struct Grouping {
  Region source, target;
  MakeLayout source_layout, target_layout;
  std::vector<int> dimensions;
  std::function<std::int64_t(std::int64_t)> key_of;  // Of an offset in the source.
  bool masked = false, ghosts = false;
};

/// Stands in for a kernel that updates a tile's states in place.
void add_along(char* states, const Grouping& grouping, const Box& tile,
               const std::vector<std::int64_t>& offsets) {
  for (const std::int64_t offset : offsets) {
    const Point position = grouping.source.box().position_at(offset);
    std::int64_t slot = 0;
    for (const int d : grouping.dimensions)
      slot = slot * tile.extent(d) + position[d] - tile.low[d];
    reinterpret_cast<Digest*>(states)[slot].add(value_at(offset));
  }
}

/// Delivers all the groupings together, twice.
std::uint64_t group(Team& team, const std::vector<Grouping>& groupings) {
  const Operation operation = digest_operation();
  std::vector<KeyedReduction> reductions;
  std::vector<Array> targets;
  for (const Grouping& grouping : groupings) {
    reductions.emplace_back(team, operation);
    targets.emplace_back(lay_out(team, grouping.target_layout, grouping.target),
                         dense::Format{sizeof(Digest), {grouping.ghosts}}, team.own_tiles());
  }
  for (int use = 0; use < 2; ++use) {
    std::vector<KeyedReduction::Delivery> deliveries;
    for (std::size_t i = 0; i < groupings.size(); ++i) {
      const Grouping& grouping = groupings[i];
      const Layout layout = grouping.source_layout(grouping.source, team.tiles());
      const std::vector<Box> boxes = own_boxes(team, layout);
      reductions[i].begin(targets[i].shared_layout(),
                          {boxes, layout.is_replicated(), grouping.dimensions});
      sweep(team, layout, boxes, grouping.masked,
            [&](int tile, const Elements& elements, auto keys) {
              if (!grouping.dimensions.empty())
                return add_along(reductions[i].states(TileId(tile)), grouping,
                                 layout.box(TileId(tile)), keys);
              for (std::int64_t& key : keys) key = grouping.key_of(key);
              reductions[i].add(*operation.context, TileId(tile), elements, keys.data());
            });
      deliveries.push_back({&reductions[i], &targets[i]});
    }
    KeyedReduction::deliver(team, deliveries);
  }
  std::uint64_t hash = 0;
  for (std::size_t i = 0; i < groupings.size(); ++i) {
    const Grouping& grouping = groupings[i];
    if (grouping.source_layout != Layout::replicated) dense::replicate(team, targets[i]);
    std::vector<Digest> expected(grouping.target.size());
    for (std::int64_t offset = 0; offset < grouping.source.size(); ++offset)
      if (is_kept(offset, grouping.masked)) expected[grouping.key_of(offset)].add(value_at(offset));
    hash += check(targets[i], [&](std::int64_t key) { return expected[key]; });
  }
  return hash;
}

TEST(KeyedReduction, TakesEachKeysElementsOnceAndInOrder) {
  const auto spread = [](std::int64_t keys) {
    return [=](std::int64_t i) { return std::int64_t(scramble(i) % keys); };
  };
  const auto clumped = [](std::int64_t i) {
    return i % 7 == 0 ? 5 : std::int64_t(i / 4000 * 20 + scramble(i) % (1 + i % 4000 / 10));
  };
  const Region line = Region::of({40'009});
  const MakeLayout even = Layout::balanced, ordered = Layout::in_order, copies = Layout::replicated;
  expect_same_bits_everywhere([&](Team& team) {
    return group(team, {{line, Region::of({150'001}), ragged, even, {}, spread(150'001)},
                        {line, Region::of({601}), even, ragged, {}, spread(601), true},
                        {line, Region::of({613}), ragged, even, {}, clumped, false, true}}) +
           group(team, {{Region::of({97, 89}),
                         Region::of({23, 19}),
                         ordered,
                         ragged,
                         {},
                         spread(23 * 19),
                         true,
                         true},
                        {line, Region::of({300, 301}), even, ragged, {}, spread(300 * 301)},
                        {line, Region::of({20'000, 3}), even, ragged, {}, spread(60'000)},
                        {line, Region::of({1}), even, copies, {}, spread(1)},
                        {Region::of({500}), Region::of({40}), copies, copies, {}, spread(40)},
                        {Region::of({500}), Region::of({90}), copies, even, {}, spread(40)},
                        {Region::of({0}), Region::of({5}), even, even, {}, spread(5)}});
  });
}

/// Some uses repeat all the keys of the one before, and others only the first so many, or none.
TEST(KeyedReduction, GivesTheSameBitsWhateverItsEarlierUsesWere) {
  constexpr std::int64_t kElements = 20'011, kKeys = 300'007;
  struct Use {
    std::int64_t changed_from = kElements, end = kElements;
    MakeLayout new_layout = nullptr;
  };
  const std::vector<Use> uses{{},
                              {.changed_from = 17'000},
                              {.changed_from = 0},
                              {.changed_from = 0, .end = 9000},
                              {.changed_from = 0},
                              {.changed_from = 0, .new_layout = ragged}};
  for (const Crew& crew : {Crew{1, 1}, Crew{2, 3}})
    run_workers(crew, [&](Team& team) {
      const Operation operation = digest_operation();
      const Layout source = Layout::in_order(Region::of({kElements}), team.tiles());
      const std::vector<Box> boxes = own_boxes(team, source);
      dense::SharedLayout layout = lay_out(team, Layout::balanced, Region::of({kKeys}));
      const auto run = [&](KeyedReduction& keyed, const Use& use) {
        const auto key_of = [&](std::int64_t i) {
          return scramble(i % 5000 + (i >= use.changed_from)) % kKeys;
        };
        Array target(layout, dense::Format{sizeof(Digest)}, team.own_tiles());
        keyed.begin(layout, {boxes});
        sweep(team, source, boxes, false, [&](int tile, Elements elements, auto keys) {
          elements.count = std::ranges::count_if(keys, [&](std::int64_t i) { return i < use.end; });
          std::ranges::transform(keys, keys.begin(), key_of);
          keyed.add(*operation.context, TileId(tile), elements, keys.data());
        });
        KeyedReduction::deliver(team, std::vector<KeyedReduction::Delivery>{{&keyed, &target}});
        std::vector<Digest> expected(kKeys);
        for (std::int64_t i = 0; i < use.end; ++i) expected[key_of(i)].add(value_at(i));
        return check(target, [&](std::int64_t key) { return expected[key]; });
      };
      KeyedReduction kept(team, operation);
      for (const Use& use : uses) {
        if (use.new_layout) layout = lay_out(team, use.new_layout, Region::of({kKeys}));
        KeyedReduction fresh(team, operation);
        const std::uint64_t expected = run(fresh, use);
        for (int repeat = 0; repeat < 4; ++repeat) EXPECT_EQ(run(kept, use), expected);
      }
    });
}

Grouping along(const Region& source, std::vector<int> dimensions, MakeLayout from, MakeLayout to,
               bool masked) {
  Region target{int(dimensions.size())};
  for (int k = 0; k < target.rank; ++k) target.ranges[k] = source.ranges[dimensions[k]];
  const auto key_of = [=, source = source.box()](std::int64_t offset) {
    const Point position = source.position_at(offset);
    std::int64_t key = 0;
    for (const int d : dimensions) key = key * source.extent(d) + position[d];
    return key;
  };
  return {source, target, from, to, dimensions, key_of, masked};
}

TEST(KeyedReduction, ReducesAlongDimensionsInOrder) {
  const Region grid = Region::of({11, 13, 17});
  expect_same_bits_everywhere([&](Team& team) {
    std::uint64_t hash = 0;
    for (const bool masked : {false, true}) {
      // With one dimension reduced, the tiles of any layout meet each key's elements in order.
      hash += group(team, {along(grid, {0, 1}, ragged, ragged, masked),
                           along(grid, {2, 0}, ragged, Layout::balanced, masked),
                           along(grid, {1, 2}, Layout::balanced, ragged, masked),
                           along(grid, {0}, Layout::in_order, ragged, masked),
                           along(grid, {2}, Layout::in_order, Layout::replicated, masked)});
    }
    return hash + group(team, {along(Region::of({140'003, 2}), {0}, Layout::balanced,
                                     Layout::balanced, false)});
  });
}

/// The lines are the region's last `line_rank` dimensions, and each piece of a row is a run.
std::uint64_t carry(Team& team, const Region& region, MakeLayout make, int line_rank) {
  const Layout layout = make(region, team.tiles());
  const Box all = region.box();
  const ScanLines lines{all.size(), region.factor(region.rank - line_rank, line_rank).size()};
  std::vector<Runs> runs;
  for (const Box& box : own_boxes(team, layout)) {
    auto& [starts, states] = runs.emplace_back();
    dense::for_each_row(box, [&](const Point& start) {
      starts.push_back(all.offset_of(start));
      Digest run;
      for (int i = 0; i < box.extent(box.rank - 1); ++i) run.add(value_at(starts.back() + i));
      states.insert(states.end(), reinterpret_cast<char*>(&run), reinterpret_cast<char*>(&run + 1));
    });
  }
  find_carries(team, digest_operation(), lines, layout.is_ordered(), runs);

  std::uint64_t hash = 0;
  for (const auto& [starts, states] : runs)
    for (std::size_t i = 0; i < starts.size(); ++i) {
      Digest expected;
      for (auto j = starts[i] - starts[i] % lines.length; j < starts[i]; ++j)
        expected.add(value_at(j));
      const Digest& carried = reinterpret_cast<const Digest*>(states.data())[i];
      EXPECT_TRUE(carried.has_elements_of(expected));
      hash += graft(starts[i], carried.shape);
    }
  return hash;
}

TEST(Carries, HoldAllEarlierElementsOfTheLineUnderAnyLayout) {
  expect_same_bits_everywhere([](Team& team) {
    std::uint64_t hash = 0;
    for (const MakeLayout make : {Layout::balanced, Layout::in_order, ragged}) {
      hash += carry(team, Region::of({5003}), make, 1);
      for (const int line_rank : {1, 2, 3})
        hash += carry(team, Region::of({7, 11, 13}), make, line_rank);
    }
    return hash;
  });
}

}  // namespace
}  // namespace tessel::reductions
