// Each tile's owner decides for that tile, from a few sums over all of them. No worker holds or
// hears a number for a tile that it has nothing for.
#include "data/sparse/placing/homes.h"
#include "comm/collectives/forwarding.h"

#include <algorithm>
#include <cmath>

#include "comm/collectives/setup.h"
#include "data/sparse/locator.h"
#include "data/sparse/placing/heavy_lines.h"

namespace tessel::sparse {
namespace {

using collectives::Team;

/// Displaced nonzeros cost every product one more dependent exchange, which is worth about this
/// many nonzeros.
constexpr double kExchangeCost = 3000;
/// Tiles are left alone until one has this much more than its share of the work...
constexpr double kTolerance = 1.35;
/// ...and are then filled to no more than this.
constexpr double kFullness = 1.1;
/// A tile's nonzeros over the mean, when they are evened out by themselves.
constexpr double kEvenness = 1.2;

/// How many entries a worker has at the positions of a tile.
struct Holding {
  TileId tile;
  Rank holder;
  std::int64_t count;
};

/// One of this worker's tiles.
struct Load {
  std::int64_t count = 0;  // Of the nonzeros at its positions.
  double sweeps = 0;       // The cost of its share of the vectors.
  std::int64_t quota = 0;  // How many nonzeros it may hold.
};

/// Some of a holder's entries of one `home`, counted from its first there, and who takes them in.
struct Diversion {
  Rank holder;
  TileId home, host;
  std::int64_t first, count;
};

Bins all_at_home(const Sorted& matrix, Side side, const dense::Layout& layout,
                 ByTile<std::int64_t>& counts) {
  Bins bins(matrix.held());
  std::uint32_t* next = bins.data();
  for (Locator locator(layout); const EntryList& list : matrix.tiles) {
    if (side == Side::columns && layout.tiles() > 1) {
      for (std::int64_t column : list.columns()) {
        const TileId owner = locator.owner(column);
        *next++ = bin_of(owner, kHome);
        ++counts[owner];
      }
    } else {
      for (const EntryList::Run& run : list.runs()) {
        const TileId owner = layout.tiles() > 1 ? locator.owner(run.row) : TileId(0);
        next = std::fill_n(next, run.size(), bin_of(owner, kHome));
        counts[owner] += run.size();
      }
    }
  }
  return bins;
}

/// Moves the entries of the `heavy` lines to the owners of their other positions.
void lodge(const Sorted& matrix, Side side, const std::vector<std::int64_t>& heavy,
           const dense::Layout& of_other_side, Bins& bins, ByTile<std::int64_t>& counts) {
  std::uint32_t* bin = bins.data();
  for (Locator hosts(of_other_side); const EntryList& list : matrix.tiles)
    list.for_each([&](Key key, const std::byte*) {
      const TileId home(*bin++ / kBinsPerTile);
      if (side == Side::columns) std::swap(key.row, key.column);
      if (!std::ranges::binary_search(heavy, key.row)) return;
      const TileId host = hosts.owner(key.column);
      if (host == home) return;
      bin[-1] = bin_of(host, kDisplaced);
      --counts[home];
      ++counts[host];
    });
}

/// What all workers have for this one's tiles, by holder.
std::vector<Holding> holdings_of(Team& team, ByTile<std::int64_t>& counts) {
  std::vector<Holding> holdings;
  for (const auto& [tile, count] : counts.all())
    holdings.push_back({TileId(tile), team.rank(), count});
  return deliver_each(team, holdings, [&](const Holding& h) { return team.owner_of(h.tile); });
}

std::vector<Load> loads_of(Team& team, const dense::Layout& layout,
                           const std::vector<Holding>& holdings) {
  const double cost = element_cost(layout.region().size(), team.tiles());
  std::vector<Load> loads;
  for (TileId tile = team.own_tiles().begin; tile < team.own_tiles().end; ++tile)
    loads.push_back({.sweeps = cost * double(layout.box(tile).size())});
  for (const Holding& holding : holdings)
    loads[holding.tile - team.own_tiles().begin].count += holding.count;
  return loads;
}

/// The first of `level`, `next(level)`, ... at which the `room` of all tiles adds up to `needed`.
template <class Level>
Level least_level(Team& team, std::span<const Load> loads, std::int64_t needed, Level level,
                  auto next, auto room) {
  constexpr std::size_t kAtOnce = 32;
  while (true) {
    std::array<Level, kAtOnce> levels;
    std::array<std::int64_t, kAtOnce> sums{};
    for (std::size_t i = 0; i < kAtOnce; ++i, level = next(level)) {
      levels[i] = level;
      for (const Load& load : loads) sums[i] += room(load, level);
    }
    collectives::combine_each(team, std::span<std::int64_t>(sums), std::plus{});
    for (std::size_t i = 0; i < kAtOnce; ++i)
      if (sums[i] >= needed) return levels[i];
  }
}

/// Where nonzeros are a fair part of the work, they are kept even by themselves, for the sake of
/// programs that only multiply.
double greatest_quota(std::int64_t total, std::int64_t elements, int tiles) {
  return 4.0 * total >= element_cost(elements, tiles) * double(elements)
             ? kEvenness * total / tiles
             : most_nonzeros(double(total), double(elements), tiles) + kExchangeCost;
}

/// Returns false if no tile is overloaded.
bool set_quotas(Team& team, std::span<Load> loads, std::int64_t total, std::int64_t elements) {
  const int tiles = team.tiles();
  const double all_sweeps = element_cost(elements, tiles) * double(elements);
  const double mean = (all_sweeps + double(total)) / tiles;
  const double most = most_nonzeros(double(total), double(elements), tiles) + kExchangeCost;
  const bool is_overloaded = std::ranges::any_of(loads, [&](const Load& load) {
    if (load.count > most) return true;
    return load.count > kEvenness * total / tiles + kExchangeCost &&
           load.sweeps + load.count > kTolerance * mean + kExchangeCost;
  });
  if (!collectives::max_of_all(team, is_overloaded)) return false;

  // Raises the level of work until there is room for all.
  const double cap = greatest_quota(total, elements, tiles);
  const auto quota = [&](const Load& load, double level) {
    return std::int64_t(std::ceil(std::clamp(level - load.sweeps, 0.0, cap)));
  };
  const double level = least_level(
      team, loads, total, kFullness * mean, [](double x) { return 1.02 * x; }, quota);
  for (Load& load : loads) load.quota = quota(load, level);
  return true;
}

/// Matches excess entries with spare room, by prefix sums: all tiles' excess is numbered from 0,
/// and so is all their room, and entry k goes to place k. Each worker pairs off one section.
class ExcessMatcher {
 public:
  /// `count` places from `start` on. They are room if there is no holder.
  struct Segment {
    std::int64_t start, count;
    TileId tile;
    Rank holder{-1};
    std::int64_t first = 0;  // Among the holder's entries of that tile.
  };

