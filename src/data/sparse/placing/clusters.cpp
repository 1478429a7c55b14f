#include "data/sparse/placing/clusters.h"

#include <array>
#include <bit>
#include <cmath>

#include "data/sparse/placing/sample.h"

namespace tessel::sparse {
namespace {

using Run = EntryList::Run;

/// The corners of a box around some of a row's nonzeros. Only three dimensions count.
constexpr int kFeatures = 6;
using Features = std::array<float, kFeatures>;

Features features_of(std::span<const std::int64_t> columns, const dense::Box& region) {
  constexpr std::size_t kProbes = 6;
  Features features{};
  for (std::size_t probe = 0; probe < kProbes; ++probe) {
    const dense::Point point =
        region.position_at(columns[probe * (columns.size() - 1) / (kProbes - 1)]);
    for (int d = 0; d < kFeatures / 2; ++d) {
      const auto at = float(point[d]);
      features[2 * d] = probe == 0 ? at : std::min(features[2 * d], at);
      features[2 * d + 1] = std::max(features[2 * d + 1], at);
    }
  }
  return features;
}

struct Item {
  Features features;
  std::uint32_t number = 0;
};

/// Those whose `feature` is below `limit` go left.
struct Split {
  int feature = 0;
  float limit = 0;
};

/// Moves the lower half, by the feature that varies most, to the front.
Split halve(std::span<Item> items) {
  if (items.empty()) return {};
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
  return {widest, middle->features[widest]};
}

/// A complete binary tree, in which node i has the children 2i and 2i + 1.
void grow_tree(std::span<Item> items, std::size_t node, std::vector<Split>& tree) {
  if (node >= tree.size()) return;
  const Split split = tree[node] = halve(items);
  const auto right = std::ranges::partition(
      items, [&](const Item& item) { return item.features[split.feature] < split.limit; });
  grow_tree(items.first(items.size() - right.size()), 2 * node, tree);
  grow_tree(items.last(right.size()), 2 * node + 1, tree);
}

std::uint32_t leaf_of(const Features& features, const std::vector<Split>& tree) {
  std::size_t node = 1;
  while (node < tree.size()) node = 2 * node + (features[tree[node].feature] >= tree[node].limit);
  return std::uint32_t(node - tree.size());
}

void order(std::span<Item> items) {
  if (items.size() <= 2) return;
  halve(items);
  order(items.first(items.size() / 2));
  order(items.subspan(items.size() / 2));
}

/// A piece of a row, by where it starts in a line of all the entries.
struct Piece {
  std::int64_t start;
  std::size_t size;
};

/// Replaces this worker's count for each leaf by where those entries start, in a line of all
/// entries by leaf and then by rank. Each worker counts off a few of the leaves.
void place_in_line(collectives::Team& team, std::vector<std::int64_t>& counts) {
  struct Count {
    int leaf, rank;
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

  std::vector<Split> tree(tiles == 1 ? 1 : std::bit_ceil(std::clamp(4u * tiles, 512u, 4096u)));
  std::vector<Item> sample = sample_entries<Item>(
      matrix, 16 * tree.size(), [&](const EntryList& list, const Run& run, std::size_t i) {
        return Item{features_of(piece_from(list, run, i - (i - run.begin) % piece), region)};
      });
  sample = assemble(team, std::move(sample));
  for (std::uint32_t number = 0; Item & item : sample) item.number = number++;
  if (team.rank() == 0) grow_tree(sample, 1, tree);
  tree = announce(team, tree);

  std::vector<std::uint32_t> leaves;
  std::vector<Piece> pieces;
  std::vector<std::int64_t> counts(tree.size());
  for (const EntryList& list : matrix.tiles)
    for (const Run& run : list.runs())
      for (std::size_t begin = run.begin; begin < run.end; begin += piece) {
        const auto columns = piece_from(list, run, begin);
        const std::uint32_t leaf = leaves.emplace_back(leaf_of(features_of(columns, region), tree));
        pieces.push_back({counts[leaf], columns.size()});
        counts[leaf] += columns.size();
      }
  place_in_line(team, counts);
  for (std::size_t i = 0; i < pieces.size(); ++i) pieces[i].start += counts[leaves[i]];
  return pieces;
}

}  // namespace

Bins cluster_rows(collectives::Team& team, const Sorted& matrix) {
  Bins tiles;
  tiles.reserve(matrix.held());
  for (const auto& [start, size] : line_up(team, matrix))
    tiles.insert(tiles.end(), size, start * team.tiles() / matrix.count);
  return tiles;
}

std::vector<Run> in_local_order(const EntryList& list, const dense::Region& columns) {
  std::vector<Item> items;
  for (const dense::Box region = columns.box(); const Run& run : list.runs())
    items.push_back({features_of(list.columns(run), region), std::uint32_t(items.size())});
  order(items);
  std::vector<Run> runs;
  runs.reserve(items.size());
  for (const Item& item : items) runs.push_back(list.runs()[item.number]);
  return runs;
}

}  // namespace tessel::sparse
