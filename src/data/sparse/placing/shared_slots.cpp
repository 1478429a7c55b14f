#include "data/sparse/placing/shared_slots.h"

#include <algorithm>
#include <cmath>

#include "base/scramble.h"
#include "base/thresholds.h"
#include "comm/collectives/forwarding.h"
#include "comm/collectives/setup.h"
#include "data/sparse/locator.h"

namespace tessel::sparse {
namespace {

using collectives::Team;

/// The most of the sampled slots that one tile surely owns. A position brings all its slots into
/// the sample, so a few positions prove nothing.
std::int64_t most_on_a_tile(Team& team, const dense::Layout& layout,
                            std::vector<std::int64_t> positions) {
  constexpr double kDeviations = 4;
  positions = deliver_each(team, std::move(positions), [&](std::int64_t position) {
    return Rank(int(scramble(position) % team.size()));
  });
  std::ranges::sort(positions);
  ByTile<std::int64_t> counts, squares;
  Locator locator(layout);
  for (auto begin = positions.begin(), end = begin; begin != positions.end(); begin = end) {
    end = std::upper_bound(begin, positions.end(), *begin);
    counts[locator.owner(*begin)] += end - begin;
    squares[locator.owner(*begin)] += (end - begin) * (end - begin);
  }
  const std::vector totals = totals_of(team, counts), variances = totals_of(team, squares);
  std::int64_t most = 0;
  for (std::size_t i = 0; i < totals.size(); ++i)
    most = std::max(most, totals[i] - std::int64_t(kDeviations * std::sqrt(variances[i])));
  return collectives::max_of_all(team, most);
}

}  // namespace

dense::SharedLayout layout_that_shares_slots(Team& team, const SlotSample& sample,
                                             const SlotSample::TileOf& tile_of,
                                             const dense::Layout& even, double slot_cost) {
  constexpr std::int64_t kMostOverMean = 3;
  const auto kNegligibleSlots = threshold<std::int64_t>(8192, 0);
  std::vector<std::int64_t> all, remote;
  for (Locator locator(even); const auto& [position, tile] : sample.slots(team, tile_of)) {
    all.push_back(position);
    if (locator.owner(position) != tile) remote.push_back(position);
  }
  const std::int64_t slots = collectives::sum_of_all(team, std::ssize(all)) * sample.rate();
  if (most_on_a_tile(team, even, std::move(remote)) * sample.rate() <=
      kMostOverMean * slots / team.tiles() + kNegligibleSlots)
    return nullptr;
  const std::int64_t elements = even.region().size();
  const double weight =
      std::min(slot_cost * double(slots), element_cost(elements, team.tiles()) * double(elements));
  return std::make_shared<dense::Layout>(weighted_layout(
      team, even.region(), std::int64_t(std::ceil(weight)), [&](std::int64_t) { return all; }));
}

}  // namespace tessel::sparse
