#include "data/dense/cuts.h"

#include "base/thresholds.h"

namespace tessel::dense {
namespace {

/// Rows shorter than this vectorise badly and waste cache lines on their ghosts.
const std::int64_t kShortRow = threshold<std::int64_t>(256, 2);

/// Halves the tiles across `dimension`, as evenly as whole planes allow.
Cut halve(const Box& box, int dimension, int tiles) {
  const std::int64_t extent = box.extent(dimension);
  if (extent < 2) return {box.high[dimension], dimension, tiles / 2};
  const std::int64_t left =
      std::clamp<std::int64_t>(fraction(extent, tiles / 2, tiles), 1, extent - 1);
  const auto in_proportion = static_cast<int>((__int128{left} * tiles + extent / 2) / extent);
  const int left_tiles = std::clamp(in_proportion, 1, tiles - 1);
  return {box.low[dimension] + left, dimension, left_tiles};
}

/// The size of the fuller side's tiles over the mean.
double imbalance(const Box& box, const Cut& cut, int tiles) {
  const double left = double(cut.position - box.low[cut.dimension]) / box.extent(cut.dimension);
  return tiles * std::max(left / cut.left_tiles, (1 - left) / (tiles - cut.left_tiles));
}

Cut balanced_cut(const Box& box, int tiles, const CutRule& rule = {}) {
  if (box.empty()) return halve(box, 0, tiles);
  Cut best{box.high[0], 0, tiles / 2};
  double best_merit = 0;
  for (int d = 0; d < box.rank; ++d) {
    if (box.extent(d) < 2) continue;
    const Cut cut = halve(box, d, tiles);
    if (const double merit = rule.merit(box, d, imbalance(box, cut, tiles)); merit > best_merit) {
      best = cut;
      best_merit = merit;
    }
  }
  return best;
}

Cut leading_cut(const Box& box, int tiles, int leading) {
  constexpr double kMostImbalance = 1.05;
  for (int d = 0; d < leading && !box.empty(); ++d)
    if (const Cut cut = halve(box, d, tiles);
        box.extent(d) > 1 && imbalance(box, cut, tiles) <= kMostImbalance)
      return cut;
  return balanced_cut(box, tiles);
}

/// A lone line goes to the first tile.
Cut pencil_cut(const Box& box, int tiles, int whole) {
  int widest = whole;
  for (int d = 0; d < box.rank; ++d)
    if (d != whole && (widest == whole || box.extent(d) > box.extent(widest))) widest = d;
  return widest == whole ? Cut{box.high[whole], whole, tiles / 2} : halve(box, widest, tiles);
}

}  // namespace

Cut CutRule::operator()(const Box& box, int tiles) const {
  switch (kind) {
    case Kind::balanced:
    case Kind::compact:
      return balanced_cut(box, tiles, *this);
    case Kind::in_order:
      return halve(box, first_long_dimension(box), tiles);
    case Kind::leading_first:
      return leading_cut(box, tiles, dimension);
    case Kind::pencils:
      return pencil_cut(box, tiles, dimension);
    case Kind::coarse:
      if (box.size() > dimension) return balanced_cut(box, tiles);
      [[fallthrough]];
    default:
      return {box.high[0], 0, tiles / 2};
  }
}

double CutRule::merit(const Box& box, int along, double imbalance) const {
  double length = double(box.extent(along));
  if (along == box.rank - 1)
    length /= box.extent(along) < 2 * kShortRow ? 64 : kind == Kind::compact ? 1.1 : 8;
  return length / (1 + 20 * (imbalance - 1));
}

int first_long_dimension(const Box& box) {
  int d = 0;
  while (d + 1 < box.rank && box.extent(d) == 1) ++d;
  return d;
}

std::int64_t fraction(std::int64_t extent, int part, int whole) {
  return static_cast<std::int64_t>((__int128{extent} * part + whole / 2) / whole);
}

}  // namespace tessel::dense
