#include "data/sparse/products/product.h"

#include <gtest/gtest.h>

#include <cmath>
#include <numeric>
#include <thread>

#include "base/hash.h"
#include "comm/collectives/setup.h"
#include "data/dense/transfer.h"
#include "matrices.h"
#include "support/workers.h"

namespace tessel::sparse {
namespace {

using collectives::Team;
using testing::Crew;

void in_turn(int count, const std::function<void(int)>& work) {
  for (int i = 0; i < count; ++i) work(i);
}

using kernel::Terms;

template <class Real, Terms kTerms = Terms::any>
const auto kSteps = kernel::product_steps<Real, Real, Real, kTerms>(
    [](Real& total) { total = 0; }, [](Real& total, Real right) { total += right; },
    [](Real& total, Real value, Real element, std::size_t) { total += value * element; });

template <class Real, kernel::Direction kDirection, Terms kTerms>
void sum_of_products(const kernel::Context*, const kernel::ProductCall* call) {
  kernel::multiply_panels<kDirection>(kSteps<Real, kTerms>, *call);
}

template <class Real = double, Terms kTerms = Terms::any>
Arithmetic plus_times() {
  return {.along = sum_of_products<Real, kernel::Direction::along, kTerms>,
          .across = sum_of_products<Real, kernel::Direction::across, kTerms>,
          .vector_bytes = sizeof(Real),
          .result_bytes = sizeof(Real),
          .states = scatter::Combiner::sum(sizeof(Real), sizeof(Real))};
}

/// A^T W A x.
template <class Real, Terms kTerms = Terms::any>
void weigh(const kernel::Context*, const kernel::ProductCall* call) {
  const auto between = [&](std::size_t row) {
    return reinterpret_cast<const Real*>(call->operands[1])[row] *
           reinterpret_cast<Real*>(call->states)[row];
  };
  kernel::multiply_there_and_back(kSteps<Real, kTerms>, between, kSteps<Real, kTerms>, *call);
}

/// Calls `visit(tile, block, positions)` for this worker's blocks of one side.
void for_each_block(const SidePlan& link, bool backwards, auto visit) {
  const dense::Box whole = link.layout->region().box();
  for (TileId tile; tile < std::ssize(link.owners); ++tile) {
    const dense::Blocks& blocks = link.owners[tile].blocks;
    for (std::int64_t i = 0; i < blocks.count(); ++i) {
      const std::int64_t block = backwards ? blocks.count() - 1 - i : i;
      std::vector<std::int64_t> positions;
      for (std::int64_t k = 0; k < blocks[block].size(); ++k)
        positions.push_back(whole.offset_of(blocks[block].position_at(k)));
      visit(tile, block, positions);
    }
  }
}

/// Takes and returns whole vectors.
template <class Real>
std::vector<Real> multiply(Team& team, Product& product, bool transposed,
                           const std::vector<Real>& x, bool backwards = false,
                           Product::Fusion fusion = {}) {
  const SidePlan& from = product.matrix()->side_plan(transposed ? Side::rows : Side::columns);
  const SidePlan& to = product.matrix()->side_plan(transposed ? Side::columns : Side::rows);
  std::vector<Real> column(dense::Blocks::kMostElements), y(to.layout->region().size());
  product.begin_feed();
  for_each_block(from, backwards, [&](int tile, std::int64_t block, const auto& positions) {
    std::ranges::transform(positions, column.begin(), [&](std::int64_t at) { return x[at]; });
    product.feed(tile, block, reinterpret_cast<char*>(column.data()));
  });
  product.multiply(in_turn, product.can_fuse() ? fusion : Product::Fusion{});
  product.begin_emit(in_turn);
  for_each_block(to, backwards, [&](int tile, std::int64_t block, const auto& positions) {
    product.emit(tile, block, reinterpret_cast<char*>(column.data()));
    for (std::size_t k = 0; k < positions.size(); ++k) y[positions[k]] = column[k];
  });
  if (!to.layout->is_replicated()) collectives::combine_each(team, std::span(y), std::plus{});
  return y;
}

template <class Real>
std::vector<Real> wave(std::int64_t length) {
  std::vector<Real> values(length);
  for (std::int64_t i = 0; i < length; ++i) values[i] = Real(std::sin(i + 0.5));
  return values;
}

template <class Real>
void expect_product(const Matrix& matrix, bool transposed, const std::vector<Real>& x,
                    const std::vector<Real>& y) {
  std::vector<double> expected(y.size()), scale(y.size());
  for (const auto& [key, value] : matrix.entries) {
    const double term = value * x[transposed ? key.row : key.column];
    expected[transposed ? key.column : key.row] += term;
    scale[transposed ? key.column : key.row] += std::abs(term);
  }
  for (std::size_t i = 0; i < y.size(); ++i)
    ASSERT_NEAR(y[i], expected[i], scale[i] * 100 * std::numeric_limits<Real>::epsilon()) << i;
}

/// Checks A x and A^T W A x, with and without a fused normal product. Returns a hash of both.
template <class Real>
std::uint64_t check_products(Team& team, const Matrix& matrix, std::optional<Policy> policy,
                             dense::Registry& registry) {
  const auto prepared =
      std::make_shared<Operator>(team, matrix.distribute<Real>(team), registry, policy);
  Product forward(prepared, false, plus_times<Real>()), back(prepared, true, plus_times<Real>());
  const std::vector<Real> x = wave<Real>(matrix.columns()), w = wave<Real>(matrix.rows());
  const std::vector<Real> u = multiply(team, forward, false, x);
  std::vector<Real> weighted(u.size());
  std::ranges::transform(w, u, weighted.begin(), std::multiplies{});
  const std::vector<Real> q = multiply(team, back, true, weighted);
  expect_product(matrix, false, x, u);
  expect_product(matrix, true, weighted, q);

  dense::Array weights(prepared->side_plan(Side::rows).layout, {sizeof(Real)}, team.own_tiles());
  const dense::Box rows = weights.region().box();
  for (const dense::Tile& tile : weights.tiles())
    dense::copy(dense::Patch::packed(w.data(), rows, sizeof(Real)), tile.patch, tile.box);
  weights.mark_written();
  EXPECT_TRUE(multiply(team, forward, false, x, true, {&back, weigh<Real>, {&weights}}) == u);
  EXPECT_TRUE(multiply(team, back, true, weighted, true) == q);
  if constexpr (std::is_same_v<Real, double>) {  // Four at a time, with the same bits.
    constexpr Terms kFours = Terms::products_of_doubles;
    Product there(prepared, false, plus_times<Real, kFours>());
    Product home(prepared, true, plus_times<Real, kFours>());
    for (const Product::Fusion& fusion :
         {Product::Fusion{}, {&home, weigh<Real, kFours>, {&weights}}}) {
      EXPECT_TRUE(multiply(team, there, false, x, false, fusion) == u);
      EXPECT_TRUE(multiply(team, home, true, weighted) == q);
    }
  }

  std::int64_t found = 0;
  const std::map<Key, double> summed = matrix.summed();
  prepared->entries(team).for_each([&](Key key, const std::byte* value) {
    found += std::abs(*reinterpret_cast<const Real*>(value) -
                      (summed.contains(key) ? summed.at(key) : 0)) < 1e-6;
  });
  EXPECT_EQ(collectives::sum_of_all(team, found), prepared->counts().formats.nonzeros());
  return hash_bytes(std::as_bytes(std::span(u)), hash_bytes(std::as_bytes(std::span(q))));
}

template <class Real>
std::uint64_t hash_of_products(const Crew& crew, const Matrix& matrix,
                               std::optional<Policy> policy) {
  const testing::Shared<std::uint64_t> hash;
  testing::run_workers(crew, [&](Team& team) {
    dense::Registry registry(team.tiles());
    hash[0] = check_products<Real>(team, matrix, policy, registry);
    // As after a resume, when the layouts are there already.
    EXPECT_EQ(check_products<Real>(team, matrix, policy, registry), hash[0]);
  });
  return hash[0];
}

/// Counts the distinct pairs of a row or column and a tile that touches it but does not own it.
std::int64_t values_needed(Team& team, const Sorted& matrix, const NonzeroPlacement& placement) {
  std::vector<std::array<std::int64_t, 3>> needs;
  const std::uint32_t* bin = placement.bins.data();
  for (const EntryList& list : matrix.tiles)
    list.for_each([&](Key key, const std::byte*) {
      const int tile = int(*bin++ / kBinsPerTile);
      const auto owns = [&](const dense::Layout& layout, std::int64_t position) {
        return layout.box(TileId(tile)).contains(layout.region().box().position_at(position));
      };
      if (!owns(*placement.rows, key.row)) needs.push_back({0, key.row, tile});
      if (!owns(*placement.columns, key.column)) needs.push_back({1, key.column, tile});
    });
  needs = collectives::concatenate(team, needs);
  std::ranges::sort(needs);
  return std::unique(needs.begin(), needs.end()) - needs.begin();
}

TEST(Product, IsRightUnderEveryPolicyAndItsBitsDependOnlyOnTheTiles) {
  const std::optional<Policy> policies[] = {std::nullopt, Policy::with_rows, Policy::with_columns,
                                            Policy::clustered};
  for (const Matrix& matrix : assorted_matrices())
    for (const std::optional<Policy>& policy : policies) {
      SCOPED_TRACE(matrix.name + ", " + (policy ? to_string(*policy) : "automatic"));
      hash_of_products<double>({.workers = 1}, matrix, policy);
      EXPECT_EQ(
          hash_of_products<double>({.workers = 1, .tiles = 13}, matrix, policy),
          hash_of_products<double>({.workers = 5, .tiles = 13, .machines = 2}, matrix, policy));
    }
}

TEST(Product, MeetsEveryFormatAmongTheAssortedMatrices) {
  testing::run_workers({.workers = 1}, [](Team& team) {
    FormatCounts all;
    for (const Matrix& matrix : assorted_matrices()) {
      dense::Registry registry(team.tiles());
      all = all +
            Operator(team, matrix.distribute(team), registry, Policy::with_rows).counts().formats;
    }
    for (int format = 0; format < kFormats; ++format)
      EXPECT_GT(all.in_format[format], 0) << kFormatNames[format];
  });
}

TEST(Product, StoresOneIndexForTwoNeighboursInAWholeRow) {
  // Each row has 12 pairs of neighbours, far apart.
  const Matrix matrix =
      random_matrix("pairs", {dense::Region::of({400, 20, 30, 40})}, 400 * 24, [](auto&, int i) {
        return Key{i / 24, (i / 2 % 12 * 997 + i / 24 * 61) % 12000 * 2 + i % 2};
      });
  testing::run_workers({.workers = 1}, [&](Team& team) {
    dense::Registry registry(team.tiles());
    const FormatCounts counts =
        Operator(team, matrix.distribute(team), registry, Policy::clustered).counts().formats;
    EXPECT_LT(counts.bytes,
              counts.nonzeros() * std::int64_t(sizeof(double) + sizeof(std::uint16_t)));
  });
  hash_of_products<double>({.workers = 2, .tiles = 3}, matrix, Policy::clustered);
  hash_of_products<float>({.workers = 2, .tiles = 3}, matrix, Policy::clustered);
}

TEST(Product, GivesTheSameBitsThroughAggregators) {
  for (const Matrix& matrix : assorted_matrices()) {
    SCOPED_TRACE(matrix.name);
    const std::uint64_t expected =
        hash_of_products<double>({.workers = 2, .tiles = 16}, matrix, {});
    for (const Crew& crew : {Crew{.workers = 8, .tiles = 16, .machines = 2},
                             Crew{.workers = 7, .tiles = 16, .machines = 3},
                             Crew{.workers = 8, .tiles = 16, .machines = 2, .uneven = true}})
      EXPECT_EQ(hash_of_products<double>(crew, matrix, {}), expected);
  }
}

TEST(Product, TakesMoreHopsRatherThanAMessageForEveryWorker) {
  const Matrix matrix = scattered("", {dense::Region::of({20000, 20000})}, 100000);
  const std::uint64_t expected = hash_of_products<double>({.workers = 2, .tiles = 130}, matrix, {});
  for (const int machines : {1, 2, 67}) {
    const Crew crew{.workers = 130, .machines = machines};
    EXPECT_EQ(hash_of_products<double>(crew, matrix, {}), expected);
    testing::run_workers(crew, [&](Team& team) {
      dense::Registry registry(team.tiles());
      const Operator prepared(team, matrix.distribute(team), registry, Policy::with_rows);
      std::size_t messages = 0;
      for (const auto& hop : prepared.side_plan(Side::columns).plan->schedule({}).hops)
        messages += hop.received.peers.size();
      EXPECT_LT(collectives::sum_of_all(team, messages), 130 * 30);
    });
  }
}

TEST(Product, WorksOnItsInteriorWhileItsMessagesAreLate) {
  const Matrix matrix =
      random_matrix("", {dense::Region::of({30000, 30000})}, 90000, [](auto&, int i) {
        return Key{i / 3, (i / 3 + i % 3 * 7) % 30000};
      });
  testing::run_workers({.workers = 2, .machines = 2}, [&](Team& team) {
    dense::Registry registry(team.tiles());
    const auto prepared =
        std::make_shared<Operator>(team, matrix.distribute(team), registry, Policy::with_rows);
    EXPECT_FALSE(prepared->shards()[0].interior.empty());
    for (const bool transposed : {false, true}) {
      Product product(prepared, transposed, plus_times());
      const std::vector<double> x = wave<double>(30000), y = multiply(team, product, transposed, x);
      expect_product(matrix, transposed, x, y);
      for (int late = 0; late < 2; ++late) {
        if (team.rank() == late) std::this_thread::sleep_for(std::chrono::milliseconds(20));
        EXPECT_TRUE(multiply(team, product, transposed, x) == y);
      }
    }
  });
}

TEST(Product, KeepsIndicesNarrowForLongLinesAcrossALongVector) {
  const Matrix matrix =
      random_matrix("", {dense::Region::of({100000, 100000})}, 600000, [](auto& random, int i) {
        return Key{i % 2500, std::int64_t(random() % 100000)};
      });
  testing::run_workers({.workers = 1}, [&](Team& team) {
    dense::Registry registry(team.tiles());
    check_products<double>(team, matrix, Policy::with_rows, registry);
    const Operator prepared(team, matrix.distribute(team), registry, Policy::with_rows);
    for (const Panel& panel : prepared.shards()[0].home.all()) EXPECT_FALSE(panel.wide);
  });
}

TEST(Product, WorksInSinglePrecisionAndWithMoreTilesThanRows) {
  for (const Matrix& matrix : assorted_matrices()) {
    SCOPED_TRACE(matrix.name);
    hash_of_products<float>({.workers = 3, .tiles = 64}, matrix, {});
  }
}

TEST(Product, CanBeEmittedByTheSweepThatFeedsItAgain) {
  testing::run_workers({.workers = 2}, [](Team& team) {
    const Matrix matrix =
        random_matrix("", {dense::Region::of({9000, 9000})}, 18000, [](auto&, int i) {
          return Key{i / 2, (i / 2 + i % 2 * 8997) % 9000};
        });
    for (const bool transposed : {false, true}) {
      dense::Registry registry(team.tiles());
      Product product(std::make_shared<Operator>(team, matrix.distribute(team), registry),
                      transposed, plus_times());
      const std::vector<double> y = multiply(team, product, transposed, wave<double>(9000));
      std::vector<double> column(dense::Blocks::kMostElements);
      product.begin_feed(Last::still_wanted);
      for_each_block(
          product.matrix()->side_plan(Side::rows), false,
          [&](int tile, auto block, auto& positions) {
            product.emit(tile, block, reinterpret_cast<char*>(column.data()));
            EXPECT_TRUE(std::equal(&y[positions.front()], &y[positions.back()], column.begin()));
            product.feed(tile, block, reinterpret_cast<char*>(column.data()));
          });
    }
  });
}

TEST(Product, LeavesOutZerosEvenAgainstNaN) {
  testing::run_workers({.workers = 2}, [](Team& team) {
    const Matrix matrix{"", {dense::Region::of({2, 3})}, {{{0, 0}, 2}, {{0, 1}, 0}, {{1, 2}, 3}}};
    dense::Registry registry(team.tiles());
    Product product(std::make_shared<Operator>(team, matrix.distribute(team), registry), false,
                    plus_times());
    EXPECT_EQ(multiply<double>(team, product, false, {1, NAN, 1}), (std::vector{2.0, 3.0}));
  });
}

TEST(NonzeroPlacement, CutsARowOrColumnThatHasHalfOfAllNonzeros) {
  for (const bool heavy_row : {true, false})
    for (const int tiles : {16, 1000})
      testing::run_workers({.workers = 4, .tiles = tiles}, [&](Team& team) {
        dense::Registry registry(tiles);
        const Operator prepared(team, lopsided(heavy_row, 500000, 200000, 1000000).distribute(team),
                                registry);
        EXPECT_LE(prepared.imbalance(), 1.25) << prepared.describe();
      });
}

/// A band, and one line that crosses all the others.
Matrix with_a_hub(bool is_row) {
  constexpr std::int64_t kSide = 40000;
  return random_matrix("hub", {dense::Region::of({kSide, kSide})}, 4 * kSide, [&](auto&, int i) {
    if (i % 4 > 0) return Key{i / 4, (i / 4 + i % 4 * 7) % kSide};
    return is_row ? Key{5, i / 4} : Key{i / 4, 5};
  });
}

TEST(Product, LodgesAHeavyLineWithTheOwnersOfItsOtherPositions) {
  for (const bool is_row : {true, false}) {
    const Matrix matrix = with_a_hub(is_row);
    const Policy policy = is_row ? Policy::with_rows : Policy::with_columns;
    const std::uint64_t expected =
        hash_of_products<double>({.workers = 1, .tiles = 13}, matrix, policy);
    for (const int machines : {1, 3})
      EXPECT_EQ(hash_of_products<double>({.workers = 13, .machines = machines}, matrix, policy),
                expected);
    testing::run_workers({.workers = 3, .tiles = 13}, [&](Team& team) {
      dense::Registry registry(team.tiles());
      registry.offer(dense::Layout::balanced(matrix.shape.row_region(), team.tiles()), 0);
      const Operator prepared(team, matrix.distribute(team), registry, policy);
      EXPECT_TRUE(prepared.all_lodge());
      EXPECT_LT(prepared.imbalance(), 1.01);
      EXPECT_LT(prepared.counts().remote_slots, 400);
    });
  }
}

TEST(NonzeroPlacement, SendsLessThanAByteForEachTileToEachWorker) {
  // Nearly all the nonzeros are in one row, so the layout is fitted to them and most become
  // displaced.
  const Matrix matrix =
      random_matrix("", {dense::Region::of({100'000, 100'000})}, 5000, [](auto& random, int i) {
        return Key{i % 10 ? 7 : std::int64_t(random() % 100'000), std::int64_t(random() % 100'000)};
      });
  testing::run_workers({.workers = 24, .tiles = 64'000, .machines = 3}, [&](Team& team) {
    dense::Registry registry(team.tiles());
    const Sorted sorted = matrix.distribute(team);
    const std::int64_t before = team.endpoint().counters().sent_bytes;
    const NonzeroPlacement placement = place(team, sorted, registry, Policy::with_rows);
    const std::int64_t sent = team.endpoint().counters().sent_bytes - before;
    EXPECT_LT(collectives::sum_of_all(team, sent), team.tiles() * team.size());
    const auto is_guest = [](std::uint32_t bin) { return bin % kBinsPerTile == kDisplaced; };
    EXPECT_GT(collectives::sum_of_all(team, std::ranges::count_if(placement.bins, is_guest)), 4000);
  });
}

TEST(NonzeroPlacement, PutsAShortSideOnAFewTilesIfEveryTileHasSomethingForAllOfIt) {
  const Matrix matrix = scattered("", {dense::Region::of({3000, 40, 40, 40})}, 60'000);
  const auto owners_of_rows = [&](int tiles) {
    const testing::Shared<int> owners;
    testing::run_workers({.workers = 2, .tiles = tiles}, [&](Team& team) {
      dense::Registry registry(team.tiles());
      check_products<double>(team, matrix, {}, registry);
      const dense::SharedLayout rows = registry.find(matrix.shape.row_region());
      for (TileId tile; tile < tiles && team.rank() == 0; ++tile)
        owners[0] += !rows->box(tile).empty();
    });
    return owners[0];
  };
  EXPECT_EQ(owners_of_rows(8), 8);
  EXPECT_LT(owners_of_rows(100), 10);
}

TEST(Product, SendsOnlyWhatThePlacementNeeds) {
  testing::run_workers({.workers = 6}, [](Team& team) {
    for (const Matrix& matrix : assorted_matrices())
      for (const Policy policy : {Policy::with_rows, Policy::with_columns, Policy::clustered}) {
        dense::Registry registry(team.tiles());
        const Sorted sorted = matrix.distribute(team);
        const NonzeroPlacement placement = place(team, sorted, registry, policy);
        if (placement.rows->is_replicated() || placement.columns->is_replicated()) continue;
        Product product(std::make_shared<Operator>(team, sorted, registry, policy), false,
                        plus_times());
        const std::int64_t before = team.endpoint().counters().sent_bytes;
        product.begin_feed();
        const std::vector<double> zeros(dense::Blocks::kMostElements);
        for_each_block(product.matrix()->side_plan(Side::columns), false,
                       [&](int tile, auto block, auto&) {
                         product.feed(tile, block, reinterpret_cast<const char*>(zeros.data()));
                       });
        product.multiply(in_turn, {});
        product.begin_emit(in_turn);
        const std::int64_t sent = team.endpoint().counters().sent_bytes - before;
        EXPECT_EQ(collectives::sum_of_all(team, sent), 8 * values_needed(team, sorted, placement))
            << matrix.name << ", " << to_string(policy);
      }
  });
}

TEST(NonzeroPlacement, StoresNothingForEmptyRows) {
  testing::run_workers({.workers = 2, .tiles = 4}, [](Team& team) {
    const Matrix matrix = scattered("", {dense::Region::of({3'000'000, 5'000'000})}, 200'000);
    dense::Registry registry(team.tiles());
    const Operator::Counts counts = Operator(team, matrix.distribute(team), registry).counts();
    EXPECT_LE(counts.formats.bytes, 15 * counts.formats.nonzeros());
    EXPECT_LE(counts.remote_slots, counts.formats.nonzeros());
  });
}

}  // namespace
}  // namespace tessel::sparse
