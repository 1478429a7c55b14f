#include "data/dense/border.h"

namespace tessel::dense {
namespace {

/// One dimension of an echo.
struct Stretch {
  std::int64_t end, source_low, source_high, direction;
};

/// The longest stretch of low <= p < high from `low` on, for an array `count` long.
Stretch first_stretch(std::int64_t low, std::int64_t high, std::int64_t count, Border border) {
  if (border == Border::clamp && low < 0) return {std::min<std::int64_t>(high, 0), 0, 1, 0};
  if (border == Border::clamp && low >= count) return {high, count - 1, count, 0};
  const std::int64_t lap = divide_down(low, count), inside = low - lap * count;
  const std::int64_t length = std::min(high - low, count - inside);
  if (border == Border::reflect && lap % 2 != 0)
    return {low + length, count - inside - length, count - inside, -1};
  return {low + length, inside, inside + length, 1};
}

void split(Echo echo, int d, const Box& whole, Border border,
           const std::function<void(const Echo&)>& visit) {
  if (d == whole.rank) return visit(echo);
  for (std::int64_t low = echo.box.low[d], high = echo.box.high[d]; low < high;) {
    const Stretch stretch = first_stretch(low, high, whole.high[d], border);
    echo.box.low[d] = low;
    echo.box.high[d] = low = stretch.end;
    echo.source.low[d] = stretch.source_low;
    echo.source.high[d] = stretch.source_high;
    echo.direction[d] = stretch.direction;
    split(echo, d + 1, whole, border, visit);
  }
}

}  // namespace

Point Echo::first() const {
  Point position = source.low;
  for (int d = 0; d < box.rank; ++d)
    if (direction[d] < 0) position[d] = source.high[d] - 1;
  return position;
}

Echo Echo::from(const Box& part) const {
  Echo echo{box, part, direction};
  for (int d = 0; d < box.rank; ++d) {
    if (direction[d] == 0) continue;
    echo.box.low[d] +=
        direction[d] > 0 ? part.low[d] - source.low[d] : source.high[d] - part.high[d];
    echo.box.high[d] = echo.box.low[d] + part.extent(d);
  }
  return echo;
}

void for_each_echo(const Box& box, const Box& whole, Border border,
                   const std::function<void(const Echo&)>& visit) {
  const Box covered = echoes(border) ? box : intersection(box, whole);
  if (!covered.empty() && !whole.empty()) split({covered, covered}, 0, whole, border, visit);
}

Point source_of(Point position, const Box& whole, Border border) {
  if (!echoes(border) || whole.contains(position) || whole.empty()) return position;
  for (int d = 0; d < whole.rank; ++d)
    position[d] = first_stretch(position[d], position[d] + 1, whole.high[d], border).source_low;
  return position;
}

Box source_hull(const Box& box, const Box& whole, Border border) {
  if (!echoes(border) || box.empty() || whole.empty()) return intersection(box, whole);
  Box sources = whole;
  for (int d = 0; d < box.rank; ++d) {
    const Stretch stretch = first_stretch(box.low[d], box.high[d], whole.high[d], border);
    if (stretch.end < box.high[d]) continue;
    sources.low[d] = stretch.source_low;
    sources.high[d] = stretch.source_high;
  }
  return sources;
}

}  // namespace tessel::dense
