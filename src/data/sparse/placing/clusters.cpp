#include "data/sparse/placing/clusters.h"

#include <array>
#include <cmath>

#include "comm/collectives/forwarding.h"
#include "data/sparse/placing/bisection.h"
#include "data/sparse/placing/sample.h"
#include "data/sparse/placing/slot_sample.h"

namespace tessel::sparse {
namespace {

using Run = EntryList::Run;

/// The corners of a box around some of a row's nonzeros. Only three dimensions count.
constexpr int kFeatures = 6;
using Features = dense::Point;
static_assert(kFeatures <= dense::kMaxRank);

Features features_of(std::span<const std::int64_t> columns, const dense::Box& region) {
  constexpr std::size_t kProbes = 6;
  Features features{};
  for (std::size_t probe = 0; probe < kProbes; ++probe) {
    const dense::Point point =
        region.position_at(columns[probe * (columns.size() - 1) / (kProbes - 1)]);
    for (int d = 0; d < kFeatures / 2; ++d) {
      features[2 * d] = probe == 0 ? point[d] : std::min(features[2 * d], point[d]);
      features[2 * d + 1] = std::max(features[2 * d + 1], point[d]);
    }
  }
  return features;
}

/// Cuts at the median of the feature that varies most.
std::vector<dense::Cut> median_cut(const dense::Box& box, TileId /*first*/, int leaves,
                                   const std::function<WorkProfile(int)>& profile_of) {
  dense::Cut best{box.high[0], 0, leaves / 2};
  std::int64_t widest = -1;
  for (int f = 0; f < box.rank && !box.empty(); ++f) {
    if (box.extent(f) < 2) continue;
    const WorkProfile profile = profile_of(f);
    const std::int64_t spread = profile.position_for(0.85) - profile.position_for(0.15);
    if (spread <= widest) continue;
    widest = spread;
    const std::int64_t median = profile.position_for(0.5);
    best = {median, f,
            std::clamp(int(std::lround(profile.share_below(median) * leaves)), 1, leaves - 1)};
  }
  return {best};
}

/// A k-d tree over all possible features, whose leaves have equal shares of the `sample`.
dense::Layout grow_tree(collectives::Team& team, const dense::Box& columns, int leaves,
                        std::vector<Features> sample) {
  dense::Region space{2 * std::min(columns.rank, kFeatures / 2)};
  double volume = 1;
  for (int f = 0; f < space.rank; ++f) {
    space.ranges[f] = {0, columns.extent(f / 2), 1};
    volume *= double(columns.extent(f / 2));
  }
  // The whole space weighs as much as one point, so that a box without any can still be cut.
  const Bisection bisection{space.box(), leaves, {1, 1 / volume}, median_cut};
  return {space, leaves, {.model = space, .chosen = bisect(team, bisection, std::move(sample))}};
}

struct Item {
  std::array<float, kFeatures> features;
  std::uint32_t number = 0;
};

/// Moves the lower half, by the feature that varies most, to the front, and so on in each half.
void order(std::span<Item> items) {
  if (items.size() <= 2) return;
  std::array<double, kFeatures> sums{}, squares{};
  const std::size_t stride = items.size() / 256 + 1;
  double count = 0;
  for (std::size_t i = 0; i < items.size(); i += stride, ++count)
    for (int f = 0; f < kFeatures; ++f) {
      const double deviation = items[i].features[f] - items[0].features[f];
      sums[f] += deviation;
      squares[f] += deviation * deviation;
    }
  for (int f = 0; f < kFeatures; ++f) squares[f] -= sums[f] * sums[f] / count;
  const int widest = int(std::ranges::max_element(squares) - squares.begin());
  const auto middle = items.begin() + items.size() / 2;
  std::ranges::nth_element(items, middle, {}, [&](const Item& item) {
    return std::pair(item.features[widest], item.number);
  });
  order(items.first(items.size() / 2));
  order(items.subspan(items.size() / 2));
}

/// A piece of a row, by where it starts in a line of all the entries.
struct Piece {
  std::int64_t start;
  std::size_t size;
  bool is_of_long_row;
};

/// The row of the last entry on any lower rank, or -1.
std::int64_t row_before(collectives::Team& team, const Sorted& matrix) {
  std::int64_t end = 0;
  for (const EntryList& list : matrix.tiles)
    if (!list.empty()) end = list.back().row + 1;
  return collectives::combine_earlier(team, end, std::ranges::max) - 1;
}

/// A distributed counting sort: replaces this worker's count for each leaf by where those entries
/// start, when all entries are ordered by leaf and then by rank. Each worker sums a few of the
/// leaves.
void place_in_line(collectives::Team& team, std::vector<std::int64_t>& counts) {
  struct Count {
    int leaf;
    Rank rank;
    std::int64_t value;
  };
  std::vector<Count> own;
  for (int leaf = 0; leaf < std::ssize(counts); ++leaf)
    if (counts[leaf] > 0) own.push_back({leaf, team.rank(), counts[leaf]});
  std::vector<Count> heard = deliver_each(team, own, [&](const Count& count) {
    return int(std::size_t(count.leaf) * team.size() / counts.size());
  });
  std::ranges::stable_sort(heard, {}, &Count::leaf);
  std::int64_t total = 0;
  for (Count& count : heard) count.value = std::exchange(total, total + count.value);
  const std::int64_t before = collectives::exclusive_sums(team, {&total, 1}).front();
  for (Count& count : heard) count.value += before;
  for (const Count& start :
       deliver_each(team, heard, [](const Count& count) { return count.rank; }))
    counts[start.leaf] = start.value;
}

/// Puts the pieces in a line by their leaves in a tree, which is grown on a sample.
std::vector<Piece> line_up(collectives::Team& team, const Sorted& matrix) {
  const int tiles = team.tiles();
  const dense::Box region = matrix.shape.column_region().box();
  const std::size_t piece = matrix.longest_whole_row(tiles);
  const auto piece_from = [&](const EntryList& list, const Run& run, std::size_t begin) {
    return list.columns().subspan(begin, std::min(piece, run.end - begin));
  };

  const int size = tiles == 1 || matrix.count == 0 ? 1 : std::clamp(4 * tiles, 512, 4096);
  const auto describe = [&](const EntryList& list, const Run& run, std::size_t i) {
    return features_of(piece_from(list, run, i - (i - run.begin) % piece), region);
  };
  const dense::Layout tree =
      grow_tree(team, region, size, sample_entries<Features>(matrix, 16 * size, describe));

  std::vector<std::uint32_t> leaves;
  std::vector<Piece> pieces;
  std::vector<std::int64_t> counts(size);
  for (std::int64_t last_row = row_before(team, matrix); const EntryList& list : matrix.tiles)
    for (const Run& run : list.runs()) {
      const bool is_long = std::exchange(last_row, run.row) == run.row || run.size() >= piece;
      for (std::size_t begin = run.begin; begin < run.end; begin += piece) {
        const auto columns = piece_from(list, run, begin);
        const std::uint32_t leaf = leaves.emplace_back(tree.owner(features_of(columns, region)));
        pieces.push_back({counts[leaf], columns.size(), is_long});
        counts[leaf] += columns.size();
      }
    }
  place_in_line(team, counts);
  for (std::size_t i = 0; i < pieces.size(); ++i) pieces[i].start += counts[leaves[i]];
  return pieces;
}

/// Cuts the line into some equal stretches, and gives the share of the work that lies before each,
/// and 1. Work is nonzeros, and the slots that `bins` would make them need.
std::vector<double> work_along_line(collectives::Team& team, const Sorted& matrix,
                                    const Bins& bins) {
  constexpr std::int64_t kNonzerosForASlot = 4, kMostStretches = 256;
  const std::int64_t tiles = team.tiles(), stretches = std::min(tiles, kMostStretches);
  const SlotSample sample(matrix, Side::columns, team.tiles());
  std::vector<std::int64_t> slots(stretches);
  for (const SlotSample::Slot& slot : sample.slots(
           team, [&](Key, std::size_t number) { return TileId(bins[number] / kBinsPerTile); }))
    slots[slot.tile * stretches / tiles] += sample.rate();
  collectives::combine_each(team, std::span(slots), std::plus{});

  std::vector<double> before{0};
  for (std::int64_t i = 0; i < stretches; ++i) {
    const std::int64_t its_tiles =
        dense::divide_up((i + 1) * tiles, stretches) - dense::divide_up(i * tiles, stretches);
    before.push_back(before.back() + double(matrix.count) / double(tiles) +
                     double(kNonzerosForASlot * slots[i]) / double(its_tiles));
  }
  for (const double all = before.back(); double& work : before) work /= all;
  return before;
}

}  // namespace

Bins cluster_rows(collectives::Team& team, const Sorted& matrix) {
  const std::vector<Piece> pieces = line_up(team, matrix);
  const int tiles = team.tiles();
  Bins bins;
  bins.reserve(matrix.held());
  const auto cut_line = [&](auto tile_at) {
    bins.clear();
    for (const auto& [start, size, is_of_long_row] : pieces)
      bins.insert(bins.end(), size, bin_of(tile_at(start), is_of_long_row ? kDisplaced : kHome));
  };
  cut_line([&](std::int64_t start) { return start * tiles / matrix.count; });
  if (tiles == 1 || matrix.count == 0) return bins;

  const std::vector<double> before = work_along_line(team, matrix, bins);
  cut_line([&](std::int64_t start) {
    const auto [i, rest] = std::div(start * (std::ssize(before) - 1), matrix.count);
    const double share = std::lerp(before[i], before[i + 1], double(rest) / double(matrix.count));
    return std::min(tiles - 1, int(share * tiles));
  });
  return bins;
}

std::vector<Run> in_local_order(const EntryList& list, const dense::Region& columns) {
  std::vector<Item> items;
  for (const dense::Box region = columns.box(); const Run& run : list.runs()) {
    Item item{.number = std::uint32_t(items.size())};
    std::copy_n(features_of(list.columns(run), region).begin(), kFeatures, item.features.begin());
    items.push_back(item);
  }
  order(items);
  std::vector<Run> runs;
  runs.reserve(items.size());
  for (const Item& item : items) runs.push_back(list.runs()[item.number]);
  return runs;
}

}  // namespace tessel::sparse
