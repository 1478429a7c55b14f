#include "data/reductions/exact.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <random>

namespace tessel::reductions {
namespace {

using Totals = std::map<int, std::int32_t>;

/// It has no identity, so a merge that used one would crash.
Operation counting() {
  static const kernel::Reducer reducer{
      .combine =
          [](const kernel::Context*, char* left, const char* right, std::int64_t count) {
            for (std::int64_t i = 0; i < count; ++i)
              reinterpret_cast<std::int32_t*>(left)[i] +=
                  reinterpret_cast<const std::int32_t*>(right)[i];
          },
      .combine_at =
          [](const kernel::Context*, char* left, const std::uint16_t* slots, const char* right,
             std::int64_t count) {
            for (std::int64_t i = 0; i < count; ++i)
              reinterpret_cast<std::int32_t*>(left)[slots[i]] +=
                  reinterpret_cast<const std::int32_t*>(right)[i];
          }};
  static const plan::Reduction plan = [] {
    plan::Reduction counts;
    counts.state_bytes = sizeof(std::int32_t);
    return counts;
  }();
  return {&plan, &reducer};
}

void add(const Piece& piece, Totals& totals) {
  for (int i = 0; i < piece.label.count; ++i)
    totals[piece.is_dense() ? piece.label.first + i : piece.offsets[i]] +=
        reinterpret_cast<const std::int32_t*>(piece.elements)[i];
}

Piece random_piece(std::mt19937& dice, int keys, Arena& arena) {
  const int kind = dice() % 4, count = kind == 0 ? keys : 1 + dice() % keys;
  auto* const offsets = arena.make<std::uint16_t>(keys);
  std::iota(offsets, offsets + keys, 0);
  std::shuffle(offsets, offsets + keys, dice);
  auto* const counts = arena.make<std::int32_t>(count);
  std::generate_n(counts, count, [&] { return dice() % 1000; });
  const int first = kind <= 1 ? int(dice() % (keys - count + 1)) : -1;
  return {{.first = first, .count = count}, offsets, reinterpret_cast<char*>(counts)};
}

TEST(Exact, MergesDenseAndListedPiecesIntoOneStateForEachKey) {
  std::mt19937 dice(1);
  for (int trial = 0; trial < 200; ++trial) {
    Arena arena;
    std::vector<Piece> pieces;
    Totals expected, found;
    for (int i = dice() % 5; i >= 0; --i) {
      const int keys = std::array{1, 3, 100, int(Bins::kKeys)}[dice() % 4];
      add(pieces.emplace_back(random_piece(dice, keys, arena)), expected);
    }
    const Piece all = merge_exact(counting(), pieces, arena);
    add(all, found);
    ASSERT_EQ(found, expected) << "trial " << trial;
    ASSERT_EQ(all.label.count, std::ssize(expected)) << "trial " << trial;
  }
}

}  // namespace
}  // namespace tessel::reductions
