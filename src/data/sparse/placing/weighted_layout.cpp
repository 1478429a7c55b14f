#include "data/sparse/placing/weighted_layout.h"

#include <bit>
#include <cmath>

#include "comm/collectives/forwarding.h"
#include "data/sparse/locator.h"
#include "data/sparse/placing/bisection.h"
#include "data/sparse/placing/crowds.h"
#include "data/sparse/placing/heavy_lines.h"
#include "data/sparse/placing/sample.h"

namespace tessel::sparse {
namespace {

using dense::Box;
using dense::Layout;

/// A machine has consecutive tiles, usually a multiple of some power of two. If every cut falls at
/// a round number they make one box, and not several that lie apart. So this is the size of the
/// left side that ends at the roundest number in the middle third.
int round_share(TileId first, int tiles) {
  const unsigned low = first + (tiles + 2) / 3, high = first + tiles - (tiles + 2) / 3;
  return int(high & -std::bit_floor((low - 1) ^ high)) - first;
}

/// Like the balanced layout, it prefers long dimensions, and keeps rows whole unless that would
/// cost much balance. Sides may get unequal numbers of tiles, if the work divides better so.
std::vector<dense::Cut> good_cuts(const dense::CutRule& rule, const Box& box, TileId first,
                                  int tiles, const std::function<WorkProfile(int)>& profile_of) {
  std::vector<dense::Cut> cuts{{box.high[0], 0, tiles / 2}};
  constexpr double kWorthOfRoundness = 1.05;
  std::vector aims{tiles / 2, tiles - tiles / 2, tiles / 2 - 1, tiles / 2 + 1};
  const int round = rule.kind == dense::CutRule::Kind::compact ? round_share(first, tiles) : 0;
  aims.insert(aims.begin(), round);
  double best_merit = 0;
  for (int d = 0; d < box.rank && !box.empty(); ++d) {
    if (box.extent(d) < 2) continue;
    const WorkProfile profile = profile_of(d);
    for (const int aim : aims) {
      if (aim < 1 || aim >= tiles) continue;
      const std::int64_t position = profile.position_for(double(aim) / tiles);
      const double share = profile.share_below(position);
      const int left = aim == round ? leaves_for(share, tiles, aim)
                                    : std::clamp(int(std::lround(share * tiles)), 1, tiles - 1);
      const double imbalance = tiles * std::max(share / left, (1 - share) / (tiles - left));
      const double merit = rule.merit(box, d, imbalance) * (left == round ? kWorthOfRoundness : 1);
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

constexpr int kSamplesPerTile = 128;

/// The most work that a tile has under each of the `prices`, given the `points` of this worker's.
std::vector<double> most_work(collectives::Team& team, const Layout& layout,
                              const std::vector<std::int64_t>& points,
                              std::span<const Weights> prices) {
  std::vector<double> most(prices.size());
  for (TileId tile = team.own_tiles().begin; const std::int64_t count : points) {
    const double elements = double(layout.box(tile).size());
    for (std::size_t i = 0; i < prices.size(); ++i)
      most[i] =
          std::max(most[i], prices[i].per_point * double(count) + prices[i].per_element * elements);
    ++tile;
  }
  collectives::combine_each(team, std::span(most), std::ranges::max);
  return most;
}

std::vector<std::int64_t> points_by_tile(collectives::Team& team, const Layout& layout,
                                         std::span<const std::int64_t> positions) {
  ByTile<std::int64_t> counts;
  for (Locator locator(layout); std::int64_t position : positions)
    ++counts[locator.owner(position)];
  return totals_of(team, counts);
}

/// Beyond Layout::kGroups tiles the tree is fitted only where the work is uneven, so the cuts that
/// everyone must be told do not grow with a job that has no need of them.
Layout fitted(collectives::Team& team, const dense::Region& region, dense::CutRule rule,
              Weights weights, const std::vector<std::int64_t>& sample,
              const std::vector<std::int64_t>& ballast = {}) {
  constexpr double kUneven = 1.02, kNegligibleWork = 3000;
  const int tiles = team.tiles();
  const std::int64_t count =
      collectives::sum_of_all(team, std::ssize(sample) + std::ssize(ballast));
  const double mean =
      (weights.per_point * double(count) + weights.per_element * double(region.size())) / tiles;
  const double noise = weights.per_point * std::sqrt(double(count) / tiles) / mean;
  std::vector<dense::Point> points;
  const Box whole = region.box();
  for (const std::int64_t position : sample) points.push_back(whole.position_at(position));
  if (whole.rank < dense::kMaxRank)
    for (const std::int64_t position : ballast)
      points.push_back(as_ballast(whole.position_at(position)));
  const Bisection bisection{
      .box = region.box(),
      .leaves = tiles,
      .weights = weights,
      .choose = std::bind_front(good_cuts, rule),
      .tolerance = 1.03 + noise,
      .most_uncut = int(std::bit_ceil(unsigned(dense::divide_up(tiles, Layout::kGroups)))),
      .rule = rule,
      .most_work = (kUneven + 3 * noise) * mean + kNegligibleWork,
      .most_without_ballast = kTilesOfAMachine,
      .points = count};
  return {region, tiles, {region, rule, bisect(team, bisection, std::move(points))}};
}

/// An element's price is lower where memory is not the limit. A tile that has too much at
/// that price, or is near `most_nonzeros`, has more than the mean work under one of these.
std::array<Weights, 2> other_prices(Weights weights, double points, double elements, int tiles) {
  constexpr double kCheapElement = 1.4, kMostIfCheap = 1.1, kShareOfMost = 2.0 / 3;
  const double nonzeros = weights.per_point * points;
  const double work = nonzeros + weights.per_element * elements;
  const double cheap = std::min(kCheapElement, weights.per_element);
  const double scale = work / (kMostIfCheap * (nonzeros + cheap * elements));
  const double alone = work / tiles / (kShareOfMost * most_nonzeros(nonzeros, elements, tiles));
  return {Weights{scale * weights.per_point, scale * cheap}, Weights{alone * weights.per_point, 0}};
}

}  // namespace

std::vector<std::int64_t> totals_of(collectives::Team& team, ByTile<std::int64_t>& counts) {
  struct Count {
    std::int64_t tile, value;
  };
  std::vector<Count> held;
  for (const auto& [tile, count] : counts.all()) held.push_back({tile, count});
  std::vector<std::int64_t> totals(team.own_tiles().size());
  for (const Count& count :
       deliver_each(team, held, [&](const Count& c) { return team.owner_of(TileId(c.tile)); }))
    totals[count.tile - team.own_tiles().begin] += count.value;
  return totals;
}

double element_cost(std::int64_t elements, int tiles) {
  return elements / tiles > 200'000 ? 4 : elements / tiles > 30'000 ? 2 : 0.7;
}

double most_nonzeros(double nonzeros, double elements, int tiles) {
  constexpr double kMostOverMean = 6, kForEachElement = 0.25;
  return std::max(kMostOverMean * nonzeros, kForEachElement * elements) / tiles;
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
  const double nonzeros = double(matrix.count), elements = double(layout.region().size());
  const Weights weights{1, element_cost(layout.region().size(), team.tiles())};
  const auto [cheap, alone] = other_prices(weights, nonzeros, elements, team.tiles());
  const std::vector<double> most =
      most_work(team, layout, totals_of(team, counts), std::array{weights, cheap, alone});
  return {(nonzeros + weights.per_element * elements) / team.tiles(), most[0],
          std::ranges::max(most)};
}

Sampler sampler_of(const Sorted& matrix, Side side) {
  return [&matrix, side](std::int64_t wanted) {
    return sample_entries<std::int64_t>(
        matrix, wanted, [&](const EntryList& list, const EntryList::Run& run, std::size_t i) {
          return side == Side::rows ? run.row : list.columns()[i];
        });
  };
}

Layout weighted_layout(collectives::Team& team, const Sorted& matrix, Side side) {
  return weighted_layout(team, region_of(matrix.shape, side), matrix.count,
                         sampler_of(matrix, side));
}

Layout weighted_layout(collectives::Team& team, const dense::Region& region, std::int64_t nonzeros,
                       const Sampler& sampler) {
  const int tiles = team.tiles();
  const dense::CutRule rule{tiles > kTilesOfAMachine ? dense::CutRule::Kind::compact
                                                     : dense::CutRule::Kind::balanced};
  const Layout even = Layout::by_rule(region, tiles, rule);
  if (tiles == 1 || nonzeros == 0) return even;

  const double elements = double(region.size()), per_element = element_cost(region.size(), tiles);
  const double work = double(nonzeros) + per_element * elements;
  const double share = double(nonzeros) / work;  // Only this much of the work is sampled.
  const std::vector<std::int64_t> sample = sampler(std::max<std::int64_t>(
      std::clamp<std::int64_t>(nonzeros / 64, 32768, 131072) * share * share,
      kSamplesPerTile *
          std::min<std::int64_t>(
              tiles, std::max<std::int64_t>(Layout::kGroups, nonzeros / (64 * kSamplesPerTile)))));
  const double count = double(collectives::sum_of_all(team, std::ssize(sample)));
  const Weights weights{double(nonzeros) / count, per_element};
  // A weighted layout would be fitted to the sample's noise too.
  const double noise = 2 * share * std::sqrt(tiles / count);
  // The nonzeros of heavy lines will be shared out, wherever the cuts fall.
  const std::vector<std::int64_t> heavy = heavy_lines(team, nonzeros, sampler);
  std::vector<std::int64_t> staying = sample;
  std::erase_if(staying, [&](std::int64_t at) { return std::ranges::binary_search(heavy, at); });
  const bool is_even = most_work(team, even, points_by_tile(team, even, staying),
                                 {&weights, 1})[0] <= (1.03 + noise) * work / tiles;
  const Layout plain = is_even ? even : fitted(team, region, rule, weights, staying);

  constexpr double kWorthAnotherFit = 1.1, kMostExtraWork = 0.12;
  const std::array others = other_prices(weights, count, elements, tiles);
  const auto is_dearer = [&](Weights other) {
    return other.per_point > kWorthAnotherFit * weights.per_point;
  };
  if (std::ranges::none_of(others, is_dearer) ||
      std::ranges::max(most_work(team, plain, points_by_tile(team, plain, staying), others)) <=
          kWorthAnotherFit * work / tiles)
    return plain;
  const Thickened thickened =
      thicken(team, region.box(), sample, weights, others, heavy_line(double(nonzeros), tiles));
  const double added = double(collectives::sum_of_all(team, std::ssize(thickened.points))) - count;
  // If not, displacing the nonzeros (homes.h) costs less than taking tiles from all other work.
  const bool is_affordable = added * weights.per_point <= kMostExtraWork * work;
  return is_affordable ? fitted(team, region, rule, weights, thickened.points, thickened.ballast)
                       : plain;
}

}  // namespace tessel::sparse
