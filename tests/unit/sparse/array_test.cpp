#include "data/sparse/array.h"

#include <gtest/gtest.h>

#include "comm/collectives/setup.h"
#include "data/dense/transfer.h"
#include "data/sparse/convert.h"
#include "data/sparse/key_ranges.h"
#include "data/sparse/queries/look_up.h"
#include "data/sparse/redistribute.h"
#include "matrices.h"
#include "support/workers.h"

namespace tessel::sparse {
namespace {

using collectives::Team;

struct Held {
  Key key;
  double value;
  std::int64_t tile;
  bool operator==(const Held&) const = default;
};

std::vector<Held> all_of(Team& team, const Sorted& sorted) {
  std::vector<Held> own;
  for (TileId tile = team.own_tiles().begin; const EntryList& list : sorted.tiles) {
    list.for_each([&](Key key, const std::byte* value) {
      own.push_back({key, *reinterpret_cast<const double*>(value), tile});
    });
    ++tile;
  }
  return collectives::concatenate(team, own);
}

TEST(Sorted, SumsRepeatsInOrderDropsZerosAndEvensOutTheTiles) {
  testing::run_workers({.workers = 3, .tiles = 7}, [](Team& team) {
    for (const Matrix& matrix : assorted_matrices()) {
      SCOPED_TRACE(matrix.name);
      const Sorted sorted = matrix.distribute(team);
      std::vector<std::pair<const Key, double>> found;
      for (const Held& held : all_of(team, sorted)) found.emplace_back(held.key, held.value);
      EXPECT_TRUE(std::ranges::equal(found, matrix.summed()));
      for (const EntryList& list : sorted.tiles)
        EXPECT_LE(std::int64_t(list.size()), sorted.count / 7 + sorted.longest_whole_row(7));
    }
  });
}

/// So many workers form groups, and none knows the keys of all.
TEST(Redistribute, KeepsTheOrderOfSendersAndOfTheirListsWhateverTheColumnsWidth) {
  constexpr int kWorkers = 3, kTiles = 5,
                kEach = 40'000;  // Several waves, with long and short parcels.
  const auto entry = [](std::int64_t number) {
    const std::int64_t column = number / 7 % 3 << 32 | (number * 2654435761 & UINT32_MAX);
    return Held{{number / 900 % 5, column}, double(number), number % 97 == 0 ? 4 : number / 3 % 4};
  };
  std::vector<Held> expected;
  for (std::int64_t number = 0; number < kWorkers * kEach; ++number)
    expected.push_back(entry(number));
  std::ranges::stable_sort(expected, {}, &Held::tile);
  testing::run_workers({.workers = kWorkers, .tiles = kTiles, .machines = 2}, [&](Team& team) {
    EntryList list(sizeof(double));
    Bins tiles;
    for (int i = 0; i < kEach; ++i) {
      const Held held = entry(team.rank() * kEach + i);
      list.append(held.key, &held.value);
      tiles.push_back(held.tile);
    }
    const Sorted moved{.tiles = redistribute(team, std::move(list), std::move(tiles))};
    EXPECT_TRUE(all_of(team, moved) == expected);
    for (const EntryList& tile : moved.tiles)
      EXPECT_EQ(std::ranges::adjacent_find(tile.runs(), {}, &EntryList::Run::row),
                tile.runs().end());
  });
}

TEST(Sorted, IsSortedAndSearchedInGroupsOfWorkers) {
  testing::run_workers({.workers = 300, .machines = 3, .seconds = 600}, [](Team& team) {
    constexpr std::int64_t kRows = 3001, kEach = 40;
    const auto row_of = [](std::int64_t store) { return store * 1009 % kRows; };
    EntryList list(sizeof(double));
    for (std::int64_t store = team.rank() * kEach; store < (team.rank() + 1) * kEach; ++store) {
      const double value = store + 1;
      list.append({row_of(store), 7}, &value);
    }
    const auto keep_later = [](std::byte* earlier, const std::byte* later) {
      std::copy_n(later, sizeof(double), earlier);
    };
    const Sorted sorted = sort_entries(team, {dense::Region::of({kRows, 9})}, Type::real(),
                                       std::move(list), keep_later);
    EXPECT_EQ(sorted.count, kRows);
    std::vector<double> last(kRows);
    for (std::int64_t store = 0; store < team.size() * kEach; ++store)
      last[row_of(store)] = store + 1;

    const std::int64_t row = row_of(team.rank());
    const Key keys[] = {{row, 7}, {row, 8}, {(row + 1) % kRows, 7}};
    double found[3];
    look_up(team, sorted, [&](const Want& want) { want(keys, reinterpret_cast<char*>(found)); });
    EXPECT_TRUE(found[0] == last[row] && found[1] == 0 && found[2] == last[keys[2].row]);
    EXPECT_EQ(fetch_rows(team, sorted, {&row, 1}).size(), 1u);

    // Even a search among all the keys knows only the two groups, and the members of its own.
    const std::vector<Holders> steps = find_holders(team, sorted.tiles);
    ASSERT_EQ(steps.size(), 2u);
    EXPECT_EQ(steps[0].size(), 2u);
    EXPECT_LE(steps[1].size(), 150u);
    std::vector<std::int64_t> rows;
    std::vector<Key> everywhere;
    for (std::int64_t next = team.rank() % 97; next < kRows; next += 97) {
      rows.push_back(next);
      everywhere.push_back({next, 7});
    }
    std::vector<double> values(rows.size());
    look_up(team, sorted,
            [&](const Want& want) { want(everywhere, reinterpret_cast<char*>(values.data())); });
    const EntryList fetched = fetch_rows(team, sorted, rows);
    ASSERT_EQ(fetched.size(), rows.size());
    for (std::size_t i = 0; i < rows.size(); ++i) {
      EXPECT_EQ(values[i], last[rows[i]]);
      EXPECT_EQ(*reinterpret_cast<const double*>(fetched.value(i)), last[rows[i]]);
    }
  });
}

TEST(Sorted, GivesWholeRowsThatSpanWorkersAndGroups) {
  testing::run_workers({.workers = 300, .machines = 3, .seconds = 600}, [](Team& team) {
    constexpr std::int64_t kRows = 7, kColumns = 900, kEach = kRows * kColumns / 300;
    EntryList list(sizeof(double));
    for (std::int64_t at = team.rank() * kEach; at < (team.rank() + 1) * kEach; ++at) {
      const double value = at + 1;
      list.append({at / kColumns, at % kColumns}, &value);
    }
    const Sorted sorted = sort_entries(team, {dense::Region::of({kRows, kColumns})}, Type::real(),
                                       std::move(list), adding(Type::real()));
    const std::int64_t rows[] = {team.rank() % 4, 4 + team.rank() % 3};
    std::vector<double> found, expected;
    fetch_rows(team, sorted, rows).for_each([&](Key key, const std::byte* value) {
      found.push_back(*reinterpret_cast<const double*>(value));
      EXPECT_EQ(found.back(), key.row * kColumns + key.column + 1);
    });
    for (const std::int64_t row : rows)
      for (std::int64_t column = 0; column < kColumns; ++column)
        expected.push_back(row * kColumns + column + 1);
    EXPECT_TRUE(found == expected);
  });
}

TEST(SparseArray, IsTheSameAfterBeingAnOperatorADenseArrayOrAnImage) {
  testing::run_workers({.workers = 3, .tiles = 5}, [](Team& team) {
    for (const Matrix& matrix : assorted_matrices()) {
      SCOPED_TRACE(matrix.name);
      dense::Registry registry(team.tiles());
      Array array(matrix.distribute(team));
      const std::vector<Held> expected = all_of(team, array.sorted(team));
      array.as_operator(team, registry);
      Sorted sorted = array.sorted(team);
      for (EntryList& list : sorted.tiles) {
        list.append_image(std::exchange(list, EntryList(sizeof(double))).image());
      }
      EXPECT_TRUE(all_of(team, sorted) == expected);

      if (matrix.shape.size() > 2e7) continue;
      dense::Array dense(registry.layout_of(matrix.shape.region), {sizeof(double)},
                         team.own_tiles());
      store_entries(team, sorted, dense);
      EXPECT_TRUE(all_of(team, entries_of(team, dense, matrix.shape.row_rank, Type::real(),
                                          Zeros::drop)) == expected);
    }
  });
}

TEST(SparseArray, SendsATileItsBoxOfAVastRegion) {
  testing::run_workers({.workers = 2}, [](Team& team) {
    constexpr std::int64_t kFar = 3'000'000'000;
    const Matrix matrix{"",
                        {dense::Region::of({kFar, kFar})},
                        {{{kFar - 2, kFar - 1}, 7}, {{kFar - 2, 0}, 1}, {{4, kFar - 1}, 2}}};
    const std::pair corner{TileId(1), dense::Box{2, {kFar - 3, kFar - 2}, {kFar, kFar}}};
    Sorted sorted = matrix.distribute(team);
    sorted.tiles = send_boxes(team, sorted, {&corner, 1});
    EXPECT_TRUE(all_of(team, sorted) == (std::vector<Held>{{{kFar - 2, kFar - 1}, 7, 1}}));
  });
}

}  // namespace
}  // namespace tessel::sparse
