#include "data/sparse/placing/refining.h"

#include <gtest/gtest.h>

#include <set>

#include "comm/collectives/setup.h"
#include "data/sparse/placing/clusters.h"
#include "matrices.h"
#include "support/workers.h"

namespace tessel::sparse {
namespace {

constexpr int kTiles = 8, kWidth = 128, kRays = 3000, kSteps = 100;

/// Straight lines across a square, and one row that is too long to stay whole.
Matrix rays() {
  std::array<std::int64_t, 4> ends{};
  const Shape shape{dense::Region::of({kRays + 1, kWidth * kWidth})};
  Matrix matrix = random_matrix("rays", shape, kRays * kSteps, [&](auto& random, int i) {
    const int step = i % kSteps;
    if (step == 0) std::ranges::generate(ends, [&] { return random() % kWidth; });
    const auto at = [&](int d) { return ends[d] + (ends[d + 2] - ends[d]) * step / kSteps; };
    return Key{i / kSteps, at(0) * kWidth + at(1)};
  });
  for (int column = 0; column < kWidth * kWidth; ++column)
    matrix.entries.push_back({{kRays, column}, 1});
  return matrix;
}

struct Placed {
  std::int64_t row, column, bin;
  bool operator==(const Placed&) const = default;
};

std::vector<Placed> placed(int workers, bool is_refined) {
  const Matrix matrix = rays();
  const std::size_t count = matrix.summed().size();
  testing::Shared<Placed> result(count);
  testing::run_workers({.workers = workers, .tiles = kTiles}, [&](collectives::Team& team) {
    const Sorted sorted = matrix.distribute(team);
    Bins bins = cluster_rows(team, sorted);
    if (is_refined) refine_clusters(team, sorted, bins);
    std::vector<Placed> own;
    for (const EntryList& list : sorted.tiles)
      for (const EntryList::Run& run : list.runs())
        for (const std::int64_t column : list.columns(run))
          own.push_back({run.row, column, bins.data()[own.size()]});
    const std::vector<Placed> all = collectives::concatenate(team, own);
    if (team.rank() == 0) std::ranges::copy(all, result.begin());
  });
  return {result.begin(), result.end()};
}

std::size_t slots_of(const std::vector<Placed>& entries) {
  std::set<std::pair<std::int64_t, std::int64_t>> slots;
  for (const auto& [row, column, bin] : entries) slots.emplace(bin / kBinsPerTile, column);
  return slots.size();
}

TEST(Refining, SparesSlotsAndKeepsRowsWholeAndTilesEven) {
  const std::vector<Placed> before = placed(2, false), after = placed(2, true);
  ASSERT_EQ(after.size(), before.size());
  EXPECT_LT(slots_of(after), 0.97 * slots_of(before));
  std::array<std::size_t, kTiles> counts{};
  for (std::size_t i = 0; i < after.size(); ++i) {
    ++counts.at(after[i].bin / kBinsPerTile);
    if (after[i].row == kRays) {
      ASSERT_EQ(after[i], before[i]);
    } else if (i > 0 && after[i].row == after[i - 1].row) {
      ASSERT_EQ(after[i].bin, after[i - 1].bin);
    }
  }
  EXPECT_LE(std::ranges::max(counts), 1.2 * after.size() / kTiles);
}

TEST(Refining, DoesNotDependOnTheWorkers) {
  const std::vector<Placed> alone = placed(1, true);
  for (const int workers : {3, 8}) EXPECT_TRUE(placed(workers, true) == alone) << workers;
}

}  // namespace
}  // namespace tessel::sparse
