#include "data/sparse/placing/weighted_layout.h"

#include <cmath>
#include <map>
#include <ranges>

#include "base/radix_sort.h"
#include "data/sparse/locator.h"
#include "data/sparse/placing/sample.h"

namespace tessel::sparse {
namespace {

using dense::Box;
using dense::Layout;
using dense::Point;

/// Work is `per_point` for each sampled nonzero, and `per_element` for each position.
struct Weights {
  double per_point = 0, per_element = 0;
};

/// How the work in a box is spread along one dimension.
class Profile {
 public:
  Profile(const Box& box, int dimension, std::span<const Point> points, Weights weights)
      : low_(box.low[dimension]),
        high_(box.high[dimension]),
        per_point_(weights.per_point),
        per_plane_(weights.per_element * double(box.size() / (high_ - low_))) {
    coordinates_.reserve(points.size());
    if (high_ - low_ > std::ssize(points)) {
      for (const Point& point : points) coordinates_.push_back(point[dimension]);
      radix_sort(coordinates_, std::identity());
      return;
    }
    std::vector<std::size_t> counts(high_ - low_);
    for (const Point& point : points) ++counts[point[dimension] - low_];
    for (std::int64_t at = low_; at < high_; ++at)
      coordinates_.insert(coordinates_.end(), counts[at - low_], at);
  }

  double share_below(std::int64_t position) const { return below(position) / below(high_); }

  /// The position inside the box that has the nearest share below it.
  std::int64_t position_for(double share) const {
    const auto inside = std::views::iota(low_ + 1, high_ - 1);
    const std::int64_t above =
        low_ + 1 +
        (std::ranges::partition_point(inside, [&](auto at) { return share_below(at) < share; }) -
         inside.begin());
    const bool lower =
        above > low_ + 1 && share - share_below(above - 1) < share_below(above) - share;
    return above - lower;
  }

 private:
  double below(std::int64_t position) const {
    return per_plane_ * double(position - low_) +
           per_point_ *
               double(std::ranges::lower_bound(coordinates_, position) - coordinates_.begin());
  }

  std::int64_t low_, high_;
  double per_point_, per_plane_;
  std::vector<std::int64_t> coordinates_;
};

/// Like the balanced layout, it prefers long dimensions, and keeps rows whole unless that would
/// cost much balance. Sides may get unequal numbers of tiles, if the work divides better so.
Layout::Cut best_cut(const Box& box, int tiles, std::span<const Point> points, Weights weights) {
  Layout::Cut best{box.high[0], 0, tiles / 2};
  double best_merit = 0;
  for (int d = 0; d < box.rank && !box.empty(); ++d) {
    if (box.extent(d) < 2) continue;
    const Profile profile(box, d, points, weights);
    const double length = box.extent(d) / (d + 1 < box.rank ? 1.0 : box.extent(d) < 512 ? 64 : 8);
    for (const int aim : {tiles / 2, tiles - tiles / 2, tiles / 2 - 1, tiles / 2 + 1}) {
      if (aim < 1 || aim >= tiles) continue;
      const std::int64_t position = profile.position_for(double(aim) / tiles);
      const double share = profile.share_below(position);
      const int left = std::clamp(int(std::lround(share * tiles)), 1, tiles - 1);
      const double imbalance = tiles * std::max(share / left, (1 - share) / (tiles - left));
      const double merit = length / (1 + 20 * (imbalance - 1));
      if (merit > best_merit * 1.02) {
        best = {position, d, left};
        best_merit = merit;
      }
    }
  }
  return best;
}

/// Only the top of the tree is fitted to the work, so that the sample and the cuts that everyone
/// must be told do not grow with the job. Guests even out what that leaves.
constexpr int kMostFittedTiles = 1024, kSamplesPerTile = 128;

Layout bisect(const dense::Region& region, int tiles, std::span<Point> points, Weights weights) {
  std::map<int, std::span<Point>> from_tile{
      {0, points}};  // The points of the node that starts there.
  return {region, tiles, [&](const Box& box, int first, int count) {
            if (count <= tiles / kMostFittedTiles) return Layout::balanced_cut(box, count);
            const std::span<Point> inside = from_tile[first];
            const Layout::Cut cut = best_cut(box, count, inside, weights);
            const auto right = std::ranges::partition(
                inside, [&](const Point& point) { return point[cut.dimension] < cut.position; });
            from_tile[first] = inside.first(inside.size() - right.size());
            from_tile[first + cut.left_tiles] = inside.last(right.size());
            return cut;
          }};
}

/// The most work that a tile has, given a sample of the nonzeros' positions.
double most_work(collectives::Team& team, const Layout& layout,
                 std::span<const std::int64_t> positions, Weights weights) {
  std::vector<int> owners;
  for (Locator locator(layout); std::int64_t position : positions)
    owners.push_back(locator.owner(position));
  const collectives::TileRun own = team.own_tiles();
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

Layout weighted_layout(collectives::Team& team, const Sorted& matrix, Side side) {
  const dense::Region region = region_of(matrix.shape, side);
  const int tiles = team.tiles();
  const Layout balanced = Layout::balanced(region, tiles);
  if (tiles == 1 || matrix.count == 0) return balanced;

  const double per_element = element_cost(region.size(), tiles);
  const double work = double(matrix.count) + per_element * double(region.size());
  const double share = double(matrix.count) / work;  // Only this much of the work is sampled.
  const std::int64_t wanted = std::max<std::int64_t>(
      32768 * share * share, kSamplesPerTile * std::min(tiles, kMostFittedTiles));
  const auto sample = sample_entries<std::int64_t>(
      matrix, wanted, [&](const EntryList& list, const EntryList::Run& run, std::size_t i) {
        return side == Side::rows ? run.row : list.columns()[i];
      });
  const double count = double(collectives::sum_of_all(team, std::ssize(sample)));
  const Weights weights{double(matrix.count) / count, per_element};
  // A weighted layout would be fitted to the sample's noise too.
  const double noise = 2 * share * std::sqrt(tiles / count);
  if (most_work(team, balanced, sample, weights) <= (1.03 + noise) * work / tiles) return balanced;

  LargeVector<Point> points;
  for (const Box whole = region.box(); std::int64_t position : assemble(team, sample))
    points.push_back(whole.position_at(position));
  std::vector<Layout::Departure> departures;
  if (team.rank() == 0) departures = bisect(region, tiles, points, weights).departures();
  return Layout::from_departures(region, tiles, announce(team, departures));
}

}  // namespace tessel::sparse
