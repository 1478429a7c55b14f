#include "data/sparse/placing/weighted_layout.h"

#include <cmath>

#include "comm/collectives/forwarding.h"
#include "data/sparse/locator.h"
#include "data/sparse/placing/bisection.h"
#include "data/sparse/placing/sample.h"

namespace tessel::sparse {
namespace {

using dense::Box;
using dense::Layout;

/// Like the balanced layout, it prefers long dimensions, and keeps rows whole unless that would
/// cost much balance. Sides may get unequal numbers of tiles, if the work divides better so.
std::vector<dense::Cut> good_cuts(const Box& box, int tiles,
                                  const std::function<WorkProfile(int)>& profile_of) {
  std::vector<dense::Cut> cuts{{box.high[0], 0, tiles / 2}};
  double best_merit = 0;
  for (int d = 0; d < box.rank && !box.empty(); ++d) {
    if (box.extent(d) < 2) continue;
    const WorkProfile profile = profile_of(d);
    for (const int aim : {tiles / 2, tiles - tiles / 2, tiles / 2 - 1, tiles / 2 + 1}) {
      if (aim < 1 || aim >= tiles) continue;
      const std::int64_t position = profile.position_for(double(aim) / tiles);
      const double share = profile.share_below(position);
      const int left = std::clamp(int(std::lround(share * tiles)), 1, tiles - 1);
      const double imbalance = tiles * std::max(share / left, (1 - share) / (tiles - left));
      const double merit = merit_of_cut(box, d, imbalance);
      if (merit > best_merit * 1.02) {
        cuts[0] = {position, d, left};
        best_merit = merit;
      }
      for (const std::int64_t near : {position, position - 1, position + 1})
        if (const dense::Cut cut{near, d, left};
            d < box.rank - 1 && box.low[d] < near && near < box.high[d] &&
            std::find(cuts.begin() + 1, cuts.end(), cut) == cuts.end())
          cuts.push_back(cut);
    }
  }
  return cuts;
}

/// Only the top of the tree is fitted to the work, so that the sample and the cuts that everyone
/// must be told do not grow with the job. Displacing nonzeros (homes.h) evens out what that leaves.
constexpr int kMostFittedTiles = Layout::kGroups, kSamplesPerTile = 128;

/// The most work that a tile has, given a sample of the nonzeros' positions.
double most_work(collectives::Team& team, const Layout& layout,
                 std::span<const std::int64_t> positions, Weights weights) {
  std::vector<TileId> owners;
  for (Locator locator(layout); std::int64_t position : positions)
    owners.push_back(locator.owner(position));
  const TileRun own = team.own_tiles();
  std::vector<std::int64_t> points(own.size());
  for (const TileId tile :
       deliver_each(team, owners, [&](TileId tile) { return team.owner_of(tile); }))
    ++points[tile - own.begin];
  double most = 0;
  for (int i = 0; i < own.size(); ++i)
    most = std::max(most, weights.per_point * double(points[i]) +
                              weights.per_element * double(layout.box(own.begin + i).size()));
  return collectives::combine_all(team, most, std::ranges::max);
}

}  // namespace

double element_cost(std::int64_t elements, int tiles) {
  return elements / tiles > 200'000 ? 4 : elements / tiles > 30'000 ? 2 : 0.7;
}

TileWork work_under(collectives::Team& team, const Sorted& matrix, Side side,
                    const Layout& layout) {
  ByTile<std::int64_t> counts;
  for (Locator locator(layout); const EntryList& list : matrix.tiles) {
    if (side == Side::rows)
      for (const EntryList::Run& run : list.runs()) counts[locator.owner(run.row)] += run.size();
    else
      for (const std::int64_t column : list.columns()) ++counts[locator.owner(column)];
  }
  struct Count {
    std::int64_t tile, nonzeros;
  };
  std::vector<Count> held;
  for (const auto& [tile, count] : counts.all()) held.push_back({tile, count});
  const TileRun own = team.own_tiles();
  std::vector<std::int64_t> nonzeros(own.size());
  for (const Count& count :
       deliver_each(team, held, [&](const Count& c) { return team.owner_of(TileId(c.tile)); }))
    nonzeros[count.tile - own.begin] += count.nonzeros;
  const double cost = element_cost(layout.region().size(), team.tiles());
  double most = 0;
  for (int i = 0; i < own.size(); ++i)
    most = std::max(most, double(nonzeros[i]) + cost * double(layout.box(own.begin + i).size()));
  return {(double(matrix.count) + cost * double(layout.region().size())) / team.tiles(),
          collectives::combine_all(team, most, std::ranges::max)};
}

Layout weighted_layout(collectives::Team& team, const Sorted& matrix, Side side) {
  return weighted_layout(
      team, region_of(matrix.shape, side), matrix.count, [&](std::int64_t wanted) {
        return sample_entries<std::int64_t>(
            matrix, wanted, [&](const EntryList& list, const EntryList::Run& run, std::size_t i) {
              return side == Side::rows ? run.row : list.columns()[i];
            });
      });
}

Layout weighted_layout(collectives::Team& team, const dense::Region& region, std::int64_t nonzeros,
                       const Sampler& sampler) {
  const int tiles = team.tiles();
  const Layout balanced = Layout::balanced(region, tiles);
  if (tiles == 1 || nonzeros == 0) return balanced;

  const double per_element = element_cost(region.size(), tiles);
  const double work = double(nonzeros) + per_element * double(region.size());
  const double share = double(nonzeros) / work;  // Only this much of the work is sampled.
  const std::int64_t wanted =
      std::max<std::int64_t>(std::clamp<std::int64_t>(nonzeros / 64, 32768, 131072) * share * share,
                             kSamplesPerTile * std::min(tiles, kMostFittedTiles));
  const std::vector<std::int64_t> sample = sampler(wanted);
  const double count = double(collectives::sum_of_all(team, std::ssize(sample)));
  const Weights weights{double(nonzeros) / count, per_element};
  // A weighted layout would be fitted to the sample's noise too.
  const double noise = 2 * share * std::sqrt(tiles / count);
  if (most_work(team, balanced, sample, weights) <= (1.03 + noise) * work / tiles) return balanced;

  std::vector<dense::Point> points;
  for (const Box whole = region.box(); std::int64_t position : sample)
    points.push_back(whole.position_at(position));
  const int group = int(dense::divide_up(tiles, kMostFittedTiles));
  const Bisection bisection{region.box(), tiles, group, weights, good_cuts, 1.03 + noise / 2};
  return {region, tiles, {.model = region, .chosen = bisect(team, bisection, std::move(points))}};
}

}  // namespace tessel::sparse
