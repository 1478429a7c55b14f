#include "comm/transport/core_match.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>

namespace tessel::transport {
namespace {

constexpr int kWorkers = 16;

/// Workers and cores that differ by about `spread`, whose times are measured to 2%.
struct Machine {
  Machine(int seed, double spread, std::vector<int> groups = std::vector<int>(kWorkers))
      : random(seed), weights(draw(spread)), slowness(draw(spread)), match(std::move(groups)) {}

  std::vector<double> draw(double spread) {
    std::vector<double> values(kWorkers);
    for (double& value : values) value = std::lognormal_distribution(0.0, spread)(random);
    return values;
  }
  /// Returns in how many of the periods somebody moved.
  int run(int periods) {
    int moves = 0;
    for (int period = 0; period < periods; ++period) {
      std::vector<double> busy = draw(0.02);
      for (int i = 0; i < kWorkers; ++i) busy[i] *= weights[i] * slowness[match.core_of(i)];
      moves += match.improve(busy) ? 1 : 0;
    }
    return moves;
  }
  /// The busiest worker's time, over that of the best match.
  double loss() const {
    std::vector<double> light = weights, slow = slowness;
    std::ranges::sort(light);
    std::ranges::sort(slow, std::greater());
    double most = 0, best = 0;
    for (int i = 0; i < kWorkers; ++i) {
      most = std::max(most, weights[i] * slowness[match.core_of(i)]);
      best = std::max(best, light[i] * slow[i]);
    }
    return most / best;
  }

  std::mt19937 random;
  std::vector<double> weights, slowness;
  CoreMatch match;
};

TEST(CoreMatch, NearsTheBestMatchAndFollowsAChangeOfTheCores) {
  constexpr int kSeeds = 100;
  double before = 0, after = 0, changed = 0;
  for (int seed = 0; seed < kSeeds; ++seed) {
    Machine machine(seed, 0.15);
    before += machine.loss() / kSeeds;
    machine.run(8);
    after += machine.loss() / kSeeds;
    machine.slowness = machine.draw(0.15);
    machine.run(8);
    changed += machine.loss() / kSeeds;
  }
  EXPECT_GT(before, 1.25);
  EXPECT_LT(after, 1.08);
  EXPECT_LT(changed, 1.08);
}

TEST(CoreMatch, SeldomMovesEqualWorkersOnEqualCores) {
  EXPECT_LT(Machine(1, 0.001).run(1000), 50);
}

TEST(CoreMatch, GivesEachWorkerACoreOfItsOwnInItsGroup) {
  std::vector<int> groups(kWorkers);
  for (int i = 0; i < kWorkers; ++i) groups[i] = i % 3;
  Machine machine(2, 0.3, groups);
  EXPECT_GT(machine.run(20), 0);
  std::set<int> cores;
  for (int i = 0; i < kWorkers; ++i) {
    EXPECT_EQ(groups[machine.match.core_of(i)], groups[i]);
    cores.insert(machine.match.core_of(i));
  }
  EXPECT_EQ(cores.size(), kWorkers);
}

}  // namespace
}  // namespace tessel::transport