  ExcessMatcher(Team& team, std::int64_t excess)
      : team_(team), excess_(excess), section_(excess / team.size() + 1) {}

  void add(Segment rest) {
    for (rest.count = std::min(rest.count, excess_ - rest.start); rest.count > 0;) {
      const std::int64_t count = std::min(rest.count, section_ - rest.start % section_);
      segments_.emplace_back(rest).count = count;
      rest = {rest.start + count, rest.count - count, rest.tile, rest.holder, rest.first + count};
    }
  }

  /// Returns those of this worker's entries.
  std::vector<Diversion> pair_off() {
    std::vector<Segment> rooms, entries;
    for (const Segment& segment :
         deliver_each(team_, segments_, [&](const Segment& s) { return int(s.start / section_); }))
      (segment.holder < 0 ? rooms : entries).push_back(segment);
    std::vector<Diversion> diversions;
    for (const auto& [start, count, tile, holder, first] : entries)
      for (auto room = std::ranges::upper_bound(rooms, start, {}, &Segment::start) - 1;
           room != rooms.end() && room->start < start + count; ++room) {
        const std::int64_t from = std::max(start, room->start);
        const std::int64_t to = std::min(start + count, room->start + room->count);
        diversions.push_back({holder, tile, room->tile, first + from - start, to - from});
      }
    return deliver_each(team_, diversions, [](const Diversion& d) { return d.holder; });
  }

