#include "sparse/placement.h"

#include <algorithm>
#include <array>
#include <cstdlib>

#include "sparse/clusters.h"
#include "sparse/sample.h"
#include "sparse/ship.h"

namespace tessel::sparse {
namespace {

using arrays::Layout;
using arrays::SharedLayout;
using collectives::Team;

// Costs, in readings of one nonzero. journal/sparse-placement.md has their measurements.
constexpr double kSlotCost = 1.5, kRemoteSlotCost = 3;
/// The second product of a least-squares solver is this much cheaper in a round trip.
constexpr double kRoundTripShare = 0.75;

/// A side this short rides in a round for less than its own messages would cost.
constexpr std::int64_t kMostReplicated = 2048;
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

/// Counts the slots of one side, for a sample of its positions.
void estimate_slots(Team& team, const Sorted& matrix, const std::vector<std::uint32_t>& bins,
                    Side side, bool is_home, const Layout& layout, Estimate& estimate) {
  const std::uint64_t rate = std::bit_ceil(std::uint64_t(matrix.count / team.tiles() / 4096 + 1));
  std::vector<std::vector<std::int64_t>> wanted(team.size());  // Pairs of position and tile.
  const std::uint32_t* bin = bins.data();
  std::pair<std::int64_t, std::int64_t> last{-1, -1};
  for (const EntryList& list : matrix.tiles)
    list.for_each([&](Key key, const std::byte*) {
      const std::uint32_t here = *bin++;
      const std::int64_t position = side == Side::rows ? key.row : key.column;
      if (scramble(position + 1) & (rate - 1) || (is_home && here % kBinsPerTile == kHome)) return;
      const std::pair<std::int64_t, std::int64_t> slot{position, here / kBinsPerTile};
      if (std::exchange(last, slot) == slot) return;
      auto& pairs = wanted[team.owner_of(int(slot.second))];
      pairs.insert(pairs.end(), {slot.first, slot.second});
    });

  std::vector<collectives::Parcel> parcels;
  for (int rank = 0; rank < team.size(); ++rank)
    if (!wanted[rank].empty()) parcels.push_back(collectives::Parcel::of(rank, wanted[rank]));
  std::vector<std::array<std::int64_t, 2>> slots;
  for (const auto& parcel : collectives::all_to_all(team, std::move(parcels)))
    std::ranges::copy(parcel.as<std::array<std::int64_t, 2>>(), std::back_inserter(slots));
  std::ranges::sort(slots);
  slots.erase(std::unique(slots.begin(), slots.end()), slots.end());

  const arrays::Box whole = layout.region().box();
  std::array<std::int64_t, 2> counts{std::ssize(slots), 0};
  for (const auto& [position, tile] : slots)
    counts[1] += layout.owner(whole.position_at(position)) != tile;
  collectives::combine_each(team, std::span<std::int64_t>(counts), std::plus{});
  estimate.slots += double(counts[0] * rate);
  estimate.remote_slots += double(counts[1] * rate);
}

Estimate estimate(Team& team, const Sorted& matrix, const Placement& placement) {
  Estimate estimate{placement.policy};
  const std::optional<Side> home = home_of(placement.policy);
  estimate_slots(team, matrix, placement.bins, Side::rows, home == Side::rows, *placement.rows,
                 estimate);
  estimate_slots(team, matrix, placement.bins, Side::columns, home == Side::columns,
                 *placement.columns, estimate);
  estimate.cost = double(matrix.count) * (home ? 1 : kRoundTripShare) + kSlotCost * estimate.slots +
                  kRemoteSlotCost * estimate.remote_slots;
  return estimate;
}

Placement apply(Team& team, const Sorted& matrix, Policy policy, const Layouts& layouts) {
  Placement placement{policy, layouts[index(Side::rows)], layouts[index(Side::columns)]};
  if (const std::optional<Side> home = home_of(policy)) {
    placement.bins = send_home(team, matrix, *home, *layouts[index(*home)]);
  } else {
    placement.bins = cluster_rows(team, matrix);
    for (std::uint32_t& bin : placement.bins) bin = bin_of(bin, kGuests);
  }
  return placement;
}

/// The policies that might be best. Every worker has all of a replicated side, so it is no home.
std::vector<Policy> candidates(const Sorted& matrix, const Layouts& layouts) {
  const auto can_be_home = [&](Side side) {
    const SharedLayout& layout = layouts[index(side)];
    return !(layout && layout->is_replicated()) && !is_far_shorter(matrix.shape, side);
  };
  std::vector<Policy> policies;
  if (can_be_home(Side::rows)) policies.push_back(Policy::with_rows);
  if (can_be_home(Side::columns)) policies.push_back(Policy::with_columns);
  const bool shares_columns = matrix.count / 8 >= matrix.shape.column_region().size();
  if (policies.empty() || (shares_columns && !is_square(matrix.shape)))
    policies.push_back(Policy::clustered);
  return policies;
}

/// Fills in the layouts that are missing with those that suit `policy`.
Layouts completed(Team& team, const Sorted& matrix, Policy policy, Layouts layouts) {
  const std::optional<Side> home = home_of(policy);
  if (home && !layouts[index(*home)]) {
    layouts[index(*home)] = std::make_shared<Layout>(weighted_layout(team, matrix, *home));
    if (is_square(matrix.shape)) layouts.fill(SharedLayout(layouts[index(*home)]));
  }
  for (const Side side : {Side::rows, Side::columns}) {
    if (layouts[index(side)]) continue;
    const arrays::Region region = region_of(matrix.shape, side);
    const bool replicate = home && team.tiles() > 1 && region.size() > 0 &&
                           region.size() <= kMostReplicated && is_far_shorter(matrix.shape, side);
    layouts[index(side)] =
        std::make_shared<Layout>(replicate ? Layout::replicated(region, team.tiles())
                                           : Layout::balanced(region, team.tiles()));
  }
  return layouts;
}

Placement cheapest(Team& team, const Sorted& matrix, const std::vector<Policy>& policies,
                   const Layouts& layouts) {
  Placement best;
  std::vector<Estimate> estimates;
  for (double least = 0; const Policy policy : policies) {
    Placement placement = apply(team, matrix, policy, completed(team, matrix, policy, layouts));
    if (policies.size() == 1) return placement;
    estimates.push_back(estimate(team, matrix, placement));
    // A later policy must be clearly better, since these are estimates.
    if (estimates.size() > 1 && estimates.back().cost >= 0.95 * least) continue;
    least = estimates.back().cost;
    best = std::move(placement);
  }
  best.estimates = std::move(estimates);
  return best;
}

}  // namespace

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

Placement place(Team& team, const Sorted& matrix, arrays::Registry& registry,
                std::optional<Policy> forced) {
  if (const char* policy = std::getenv("TUNE_POLICY"))
    forced = Policy(std::atoi(policy));  // TUNING
  const auto choose = [&](const Layouts& layouts) {
    return cheapest(team, matrix, forced ? std::vector{*forced} : candidates(matrix, layouts),
                    layouts);
  };
  const Layouts known{registry.find(matrix.shape.row_region()),
                      registry.find(matrix.shape.column_region())};
  Placement placement = choose(known);
  if (known[0] && known[1]) return placement;

  // The losers were tried with layouts of their own. A resumed job will try them with these.
  placement.rows = registry.offer(*placement.rows);
  placement.columns = registry.offer(*placement.columns);
  if (placement.estimates.empty()) return placement;
  placement.bins = std::vector<std::uint32_t>();
  return choose({placement.rows, placement.columns});
}

}  // namespace tessel::sparse
