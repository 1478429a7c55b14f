#include "data/sparse/placing/crowds.h"

#include <algorithm>

#include "comm/collectives/forwarding.h"
#include "data/sparse/placing/sample.h"

namespace tessel::sparse {
namespace {

using dense::Box;

/// A regular grid of boxes, each a small part of a tile.
class Neighbourhoods {
 public:
  Neighbourhoods(const Box& whole, int tiles) : whole_(whole), sides_(whole.high), grid_(whole) {
    constexpr std::int64_t kInATile = 8;
    std::fill_n(grid_.high.begin(), grid_.rank, 1);
    while (grid_.size() < std::min(kInATile * tiles, whole.size())) {
      const auto longest = std::ranges::max_element(sides_);
      *longest = dense::divide_up(*longest, 2);
      grid_.high[longest - sides_.begin()] =
          dense::divide_up(whole.high[longest - sides_.begin()], *longest);
    }
  }

  std::int64_t number_at(std::int64_t position) const {
    dense::Point point = whole_.position_at(position);
    for (int d = 0; d < whole_.rank; ++d) point[d] /= sides_[d];
    return grid_.offset_of(point);
  }
  double size_of(std::int64_t number) const {
    const dense::Point place = grid_.position_at(number);
    double size = 1;
    for (int d = 0; d < whole_.rank; ++d)
      size *= double(std::min(sides_[d], whole_.high[d] - place[d] * sides_[d]));
    return size;
  }

 private:
  Box whole_;
  dense::Point sides_;
  Box grid_;
};

}  // namespace

std::vector<std::int64_t> thicken(collectives::Team& team, const Box& box,
                                  std::vector<std::int64_t> sample, Weights weights,
                                  std::span<const Weights> other_prices) {
  const Neighbourhoods neighbourhoods(box, team.tiles());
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
