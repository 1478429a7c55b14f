#include "data/dense/affine.h"

#include "base/kernel/arithmetic.h"

namespace tessel::dense {
namespace {

constexpr std::int64_t kFar = std::int64_t{1} << 62;

std::int64_t cut_off(__int128 value) {
  return static_cast<std::int64_t>(std::clamp<__int128>(value, 1 - kFar, kFar - 2));
}

/// The least and the greatest value of one subscript, over a box that is not empty.
std::pair<__int128, __int128> extremes(const Affine& map, int a, const Box& box) {
  __int128 least = map.base[a], most = map.base[a];
  for (int d = 0; d < map.sweep_rank; ++d) {
    const __int128 step = map.slope[a][d];
    if (step == 0) continue;
    least += step * (step > 0 ? box.low[d] : box.high[d] - 1);
    most += step * (step > 0 ? box.high[d] - 1 : box.low[d]);
  }
  return {least, most};
}

/// Whether any position of `box` is one that `first_stray` looks for.
bool has_stray(const Affine& indices, const Box& box, const Region& region) {
  const Point first = indices(box.low);
  for (int a = 0; a < region.rank; ++a) {
    const kernel::Range& range = region.ranges[a];
    const __int128 last = range.first + __int128{range.count - 1} * range.stride;
    const auto [least, most] = extremes(indices, a, box);
    if (least < range.first || most > last) return true;
    if (range.stride == 1) continue;
    if ((__int128{first[a]} - range.first) % range.stride != 0) return true;
    for (int d = 0; d < box.rank; ++d)
      if (box.extent(d) > 1 && indices.slope[a][d] % range.stride != 0) return true;
  }
  return false;
}

}  // namespace

Affine Affine::indices_of(const Region& region) {
  Affine map{region.rank, region.rank};
  for (int d = 0; d < region.rank; ++d) {
    map.base[d] = region.ranges[d].first;
    map.slope[d][d] = region.ranges[d].count > 1 ? region.ranges[d].stride : 0;
  }
  return map;
}

Point Affine::operator()(const Point& position) const {
  Point point = base;
  for (int a = 0; a < array_rank; ++a)
    for (int d = 0; d < sweep_rank; ++d)
      point[a] = kernel::add(point[a], kernel::multiply(slope[a][d], position[d]));
  return point;
}

Box Affine::image(const Box& box) const {
  Box bounds{array_rank};
  if (box.empty()) return bounds;
  for (int a = 0; a < array_rank; ++a) {
    const auto [least, most] = extremes(*this, a, box);
    bounds.low[a] = cut_off(least);
    bounds.high[a] = cut_off(most) + 1;
  }
  return bounds;
}

bool Affine::is_cut_off(const Box& box) const {
  const Box bounds = image(box);
  for (int a = 0; a < array_rank; ++a)
    if (bounds.low[a] == cut_off(-kFar) || bounds.high[a] > cut_off(kFar)) return true;
  return false;
}

std::optional<Affine> to_positions(const Affine& indices, const Region& region) {
  Affine positions = indices;
  for (int a = 0; a < region.rank; ++a) {
    const std::int64_t stride = region.ranges[a].stride;
    positions.base[a] = kernel::subtract(indices.base[a], region.ranges[a].first);
    if (stride == 1) continue;
    if (positions.base[a] % stride != 0) return std::nullopt;
    positions.base[a] /= stride;
    for (std::int64_t& slope : positions.slope[a]) {
      if (slope % stride != 0) return std::nullopt;
      slope /= stride;
    }
  }
  return positions;
}

std::optional<Point> first_stray(const Affine& indices, const Box& box, const Region& region) {
  if (box.empty() || !has_stray(indices, box, region)) return std::nullopt;
  Box rest = box;
  for (int d = 0; d < box.rank; ++d) {
    while (rest.extent(d) > 1) {
      Box half = rest;
      half.high[d] = rest.low[d] + rest.extent(d) / 2;
      if (has_stray(indices, half, region))
        rest = half;
      else
        rest.low[d] = half.high[d];
    }
  }
  return rest.low;
}

}  // namespace tessel::dense
