#include "data/sparse/placing/refining.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <optional>

#include "base/scramble.h"
#include "base/thresholds.h"
#include "comm/collectives/setup.h"
#include "data/sparse/placing/neighbourhoods.h"

namespace tessel::sparse {
namespace {

using collectives::Team;

// What a tile spends on each, in nonzeros of a fused product.
constexpr double kSlotCost = 6, kRowCost = 15;

constexpr std::int64_t kNeighbourhoods = 1024;
constexpr std::size_t kProbeOneIn = 4;  // Of the nonzeros.
constexpr int kPasses = 16, kBids = 4;

/// How many of a row's probed nonzeros lie in one neighbourhood.
struct Probe {
  std::uint32_t place = 0, count = 0;
};

/// A whole row, or a piece of a long one, which stays where it is.
struct Row {
  struct Offer {
    std::uint32_t tile = 0;
    float new_slots = 0;  // For each of the row's nonzeros.
  };

  std::int64_t size = 0;
  std::size_t first_probe = 0, probes = 0;
  bool is_whole = false;
  std::uint32_t tile = 0;
  std::array<Offer, 3> offers;  // The best, at the prices with which the pass began.
};

double mean_of(const std::vector<double>& values) {
  return std::accumulate(values.begin(), values.end(), 0.0) / double(values.size());
}

class Refiner {
 public:
  Refiner(Team& team, const Sorted& matrix, const Bins& bins)
      : team_(team),
        tiles_(team.tiles()),
        neighbourhoods_(matrix.shape.column_region().box(), kNeighbourhoods),
        end_of_probe_(neighbourhoods_.count()),
        prices_(tiles_) {
    for (const std::uint32_t* bin = bins.data(); const EntryList& list : matrix.tiles) {
      for (const EntryList::Run& run : list.runs())
        for (std::size_t begin = run.begin, end = begin; begin < run.end; begin = end) {
          while (end < run.end && bin[end] == bin[begin]) ++end;
          add(run.row, list.columns().subspan(begin, end - begin), bin[begin]);
        }
      bin += list.size();
    }
    count_work();
  }

  /// Works out how likely a new slot is on each tile in each neighbourhood, and the tiles' slots.
  void survey() {
    std::vector<std::uint32_t> probes(neighbourhoods_.count() * tiles_);
    for (const Row& row : rows_)
      for (const auto [place, count] : probes_of(row)) probes[place * tiles_ + row.tile] += count;
    collectives::combine_each(team_, std::span(probes), std::plus{});
    chances_.resize(probes.size());
    slots_.assign(tiles_, 0);
    for (std::int64_t place = 0; place < neighbourhoods_.count(); ++place) {
      const double columns = neighbourhoods_.size_of(place);
      for (std::size_t tile = 0; tile < tiles_; ++tile) {
        const double uses = double(kProbeOneIn) * double(probes[place * tiles_ + tile]) / columns;
        slots_[tile] += columns * uses / (1 + uses);
        // It falls slowly, so that a row is drawn to where many others are, and not just a few.
        chances_[place * tiles_ + tile] = float(4 / ((2 + uses) * (2 + uses)));
      }
    }
  }

  void move_rows() {
    constexpr double kStep = 0.04;
    std::vector<float> new_slots(tiles_);
    for (Row& row : rows_)
      if (row.is_whole && row.probes > 0) collect_offers(row, new_slots);
    for (int bid = 0; bid < kBids; ++bid) {
      for (Row& row : rows_)
        if (row.is_whole && row.probes > 0)
          row.tile = std::ranges::min(row.offers, {}, [&](auto offer) { return cost(offer); }).tile;
      count_work();
      const std::vector<double> all = work();
      const double mean = mean_of(all);
      for (std::size_t tile = 0; tile < tiles_; ++tile)
        prices_[tile] += float(kStep * (all[tile] / mean - 1));
    }
  }

  /// Of each tile, with the slots of the last survey.
  std::vector<double> work() const {
    std::vector<double> all(tiles_);
    for (std::size_t tile = 0; tile < tiles_; ++tile)
      all[tile] =
          double(held_[tile]) + kRowCost * double(held_[tiles_ + tile]) + kSlotCost * slots_[tile];
    return all;
  }
  std::int64_t most_nonzeros() const { return std::ranges::max(std::span(held_).first(tiles_)); }

