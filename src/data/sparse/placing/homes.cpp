#include "data/sparse/placing/homes.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "comm/collectives/setup.h"
#include "data/sparse/locator.h"

namespace tessel::sparse {
namespace {

/// Guests cost every product one more dependent exchange, which is worth about this many nonzeros.
constexpr double kExchangeCost = 3000;
/// Tiles are left alone until one has this much more than its share of the work...
constexpr double kTolerance = 1.35;
/// ...and are then filled to no more than this.
constexpr double kFullness = 1.1;
/// A tile's nonzeros over the mean, when they are evened out by themselves.
constexpr double kEvenness = 1.2;

/// Sends each entry home, and adds to the count that each tile is sent.
Bins homes_of_entries(const Sorted& matrix, Side side, const dense::Layout& layout,
                      std::vector<std::int64_t>& counts) {
  Bins bins(matrix.held());
  std::uint32_t* next = bins.data();
  for (Locator locator(layout); const EntryList& list : matrix.tiles) {
    if (side == Side::columns && layout.tiles() > 1) {
      for (std::int64_t column : list.columns()) {
        const int owner = locator.owner(column);
        *next++ = bin_of(owner, kHome);
        ++counts[owner];
      }
    } else {
      for (const EntryList::Run& run : list.runs()) {
        const int owner = layout.tiles() > 1 ? locator.owner(run.row) : 0;
        next = std::fill_n(next, run.size(), bin_of(owner, kHome));
        counts[owner] += run.size();
      }
    }
  }
  return bins;
}

/// How many nonzeros each tile may hold, given how many are at its positions.
std::vector<std::int64_t> quotas_for(const std::vector<std::int64_t>& counts, std::int64_t total,
                                     const dense::Layout& layout) {
  const int tiles = layout.tiles();
  const double cost = element_cost(layout.region().size(), tiles);
  const double all_sweeps = cost * double(layout.region().size());
  const double mean = (all_sweeps + double(total)) / tiles;
  std::vector<double> sweeps(tiles);
  bool overloaded = false;
  for (int tile = 0; tile < tiles; ++tile) {
    sweeps[tile] = cost * double(layout.box(tile).size());
    overloaded |= counts[tile] > kEvenness * total / tiles + kExchangeCost &&
                  sweeps[tile] + counts[tile] > kTolerance * mean + kExchangeCost;
  }
  if (!overloaded) return counts;

  // Raises the level of work until there is room for all. Where nonzeros are a fair part of the
  // work, they are also kept even by themselves, for the sake of programs that only multiply.
  const double cap = 4.0 * total >= all_sweeps ? kEvenness * total / tiles : total;
  std::vector<std::int64_t> quotas(tiles);
  for (double level = kFullness * mean;; level *= 1.02) {
    for (int tile = 0; tile < tiles; ++tile)
      quotas[tile] = std::int64_t(std::ceil(std::clamp(level - sweeps[tile], 0.0, cap)));
    if (std::reduce(quotas.begin(), quotas.end()) >= total) return quotas;
  }
}

/// Guests wait for their home tiles' sweeps, so the most that one tile has is what they cost. This
/// spreads them as thinly as is worth a message.
std::int64_t most_guests(const std::vector<std::int64_t>& counts,
                         const std::vector<std::int64_t>& quotas) {
  for (auto most = std::int64_t(kExchangeCost);; most += most / 8) {
    std::int64_t spare = 0;
    for (std::size_t tile = 0; tile < counts.size(); ++tile)
      spare += std::min(quotas[tile] - counts[tile], most);
    if (spare >= 0) return most;
  }
}

}  // namespace

Bins send_home(collectives::Team& team, const Sorted& matrix, Side side,
               const dense::Layout& layout) {
  const int tiles = team.tiles();
  std::vector<std::int64_t> held(tiles);
  Bins bins = homes_of_entries(matrix, side, layout, held);
  std::vector<std::int64_t> counts = held;
  collectives::combine_each(team, std::span(counts), std::plus{});
  const std::vector<std::int64_t> quotas = quotas_for(counts, matrix.count, layout);
  if (quotas == counts) return bins;

  // All the excesses stand in one line, and all the room in another beside it.
  const std::int64_t most = most_guests(counts, quotas);
  std::vector<std::int64_t> excess_before(tiles + 1), room_before(tiles + 1);
  for (int tile = 0; tile < tiles; ++tile) {
    const std::int64_t excess = counts[tile] - quotas[tile];
    excess_before[tile + 1] = excess_before[tile] + std::max<std::int64_t>(excess, 0);
    room_before[tile + 1] = room_before[tile] + std::clamp<std::int64_t>(-excess, 0, most);
  }
  std::vector<std::int64_t> next = collectives::exclusive_sums(team, held);
  for (std::uint32_t& bin : bins) {
    const std::uint32_t owner = bin / kBinsPerTile;
    const std::int64_t beyond = next[owner]++ - quotas[owner];
    if (beyond < 0) continue;
    const auto after = std::ranges::upper_bound(room_before, excess_before[owner] + beyond);
    bin = bin_of(std::uint32_t(after - room_before.begin() - 1), kGuests);
  }
  return bins;
}

}  // namespace tessel::sparse
