#include "data/sparse/placing/crowds.h"

#include <algorithm>

#include "comm/collectives/forwarding.h"
#include "data/sparse/placing/neighbourhoods.h"
#include "data/sparse/placing/sample.h"

namespace tessel::sparse {
std::vector<std::int64_t> thicken(collectives::Team& team, const dense::Box& box,
                                  std::vector<std::int64_t> sample, Weights weights,
                                  std::span<const Weights> other_prices) {
  constexpr std::int64_t kInATile = 8;
  const Neighbourhoods neighbourhoods(box, kInATile * team.tiles());
  const auto keeper_of = [&](std::int64_t position) {
    return Rank(scramble(neighbourhoods.number_at(position)) % team.size());
  };
  std::vector<std::pair<std::int64_t, std::int64_t>> points;  // Neighbourhoods and positions.
  for (const std::int64_t position : deliver_each(team, std::move(sample), keeper_of))
    points.emplace_back(neighbourhoods.number_at(position), position);
  std::ranges::sort(points);

  std::vector<std::int64_t> thickened;
  for (auto begin = points.begin(), end = begin; begin != points.end(); begin = end) {
    end = std::find_if(begin, points.end(),
                       [&](const auto& point) { return point.first != begin->first; });
    const std::int64_t count = end - begin;
    const double size = neighbourhoods.size_of(begin->first);
    std::int64_t wanted = count;
    for (const auto& [per_point, per_element] : other_prices) {
      const double work = per_point * double(count) + (per_element - weights.per_element) * size;
      wanted = std::max(wanted, std::int64_t(work / weights.per_point));
    }
    for (std::int64_t i = 0; i < wanted; ++i) thickened.push_back(begin[i * count / wanted].second);
  }
  return thickened;
}

}  // namespace tessel::sparse
