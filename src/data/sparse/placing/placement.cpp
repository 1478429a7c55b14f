#include "data/sparse/placing/placement.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <set>

#include "base/thresholds.h"
#include "comm/collectives/setup.h"
#include "data/sparse/locator.h"
#include "data/sparse/placing/clusters.h"
#include "data/sparse/placing/refining.h"
#include "data/sparse/placing/sample.h"
#include "data/sparse/placing/shared_slots.h"
#include "data/sparse/placing/slot_sample.h"

namespace tessel::sparse {
namespace {

using collectives::Team;
using dense::Layout;
using dense::SharedLayout;

// Costs, in readings of one nonzero. journal/sparse-placement.md has their measurements.
constexpr double kSlotCost = 2, kRemoteSlotCost = 3;
/// More, for the share of them that is likely to cross a network.
constexpr double kNetworkSlotCost = 6;
/// Far more than in shared memory, and far less than on a slow network: placement fixes the order
/// of sums, so it may not know which there is. Aggregators keep a tile's messages to about so many.
constexpr double kMessageCost = 8000;
constexpr std::int64_t kMostMessages = 64;
/// The second product of a least-squares solver is this much cheaper in a fused normal product.
constexpr double kFusedShare = 0.5;

/// A side this short rides in a round for less than its own messages would cost.
const std::int64_t kMostReplicated = threshold<std::int64_t>(2048, 2);
/// A side this many times shorter than the other is no home.
constexpr double kLopsided = 16;

/// A layout for each Side.
using Layouts = std::array<SharedLayout, 2>;
int index(Side side) { return int(side); }

bool is_square(const Shape& shape) { return shape.row_region() == shape.column_region(); }

bool is_far_shorter(const Shape& shape, Side side) {
  const double length = double(region_of(shape, side).size());
  return length * length * kLopsided < shape.size();
}

void add_slots(Team& team, const SlotSample& sample, const Layout& layout,
               const SlotSample::TileOf& tile_of, Estimate& estimate) {
  const std::vector<SlotSample::Slot> slots = sample.slots(team, tile_of);
  std::array<std::int64_t, 3> counts{std::ssize(slots), 0, 0};
  std::map<int, std::set<int>> peers;
  for (Locator locator(layout); const auto& [position, tile] : slots) {
    if (locator.owner(position) == tile) continue;
    ++counts[1];
    peers[tile].insert(locator.owner(position));
  }
  for (const auto& [tile, owners] : peers) counts[2] += std::min(kMostMessages, std::ssize(owners));
  collectives::combine_each(team, std::span<std::int64_t>(counts), std::plus{});
  estimate.slots += double(counts[0] * sample.rate());
  estimate.remote_slots += double(counts[1] * sample.rate());
  estimate.messages += double(counts[2]);
}

/// Ignores displaced nonzeros, which change the slots little. `clusters` is only for that policy.
SlotSample::TileOf tiles_under(Policy policy, const Layouts& layouts, const Bins& clusters) {
  const std::optional<Side> home = home_of(policy);
  return [home, &clusters,
          homes = std::make_shared<Locator>(*layouts[index(home.value_or(Side::rows))])](
             Key key, std::size_t number) mutable {
    return home ? homes->owner(position_of(key, *home)) : TileId(clusters[number] / kBinsPerTile);
  };
}

Estimate estimate(Team& team, const Sorted& matrix, const std::array<SlotSample, 2>& samples,
                  Policy policy, const Layouts& layouts, const Bins& clusters) {
  Estimate estimate{policy};
  const std::optional<Side> home = home_of(policy);
  const SlotSample::TileOf tile_of = tiles_under(policy, layouts, clusters);
  for (const SlotSample& sample : samples)
    if (sample.side() != home)
      add_slots(team, sample, *layouts[index(sample.side())], tile_of, estimate);
  const double remote_slot_cost =
      kRemoteSlotCost +
      kNetworkSlotCost * std::max(0.0, 1 - double(kTilesOfAMachine) / team.tiles());
  estimate.cost = double(matrix.count) * (home ? 1 : kFusedShare) + kSlotCost * estimate.slots +
                  remote_slot_cost * estimate.remote_slots + kMessageCost * estimate.messages;
  return estimate;
}

/// Whether a square matrix has next to nothing to send, whichever side is its home.
bool is_nearly_diagonal(Team& team, const Sorted& matrix) {
  constexpr std::int64_t kSample = 8192, kOneIn = 200;
  const Layout layout = Layout::balanced(matrix.shape.row_region(), team.tiles());
  Locator locator(layout);
  const auto crosses = sample_entries<int>(
      matrix, kSample, [&](const EntryList& list, const auto& run, std::size_t i) {
        return locator.owner(run.row) != locator.owner(list.columns()[i]);
      });
  return collectives::sum_of_all(team, std::ranges::count(crosses, 1)) * kOneIn <=
         std::min(kSample, matrix.count);
}

/// The policies that might be best. Every worker has all of a replicated side, so it is no home.
std::vector<Policy> candidates(Team& team, const Sorted& matrix, const Layouts& layouts) {
  const auto can_be_home = [&](Side side) {
    const SharedLayout& layout = layouts[index(side)];
    return !(layout && layout->is_replicated()) && !is_far_shorter(matrix.shape, side);
  };
  std::vector<Policy> policies;
  if (can_be_home(Side::rows)) policies.push_back(Policy::with_rows);
  if (!policies.empty() && is_square(matrix.shape) && is_nearly_diagonal(team, matrix))
    return policies;
  if (can_be_home(Side::columns)) policies.push_back(Policy::with_columns);
  const bool shares_columns = matrix.count / 8 >= matrix.shape.column_region().size();
  // Sending a short row's result to its owner costs more than reading the row a second time.
  const bool has_long_rows = matrix.count / 16 >= matrix.shape.row_region().size();
  if (policies.empty() || (shares_columns && has_long_rows && !is_square(matrix.shape)))
    policies.push_back(Policy::clustered);
  return policies;
}

/// A sweep of a least-squares solver takes A^T y and feeds A x. With so few nonzeros to a block,
/// the second finds them in cache, and they do not push out the slots that the next blocks share.
SharedLayout home_layout(Team& team, const Sorted& matrix, Side home) {
  const std::int64_t kNonzerosOfABlock = threshold<std::int64_t>(4096, 2);
  constexpr std::int64_t kMostBlocks = 1 << 16;
  const Layout weighted = weighted_layout(team, matrix, home);
  Layout::Recipe recipe = weighted.recipe();
  if (!is_square(matrix.shape))
    recipe.least_blocks =
        int(std::min(kMostBlocks, 1 + matrix.count / team.tiles() / kNonzerosOfABlock));
  return std::make_shared<Layout>(weighted.region(), team.tiles(), std::move(recipe));
}

/// Fills in the layouts that are missing with those that suit `policy`.
Layouts completed(Team& team, const Sorted& matrix, Policy policy, Layouts layouts) {
  const std::optional<Side> home = home_of(policy);
  if (home && !layouts[index(*home)]) {
    layouts[index(*home)] = home_layout(team, matrix, *home);
    if (is_square(matrix.shape)) layouts.fill(SharedLayout(layouts[index(*home)]));
  }
  for (const Side side : {Side::rows, Side::columns}) {
    if (layouts[index(side)]) continue;
    const dense::Region region = region_of(matrix.shape, side);
    const bool replicate = home && team.tiles() > 1 && region.size() > 0 &&
                           region.size() <= kMostReplicated && is_far_shorter(matrix.shape, side);
    layouts[index(side)] =
        std::make_shared<Layout>(replicate ? Layout::replicated(region, team.tiles())
                                           : Layout::balanced(region, team.tiles()));
  }
  return layouts;
}

/// Every tile may have something for every owner of a short side, as it has for rays in file order.
/// With k owners a tile sends k messages, and an owner handles a kth of the slots, so the best k is
/// a square root. Returns null if that is not far below the number of tiles, or is more than
/// aggregators would leave a tile to speak to anyway.
SharedLayout on_few_owners(Team& team, const Sorted& matrix, Side side, const Layouts& layouts) {
  constexpr double kElementCost = 10;  // Of a solver's sweeps and reductions over that side.
  constexpr int kLeastTiles = 16;
  const Layout& spread = *layouts[index(side)];
  const int tiles = team.tiles();
  if (tiles < kLeastTiles || spread.is_replicated() || !is_far_shorter(matrix.shape, side))
    return nullptr;
  const Side home = side == Side::rows ? Side::columns : Side::rows;
  Locator homes(*layouts[index(home)]);
  Estimate counts;
  add_slots(
      team, SlotSample(matrix, side, tiles), spread,
      [&](Key key, std::size_t) { return homes.owner(position_of(key, home)); }, counts);
  const double work =
      (kSlotCost + kRemoteSlotCost) * counts.slots + kElementCost * double(spread.region().size());
  const int owners = int(std::ceil(std::sqrt(work / kMessageCost)));
  if (2 * owners > tiles || owners > kMostMessages ||
      counts.messages < tiles * std::min<double>(2 * owners, kMostMessages / 2))
    return nullptr;
  return std::make_shared<Layout>(Layout::on_few(spread.region(), tiles, owners));
}

struct Choice {
  Policy policy;
  Layouts layouts;  // Those that would suit it, if they were worked out.
  Bins clusters;
  std::vector<Estimate> estimates;
};

/// Tries each policy with layouts of its own, so the choice does not depend on which exist.
Choice cheapest(Team& team, const Sorted& matrix, const std::vector<Policy>& policies) {
  Choice best{policies.front()};
  if (policies.back() == Policy::clustered) best.clusters = cluster_rows(team, matrix);
  if (policies.size() == 1) return best;
  const std::array samples{SlotSample(matrix, Side::rows, team.tiles()),
                           SlotSample(matrix, Side::columns, team.tiles())};
  for (double least = INFINITY; const Policy policy : policies) {
    const Layouts layouts = completed(team, matrix, policy, {});
    const double cost =
        best.estimates.emplace_back(estimate(team, matrix, samples, policy, layouts, best.clusters))
            .cost;
    // A later policy must be clearly better, since these are estimates.
    if (cost < 0.95 * least) {
      least = cost;
      best.policy = policy;
      best.layouts = layouts;
    }
  }
  if (best.policy != Policy::clustered) best.clusters = Bins();
  return best;
}

Side other_than(Side side) { return side == Side::rows ? Side::columns : Side::rows; }

/// Keeps the `layouts` that exist.
Layouts layouts_for(Team& team, const Sorted& matrix, const Choice& choice, Layouts layouts) {
  const Layouts existing = layouts;
  for (std::size_t i = 0; i < layouts.size(); ++i)
    if (!layouts[i]) layouts[i] = choice.layouts[i];
  layouts = completed(team, matrix, choice.policy, layouts);
  const std::optional<Side> home = home_of(choice.policy);
  for (const Side side : {Side::rows, Side::columns}) {
    SharedLayout& layout = layouts[index(side)];
    if (side == home || existing[index(side)] || is_square(matrix.shape)) continue;
    SharedLayout better = home ? on_few_owners(team, matrix, side, layouts) : nullptr;
    if (!better && team.tiles() > 3 && !layout->is_replicated())
      better = layout_that_shares_slots(team, SlotSample(matrix, side, team.tiles()),
                                        tiles_under(choice.policy, layouts, choice.clusters),
                                        *layout, kSlotCost + kRemoteSlotCost);
    if (better) layout = better;
  }
  return layouts;
}

/// Takes the work of the busiest tile under each layout. The margin keeps a matrix that changes a
/// little in each pass from moving the arrays each time.
bool repays_moving(double now, double then, const Layout& layout) {
  constexpr double kMargin = 1.15, kLikelyIterations = 100, kLikelyArrays = 8, kCostToMove = 5;
  const double kLatency = threshold<double>(1e6, 0);
  const double elements = double(layout.region().size()) / layout.tiles();
  return now > kMargin * then &&
         kLikelyIterations * (now - then) > kLatency + kLikelyArrays * kCostToMove * elements;
}

}  // namespace

std::vector<SharedLayout> better_layouts(Team& team, const Sorted& matrix,
                                         dense::Registry& registry) {
  const Layouts existing{registry.find(matrix.shape.row_region()),
                         registry.find(matrix.shape.column_region())};
  if (matrix.count == 0) return {};
  const std::vector<Policy> policies = candidates(team, matrix, existing);
  std::array<std::optional<TileWork>, 2> now;  // Unless not even a perfect layout would repay.
  for (const Policy policy : policies) {
    const std::optional<Side> home = home_of(policy);
    if (!home || !existing[index(*home)]) continue;
    const TileWork work = work_under(team, matrix, *home, *existing[index(*home)]);
    if (repays_moving(work.most_at_any_price, work.mean, *existing[index(*home)]))
      now[index(*home)] = work;
  }
  if (!now[0] && !now[1]) return {};

  const Choice choice = cheapest(team, matrix, policies);
  const std::optional<Side> home = home_of(choice.policy);
  if (!home || !now[index(*home)]) return {};
  const Layouts wanted = layouts_for(team, matrix, choice, {});
  const SharedLayout &at_home = wanted[index(*home)], &away = wanted[index(other_than(*home))];
  const TileWork before = *now[index(*home)], after = work_under(team, matrix, *home, *at_home);
  if (!repays_moving(before.most, after.most, *at_home) &&
      !repays_moving(before.most_at_any_price, after.most_at_any_price, *at_home))
    return {};
  const SharedLayout& old_away = existing[index(other_than(*home))];
  if (is_square(matrix.shape) || !old_away || *old_away == *away ||
      registry.shares_cuts(away->region()))
    return {at_home};
  return {at_home, away};
}

std::string to_string(Policy policy) {
  switch (policy) {
    case Policy::with_columns:
      return "with their columns";
    case Policy::with_rows:
      return "with their rows";
    default:
      return "in clusters of whole rows";
  }
}

NonzeroPlacement place(Team& team, const Sorted& matrix, dense::Registry& registry,
                       std::optional<Policy> forced) {
  Layouts layouts{registry.find(matrix.shape.row_region()),
                  registry.find(matrix.shape.column_region())};
  Choice choice =
      cheapest(team, matrix, forced ? std::vector{*forced} : candidates(team, matrix, layouts));
  if (choice.policy == Policy::clustered) refine_clusters(team, matrix, choice.clusters);
  layouts = layouts_for(team, matrix, choice, layouts);
  for (SharedLayout& layout : layouts) layout = registry.offer(*layout, matrix.count);

  const std::optional<Side> home = home_of(choice.policy);
  Homes homes = home ? send_home(team, matrix, *home, *layouts[index(*home)],
                                 *layouts[index(other_than(*home))])
                     : Homes{std::move(choice.clusters)};
  return {choice.policy,
          layouts[index(Side::rows)],
          layouts[index(Side::columns)],
          std::move(homes.bins),
          homes.all_lodge,
          std::move(choice.estimates)};
}

}  // namespace tessel::sparse