 private:
  Team& team_;
  std::int64_t excess_, section_;
  std::vector<Segment> segments_;
};

/// A tile keeps the first of its entries, in the order of the matrix.
std::vector<Diversion> divert_excess(Team& team, std::span<const Load> loads,
                                     std::vector<Holding> holdings) {
  // A tile multiplies its displaced nonzeros only after its sweep, so they delay everyone by the
  // largest count on any tile. So spread them thinly, but give no tile too few to repay a message.
  const auto room = [](const Load& load, std::int64_t most) {
    return std::min(load.quota - load.count, most);
  };
  const std::int64_t most = least_level(
      team, loads, 0, std::int64_t(kExchangeCost), [](std::int64_t x) { return x + x / 8; }, room);
  std::array<std::int64_t, 2> own{};  // Excess and room.
  for (const Load& load : loads) own[room(load, most) > 0] += std::abs(room(load, most));
  std::vector<std::int64_t> next = collectives::exclusive_sums(team, own);
  ExcessMatcher lines(team, collectives::sum_of_all(team, own[0]));

  std::ranges::stable_sort(holdings, {}, &Holding::tile);
  for (TileId tile = team.own_tiles().begin; const Load& load : loads) {
    const std::int64_t spare = std::max<std::int64_t>(0, room(load, most));
    lines.add({std::exchange(next[1], next[1] + spare), spare, tile});
    for (std::int64_t left = load.quota;
         const Holding& holding : std::ranges::equal_range(holdings, tile, {}, &Holding::tile)) {
      const std::int64_t kept = std::min(left, holding.count), excess = holding.count - kept;
      lines.add({std::exchange(next[0], next[0] + excess), excess, tile, holding.holder, kept});
      left -= kept;
    }
    ++tile;
  }
  return lines.pair_off();
}

void send_away(const std::vector<Diversion>& diversions, Bins& bins) {
  struct Progress {
    std::int64_t seen = 0;
    std::vector<Diversion> rest;  // The next is last.
  };
  ByTile<Progress> homes;
  for (auto diversion = diversions.rbegin(); diversion != diversions.rend(); ++diversion)
    homes[diversion->home].rest.push_back(*diversion);
  for (std::uint32_t& bin : bins) {
    auto& [seen, rest] = homes[TileId(bin / kBinsPerTile)];
    if (rest.empty() || seen++ < rest.back().first) continue;
    bin = bin_of(rest.back().host, kDisplaced);
    if (seen == rest.back().first + rest.back().count) rest.pop_back();
  }
}

}  // namespace

Homes send_home(Team& team, const Sorted& matrix, Side side, const dense::Layout& layout,
                const dense::Layout& of_other_side) {
  const std::int64_t elements = layout.region().size();
  const std::vector<std::int64_t> heavy =
      of_other_side.is_replicated() ? std::vector<std::int64_t>()
                                    : heavy_lines(team, matrix.count, sampler_of(matrix, side));
  if (!heavy.empty()) {
    ByTile<std::int64_t> counts;
    Bins bins = all_at_home(matrix, side, layout, counts);
    lodge(matrix, side, heavy, of_other_side, bins, counts);
    std::vector<Load> loads = loads_of(team, layout, holdings_of(team, counts));
    const double most = greatest_quota(matrix.count, elements, team.tiles());
    const bool is_uneven =
        std::ranges::any_of(loads, [&](const Load& load) { return load.count > most; });
    if (!collectives::max_of_all(team, is_uneven) &&
        !set_quotas(team, loads, matrix.count, elements))
      return {std::move(bins), true};
  }
  ByTile<std::int64_t> counts;
  Bins bins = all_at_home(matrix, side, layout, counts);
  const std::vector<Holding> holdings = holdings_of(team, counts);
  std::vector<Load> loads = loads_of(team, layout, holdings);
  if (set_quotas(team, loads, matrix.count, elements))
    send_away(divert_excess(team, loads, holdings), bins);
  return {std::move(bins)};
}

}  // namespace tessel::sparse
