#include "data/sparse/placing/heavy_lines.h"

#include <algorithm>

#include "base/scramble.h"
#include "base/thresholds.h"
#include "comm/collectives/forwarding.h"
#include "comm/collectives/setup.h"

namespace tessel::sparse {

double heavy_line(double nonzeros, int tiles) {
  // Fewer slots than this cost less than the messages that lodging adds.
  const auto kLeast = threshold<double>(10'000, 2);
  return std::max(kLeast, nonzeros / tiles / 2);
}

std::vector<std::int64_t> heavy_lines(collectives::Team& team, std::int64_t nonzeros,
                                      const Sampler& sampler) {
  constexpr double kPointsOfALine = 32;
  constexpr std::size_t kMostLines = 4096;  // Every worker hears of each.
  const double least = heavy_line(double(nonzeros), team.tiles());
  if (team.tiles() == 1 || double(nonzeros) < least) return {};
  const auto keeper_of = [&](std::int64_t position) {
    return Rank(scramble(position) % team.size());
  };
  std::vector<std::int64_t> points = deliver_each(
      team, sampler(std::int64_t(kPointsOfALine * double(nonzeros) / least)), keeper_of);
  const double each = double(nonzeros) / double(collectives::sum_of_all(team, std::ssize(points)));
  std::ranges::sort(points);
  std::vector<std::int64_t> heavy;
  for (auto begin = points.begin(), end = begin; begin != points.end(); begin = end) {
    end = std::upper_bound(begin, points.end(), *begin);
    if (each * double(end - begin) >= least) heavy.push_back(*begin);
  }
  if (std::size_t(collectives::sum_of_all(team, std::ssize(heavy))) > kMostLines) return {};
  heavy = collectives::concatenate(team, heavy);
  std::ranges::sort(heavy);
  return heavy;
}

}  // namespace tessel::sparse
