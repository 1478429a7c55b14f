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

/// Those of a tile beyond which some of its `ghosts` lie.
Sides sides_of(const Box& tile, const Box& ghosts) {
  Sides sides = 0;
  for (int d = 0; d < tile.rank; ++d) {
    if (ghosts.low[d] < tile.low[d]) sides |= side_below(d);
    if (ghosts.high[d] > tile.high[d]) sides |= side_above(d);
  }
  return sides != 0 ? sides : kAllSides;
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
        requests.push_back({tile, side, tile - array.owned().begin, sides_of(box, side)});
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

void Halo::start(const Array& array, Sides urgent) {
  if (under_way_ || array.ghosts_are_fresh()) return;
  if (++uses_ == kUsesOfALastingHalo) transfer_.join_short_messages(team_);
  std::ranges::transform(array.tiles(), targets_.begin(), &Tile::patch);
  transfer_.start(array, targets_, urgent);
  under_way_ = true;
  urgent_ = urgent;
  team_.endpoint().begin_errand(*this);
}

bool Halo::advance() {
  bool has_moved = unsent_ != nullptr && transfer_.send_rest(*std::exchange(unsent_, nullptr));
  has_moved |= transfer_.take_what_has_come(targets_);
  if (transfer_.is_idle()) team_.endpoint().end_errand(*this);
  return has_moved;
}

void Halo::await_urgent(Array& array) {
  if (urgent_ == kAllSides) return finish(array);
  if (!under_way_) return;
  transfer_.finish(targets_, urgent_);
  if (!transfer_.is_idle()) unsent_ = &array;
}

void Halo::finish(Array& array) {
  if (!under_way_) return;
  unsent_ = nullptr;
  if (urgent_ != kAllSides) team_.endpoint().send_together([&] { transfer_.send_rest(array); });
  transfer_.finish(targets_);
  team_.endpoint().end_errand(*this);
  under_way_ = false;
  array.mark_ghosts_fresh();
}

}  // namespace tessel::dense
