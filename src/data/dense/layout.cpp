#include "data/dense/layout.h"

#include <limits>

#include "base/errors.h"

namespace tessel::dense {
namespace {

/// Rows shorter than this vectorise badly and waste cache lines on their ghosts.
constexpr std::int64_t kShortRow = 256;

/// part / whole of `extent`, rounded to nearest.
std::int64_t fraction(std::int64_t extent, int part, int whole) {
  return static_cast<std::int64_t>((__int128{extent} * part + whole / 2) / whole);
}

/// Halves the tiles across `dimension`, as evenly as whole planes allow.
Layout::Cut halve(const Box& box, int dimension, int tiles) {
  const std::int64_t extent = box.extent(dimension);
  if (extent < 2) return {box.high[dimension], dimension, tiles / 2};
  const std::int64_t left =
      std::clamp<std::int64_t>(fraction(extent, tiles / 2, tiles), 1, extent - 1);
  const auto in_proportion = static_cast<int>((__int128{left} * tiles + extent / 2) / extent);
  const int left_tiles = std::clamp(in_proportion, 1, tiles - 1);
  return {box.low[dimension] + left, dimension, left_tiles};
}

/// The size of the fuller side's tiles over the mean.
double imbalance(const Box& box, const Layout::Cut& cut, int tiles) {
  const double left = double(cut.position - box.low[cut.dimension]) / box.extent(cut.dimension);
  return tiles * std::max(left / cut.left_tiles, (1 - left) / (tiles - cut.left_tiles));
}

int first_long_dimension(const Box& box) {
  int d = 0;
  while (d + 1 < box.rank && box.extent(d) == 1) ++d;
  return d;
}

void visit_overlaps(const Layout::Cut* cut, int first, int count, const Box& box,
                    const std::function<void(TileId, const Box&)>& visit) {
  if (count == 1) return visit(first, box);
  const int d = cut->dimension, left = cut->left_tiles;
  if (box.low[d] < cut->position) {
    Box part = box;
    part.high[d] = std::min(box.high[d], cut->position);
    visit_overlaps(cut + 1, first, left, part, visit);
  }
  if (box.high[d] > cut->position) {
    Box part = box;
    part.low[d] = std::max(box.low[d], cut->position);
    visit_overlaps(cut + left, first + left, count - left, part, visit);
  }
}

}  // namespace

Layout::Layout(const Region& region, int tiles, const Cutter& cutter) : region_(region) {
  TESSEL_CHECK(tiles >= 1 && region.rank >= 1, "a layout needs a tile and a dimension");
  cuts_.reserve(tiles - 1);
  build(region.box(), 0, tiles, cutter);
}

void Layout::build(const Box& box, TileId first_tile, int tiles, const Cutter& cutter) {
  if (tiles == 1) return;
  Cut cut = cutter(box, first_tile, tiles);
  const int d = cut.dimension;
  TESSEL_CHECK(d >= 0 && d < box.rank && cut.left_tiles > 0 && cut.left_tiles < tiles,
               "a cut must name a dimension and leave tiles on both sides");
  cut.position = std::clamp(cut.position, box.low[d], box.high[d]);
  cuts_.push_back(cut);

  Box left = box, right = box;
  left.high[d] = right.low[d] = cut.position;
  if (!left.empty() && !right.empty() && d != first_long_dimension(box)) ordered_ = false;
  build(left, first_tile, cut.left_tiles, cutter);
  build(right, first_tile + cut.left_tiles, tiles - cut.left_tiles, cutter);
}

Layout::Cut Layout::balanced_cut(const Box& box, int tiles) {
  Layout::Cut best = halve(box, 0, tiles);
  if (box.empty()) return best;
  double best_merit = 0;
  for (int d = 0; d < box.rank; ++d) {
    if (box.extent(d) < 2) continue;
    const Layout::Cut cut = halve(box, d, tiles);
    double merit = double(box.extent(d));
    if (d == box.rank - 1) merit /= box.extent(d) < 2 * kShortRow ? 64 : 8;
    merit /= 1 + 20 * (imbalance(box, cut, tiles) - 1);
    if (merit > best_merit) {
      best = cut;
      best_merit = merit;
    }
  }
  return best;
}

Layout Layout::balanced(const Region& region, int tiles) {
  return from_departures(region, tiles, {});
}

Layout Layout::from_departures(const Region& region, int tiles, const std::vector<Departure>& all) {
  auto next = all.begin();
  std::int64_t node = 0;
  return {region, tiles, [&](const Box& box, int, int count) {
            const bool departs = next != all.end() && next->node == node;
            ++node;
            return departs ? next++->cut : balanced_cut(box, count);
          }};
}

std::vector<Layout::Departure> Layout::departures() const {
  std::vector<Departure> all;
  std::int64_t node = 0;
  const Layout again(region_, tiles(), [&](const Box& box, int, int count) {
    if (cuts_[node] != balanced_cut(box, count)) all.push_back({node, cuts_[node]});
    return cuts_[node++];
  });
  return all;
}

Layout Layout::in_order(const Region& region, int tiles) {
  return {region, tiles, [](const Box& box, int, int count) {
            return halve(box, first_long_dimension(box), count);
          }};
}

Layout Layout::in_order(const Region& region, int tiles, int owners) {
  const auto owners_before = [&](TileId tile) {
    return int(divide_up(std::int64_t{tile} * owners, tiles));
  };
  return {region, tiles, [&](const Box& box, int first, int count) {
            if (box.empty()) return balanced_cut(box, count);
            const int d = first_long_dimension(box), before = owners_before(first);
            const int left = owners_before(first + count / 2) - before;
            const int all = owners_before(first + count) - before;
            return Cut{box.low[d] + fraction(box.extent(d), left, all), d, count / 2};
          }};
}

Layout Layout::in_members(const Region& region, int tiles, int free_rank) {
  constexpr double kMostImbalance = 1.05;
  return {region, tiles, [&](const Box& box, int, int count) {
            for (int d = 0; d < free_rank && !box.empty(); ++d)
              if (const Cut cut = halve(box, d, count);
                  box.extent(d) > 1 && imbalance(box, cut, count) <= kMostImbalance)
                return cut;
            return balanced_cut(box, count);
          }};
}

Layout Layout::replicated(const Region& region, int tiles) {
  Layout layout(region, tiles, [](const Box& box, int, int count) {
    return Cut{box.high[0], 0, count / 2};
  });
  layout.replicated_ = true;
  return layout;
}

Layout Layout::from_cuts(const Region& region, const std::vector<Cut>& cuts, bool replicated) {
  auto next = cuts.begin();
  Layout layout(region, int(cuts.size()) + 1, [&](const Box&, int, int) { return *next++; });
  layout.replicated_ = replicated;
  return layout;
}

Layout Layout::carried_to(const Region& region) const {
  std::vector<Cut> cuts = cuts_;
  for (Cut& cut : cuts) {
    const kernel::Range &from = region_.ranges[cut.dimension], &to = region.ranges[cut.dimension];
    if (cut.position >= from.count)
      cut.position = to.count;
    else if (cut.position > 0)
      cut.position = divide_up(from.first + cut.position * from.stride - to.first, to.stride);
  }
  return from_cuts(region, cuts, replicated_);
}

Box Layout::box(TileId tile) const {
  Box box = region_.box();
  for (int node = 0, count = tiles(); count > 1;) {
    const Cut& cut = cuts_[node];
    if (tile < cut.left_tiles) {
      box.high[cut.dimension] = cut.position;
      node += 1;
      count = cut.left_tiles;
    } else {
      box.low[cut.dimension] = cut.position;
      node += cut.left_tiles;
      tile -= cut.left_tiles;
      count -= cut.left_tiles;
    }
  }
  return box;
}

std::int64_t Layout::size_before(TileId tile) const {
  Box box = region_.box();
  if (tile == tiles()) return box.size();
  std::int64_t before = 0;
  for (int node = 0; tile > 0;) {
    const Cut& cut = cuts_[node];
    if (tile < cut.left_tiles) {
      box.high[cut.dimension] = cut.position;
      node += 1;
    } else {
      before += box.size();
      box.low[cut.dimension] = cut.position;
      before -= box.size();
      node += cut.left_tiles;
      tile -= cut.left_tiles;
    }
  }
  return before;
}

void Layout::for_each_overlap(const Box& box,
                              const std::function<void(TileId, const Box&)>& visit) const {
  const Box inside = intersection(box, region_.box());
  if (!inside.empty()) visit_overlaps(cuts_.data(), 0, tiles(), inside, visit);
}

}  // namespace tessel::dense