  std::vector<std::uint32_t> bins_of_rows() const {
    std::vector<std::uint32_t> bins;
    bins.reserve(rows_.size());
    for (const Row& row : rows_)
      bins.push_back(bin_of(row.tile, row.is_whole ? kHome : kDisplaced));
    return bins;
  }
  void write(std::span<const std::uint32_t> of_rows, Bins& bins) const {
    std::uint32_t* next = bins.data();
    for (std::size_t i = 0; i < rows_.size(); ++i)
      next = std::fill_n(next, rows_[i].size, of_rows[i]);
  }

 private:
  void add(std::int64_t number, std::span<const std::int64_t> columns, std::uint32_t bin) {
    const std::size_t first = probes_.size();
    for (std::size_t i = scramble(number) % kProbeOneIn; i < columns.size(); i += kProbeOneIn) {
      const auto place = std::uint32_t(neighbourhoods_.number_at(columns[i]));
      std::size_t& end = end_of_probe_[place];
      if (end <= first) {
        probes_.push_back({place, 0});
        end = probes_.size();
      }
      ++probes_[end - 1].count;
    }
    rows_.push_back({.size = std::ssize(columns),
                     .first_probe = first,
                     .probes = probes_.size() - first,
                     .is_whole = bin % kBinsPerTile == kHome,
                     .tile = bin / kBinsPerTile});
  }

  std::span<const Probe> probes_of(const Row& row) const {
    return std::span(probes_).subspan(row.first_probe, row.probes);
  }
  float cost(Row::Offer offer) const { return offer.new_slots + prices_[offer.tile]; }

  void collect_offers(Row& row, std::vector<float>& sums) const {
    std::ranges::fill(sums, 0.0F);
    std::uint32_t probed = 0;
    for (const Probe& probe : probes_of(row)) {
      const float* chances = &chances_[probe.place * tiles_];
      const auto count = float(probe.count);
      probed += probe.count;
#pragma omp simd
      for (std::size_t tile = 0; tile < tiles_; ++tile) sums[tile] += count * chances[tile];
    }
    const float share = 1 / float(probed);
    row.offers.fill({row.tile, INFINITY});
    for (std::uint32_t tile = 0; tile < tiles_; ++tile) {
      Row::Offer offer{tile, share * sums[tile]};
      if (cost(offer) >= cost(row.offers.back())) continue;
      for (Row::Offer& held : row.offers)
        if (cost(offer) < cost(held)) std::swap(offer, held);
    }
  }

  void count_work() {
    held_.assign(2 * tiles_, 0);
    for (const Row& row : rows_) {
      held_[row.tile] += row.size;
      ++held_[tiles_ + row.tile];
    }
    collectives::combine_each(team_, std::span(held_), std::plus{});
  }

  Team& team_;
  std::size_t tiles_;
  Neighbourhoods neighbourhoods_;
  std::vector<Row> rows_;                  // This worker's.
  std::vector<Probe> probes_;              // Theirs.
  std::vector<std::size_t> end_of_probe_;  // Of the last one, by neighbourhood.

  // The same on every worker.
  std::vector<float> chances_;      // By neighbourhood and tile.
  std::vector<float> prices_;       // By tile, as are the rest.
  std::vector<double> slots_;       // Estimated.
  std::vector<std::int64_t> held_;  // The nonzeros, and then the rows.
};

}  // namespace

void refine_clusters(Team& team, const Sorted& matrix, Bins& bins) {
  // A pass costs each tile a table with a part for every tile, which its own nonzeros must repay.
  const auto kLeastForAPair = threshold<std::int64_t>(1000, 0);
  constexpr double kClearlyBetter = 0.98, kPromising = 0.995, kMostOverMean = 1.2;
  constexpr int kPatience = 4, kMostTiles = 256;
  const std::int64_t tiles = team.tiles();
  if (tiles == 1 || tiles > kMostTiles || matrix.count <= kLeastForAPair * tiles * tiles) return;

  Refiner refiner(team, matrix, bins);
  refiner.survey();
  double least = kClearlyBetter * std::ranges::max(refiner.work());
  std::optional<std::vector<std::uint32_t>> best;
  const double first_mean = mean_of(refiner.work());
  for (int pass = 0; pass < kPasses; ++pass) {
    if (pass == kPatience && !best && mean_of(refiner.work()) > kPromising * first_mean) break;
    refiner.move_rows();
    refiner.survey();
    const double most = std::ranges::max(refiner.work());
    if (most >= least ||
        double(refiner.most_nonzeros() * tiles) > kMostOverMean * double(matrix.count))
      continue;
    least = most;
    best = refiner.bins_of_rows();
  }
  if (best) refiner.write(*best, bins);
}

}  // namespace tessel::sparse
