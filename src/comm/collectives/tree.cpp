#include "comm/collectives/tree.h"

#include <algorithm>
#include <bit>

namespace tessel::collectives {

Forest cover(TileRun run, int tiles) {
  Forest forest;
  for (TileId begin = run.begin; begin < run.end; begin = forest.back().end) {
    std::int64_t length = begin == 0 ? std::bit_ceil(unsigned(tiles)) : begin & -begin;
    while (std::min<std::int64_t>(begin + length, tiles) > run.end) length /= 2;
    forest.push_back({begin, TileId(std::min<std::int64_t>(begin + length, tiles))});
  }
  return forest;
}

/// The same for several runs, in ascending order.
static Forest cover(const Forest& runs, int tiles) {
  Forest forest;
  for (std::size_t i = 0; i < runs.size();) {
    TileRun joined = runs[i];
    for (++i; i < runs.size() && runs[i].begin == joined.end; ++i) joined.end = runs[i].end;
    for (const TileRun node : cover(joined, tiles)) forest.push_back(node);
  }
  return forest;
}

TreeFold::TreeFold(const Forest& inputs, int tiles) : outputs_(cover(inputs, tiles)) {
  std::vector<TileId> firsts;
  for (const TileRun input : inputs) firsts.push_back(input.begin);
  auto begin = firsts.begin();
  for (int target = 0; const TileRun output : outputs_) {
    const auto end = std::lower_bound(begin, firsts.end(), output.end);
    add_node({begin, end}, int(begin - firsts.begin()), target++);
    begin = end;
  }
}

TreeFold TreeFold::of_some(std::span<const TileId> tiles) {
  TreeFold fold;
  fold.add_node(tiles, 0, 0);
  return fold;
}

/// Adds the steps that combine these tiles. They split into a left and a right half at the highest
/// bit in which their numbers differ.
void TreeFold::add_node(std::span<const TileId> tiles, int first_input, int target) {
  if (tiles.size() == 1) {
    registers_ = std::max(registers_, target + 1);
    return steps_.push_back({Step::load, target, first_input});
  }
  const int bit = std::bit_floor(unsigned(tiles.front() ^ tiles.back()));
  const int left = std::ranges::partition_point(tiles, [&](TileId tile) { return !(tile & bit); }) -
                   tiles.begin();
  add_node(tiles.first(left), first_input, target);
  if (left + 1 == std::ssize(tiles))
    return steps_.push_back({Step::append_input, target, first_input + left});
  add_node(tiles.subspan(left), first_input + left, target + 1);
  steps_.push_back({Step::append_register, target, target + 1});
}

TreeFold TreeFold::of_tiles(TileRun run, int tiles) {
  Forest leaves;
  for (TileId tile = run.begin; tile < run.end; ++tile) leaves.push_back({tile, tile + 1});
  return TreeFold(leaves, tiles);
}

Merge::Merge(const std::vector<Forest>& forests, int tiles) {
  Forest inputs;
  for (int forest = 0; forest < std::ssize(forests); ++forest)
    for (int node = 0; node < std::ssize(forests[forest]); ++node) {
      origins.push_back({forest, node});
      inputs.push_back(forests[forest][node]);
    }
  fold = TreeFold(inputs, tiles);
}

}  // namespace tessel::collectives
