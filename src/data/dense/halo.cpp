#include "data/dense/halo.h"

#include <set>

#include "base/thresholds.h"

namespace tessel::dense {
namespace {

/// One that is used so often will probably be used far more, and repay more planning.
const std::int64_t kUsesOfALastingHalo = threshold(8, 2);

/// This worker's tiles, and all whose ghosts may overlap them.
std::set<TileId> neighbourhood(const Array& array) {
  const Format& format = array.format();
  Point reach{};
  for (int d = 0; d < kMaxRank; ++d) reach[d] = std::max(format.below[d], format.above[d]);
  std::set<TileId> tiles;
  for (const Tile& tile : array.tiles()) {
    tiles.insert(tile.number);
    if (array.layout().is_replicated()) continue;
    for_each_echo(grown(tile.box, reach, reach), array.region().box(), format.border,
                  [&](const Echo& echo) {
                    array.layout().for_each_overlap(
                        echo.source, [&](TileId other, const Box&) { tiles.insert(other); });
                  });
  }
  return tiles;
}

std::vector<Transfer::Request> ghost_requests(const Array& array) {
  const Format& format = array.format();
  std::vector<Transfer::Request> requests;
  for (TileId tile : neighbourhood(array)) {
    const Box box = array.owned().contains(tile) ? array.tile(tile).box : array.layout().box(tile);
    const auto request_around = [&](const Point& below, const Point& above) {
      Box outer = grown(box, below, above);
      // A constant border is filled in once, by the array itself.
      if (!echoes(format.border)) outer = intersection(outer, array.region().box());
      for_each_outside(outer, box, [&](const Box& side) {
        requests.push_back({tile, side, tile - array.owned().begin});
      });
    };
    if (format.corners) {
      request_around(format.below, format.above);
      continue;
    }
    for (int d = 0; d < box.rank; ++d) {
      Point below{}, above{};
      below[d] = format.below[d];
      above[d] = format.above[d];
      request_around(below, above);
    }
  }
  return requests;
}

}  // namespace

Halo::Halo(collectives::Team& team, const Array& array)
    : team_(team),
      layout_(array.shared_layout()),
      format_(array.format()),
      transfer_(team, array.layout(), array.format(), ghost_requests(array)),
      targets_(array.tiles().size()) {}

void Halo::start(const Array& array) {
  if (under_way_ || array.ghosts_are_fresh()) return;
  if (++uses_ == kUsesOfALastingHalo) transfer_.join_short_messages(team_);
  std::ranges::transform(array.tiles(), targets_.begin(), &Tile::patch);
  transfer_.start(array, targets_);
  under_way_ = true;
}

void Halo::finish(Array& array) {
  if (!under_way_) return;
  transfer_.finish(targets_);
  under_way_ = false;
  array.mark_ghosts_fresh();
}

}  // namespace tessel::dense
