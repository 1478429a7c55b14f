#include "data/sparse/placing/crowds.h"

#include <algorithm>
#include <array>

#include "comm/collectives/forwarding.h"
#include "data/sparse/placing/neighbourhoods.h"
#include "data/sparse/placing/sample.h"
#include "data/sparse/placing/weighted_layout.h"

namespace tessel::sparse {
namespace {

struct Point {
  std::int64_t neighbourhood, position;
  auto operator<=>(const Point&) const = default;
};

/// Calls `visit` with each run of points that have the same `key`.
void for_each_run(std::span<const Point> points, std::int64_t Point::*key, auto visit) {
  for (auto begin = points.begin(), end = begin; begin != points.end(); begin = end) {
    end = std::find_if(begin, points.end(),
                       [&](const Point& one) { return one.*key != (*begin).*key; });
    visit(std::span(begin, end));
  }
}

/// Takes `count` of the points, evenly, and repeats them if need be.
void add_evenly(std::span<const Point> points, std::int64_t count, std::vector<std::int64_t>& to) {
  for (std::int64_t i = 0; i < count; ++i)
    to.push_back(points[i * std::ssize(points) / count].position);
}

}  // namespace

Thickened thicken(collectives::Team& team, const dense::Box& box, std::vector<std::int64_t> sample,
                  Weights weights, std::span<const Weights> other_prices, double heavy_line) {
  constexpr std::int64_t kInATile = 8;
  const Neighbourhoods neighbourhoods(box, kInATile * team.tiles());
  const auto keeper_of = [&](std::int64_t position) {
    return Rank(scramble(neighbourhoods.number_at(position)) % team.size());
  };
  std::vector<Point> points;
  for (const std::int64_t position : deliver_each(team, std::move(sample), keeper_of))
    points.push_back({neighbourhoods.number_at(position), position});
  std::ranges::sort(points);

  Thickened thickened;
  std::vector<std::pair<std::span<const Point>, std::int64_t>> ballast;  // Where, and how much.
  for_each_run(points, &Point::neighbourhood, [&](std::span<const Point> near) {
    const std::int64_t count = std::ssize(near);
    const double size = neighbourhoods.size_of(near.front().neighbourhood);
    std::int64_t wanted = count;
    for (const auto& [per_point, per_element] : other_prices) {
      const double work = per_point * double(count) + (per_element - weights.per_element) * size;
      wanted = std::max(wanted, std::int64_t(work / weights.per_point));
    }
    add_evenly(near, wanted, thickened.points);
    if (wanted > count) ballast.emplace_back(near, (wanted - count) / 2);
  });
  if (team.tiles() <= kTilesOfAMachine) return thickened;

  // What a slot costs its tile, and what it costs all the tiles of a machine, which wait while it
  // crosses the network. A heavy line lodges, but still draws the cuts through its crowd.
  constexpr double kSlot = 10, kSlotOfAMachine = 120, kNearlyHeavy = 1.0 / 16;
  constexpr std::size_t kLeastPoints = 3;
  for_each_run(points, &Point::position, [&](std::span<const Point> line) {
    const double nonzeros = weights.per_point * double(line.size());
    if (nonzeros < kNearlyHeavy * heavy_line || line.size() < kLeastPoints) return;
    const double slots = std::min(nonzeros, heavy_line) / weights.per_point;
    add_evenly(line, std::int64_t(kSlot * slots), thickened.points);
    ballast.emplace_back(line, std::int64_t(kSlotOfAMachine * slots));
  });

  constexpr double kMostBallast = 0.03;
  std::array<std::int64_t, 2> totals{std::ssize(points), 0};
  for (const auto& [where, count] : ballast) totals[1] += count;
  collectives::combine_each(team, std::span<std::int64_t>(totals), std::plus{});
  const double all =
      double(totals[0]) + weights.per_element * double(box.size()) / weights.per_point;
  const double share = std::min(1.0, kMostBallast * all / double(totals[1] + 1));
  for (const auto& [where, count] : ballast)
    add_evenly(where, std::int64_t(share * double(count)), thickened.ballast);
  return thickened;
}

}  // namespace tessel::sparse
