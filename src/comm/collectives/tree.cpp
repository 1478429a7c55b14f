#include "comm/collectives/tree.h"

#include <algorithm>
#include <bit>

namespace tessel::collectives {

bool are_siblings(Run left, Run right, int tiles) {
  const std::int64_t half = left.size();
  return left.end == right.begin && left.begin % (2 * half) == 0 &&
         right.end == std::min<std::int64_t>(left.end + half, tiles);
}

Forest cover(Run run, int tiles) {
  Forest forest;
  for (int begin = run.begin; begin < run.end; begin = forest.back().end) {
    std::int64_t length = begin == 0 ? std::bit_ceil(unsigned(tiles)) : begin & -begin;
    while (std::min<std::int64_t>(begin + length, tiles) > run.end) length /= 2;
    forest.push_back({begin, static_cast<int>(std::min<std::int64_t>(begin + length, tiles))});
  }
  return forest;
}

Forest cover(std::vector<Run> runs, int tiles) {
  std::ranges::sort(runs, {}, &Run::begin);
  Forest forest;
  for (std::size_t i = 0; i < runs.size();) {
    Run joined = runs[i];
    for (++i; i < runs.size() && runs[i].begin == joined.end; ++i) joined.end = runs[i].end;
    for (const Run node : cover(joined, tiles)) forest.push_back(node);
  }
  return forest;
}

Fold::Fold(const Forest& inputs, int tiles) {
  Forest& stack = outputs_;
  const auto top = [&] { return static_cast<int>(stack.size()) - 1; };
  for (int i = 0; i < std::ssize(inputs); ++i) {
    if (!stack.empty() && are_siblings(stack.back(), inputs[i], tiles)) {
      steps_.push_back({Step::append_input, top(), i});
      stack.back().end = inputs[i].end;
    } else {
      stack.push_back(inputs[i]);
      steps_.push_back({Step::load, top(), i});
      registers_ = std::max(registers_, top() + 1);
    }
    while (top() > 0 && are_siblings(stack[top() - 1], stack.back(), tiles)) {
      steps_.push_back({Step::append_register, top() - 1, top()});
      stack[top() - 1].end = stack.back().end;
      stack.pop_back();
    }
  }
}

Fold Fold::of_tiles(Run run, int tiles) {
  Forest leaves;
  for (int tile = run.begin; tile < run.end; ++tile) leaves.push_back({tile, tile + 1});
  return Fold(leaves, tiles);
}

Merge::Merge(const std::vector<Forest>& forests, int tiles) {
  for (int forest = 0; forest < std::ssize(forests); ++forest)
    for (int node = 0; node < std::ssize(forests[forest]); ++node)
      origins.push_back({forest, node});
  const auto node_at = [&](Origin origin) { return forests[origin.forest][origin.node]; };
  std::ranges::sort(origins, {}, [&](Origin origin) { return node_at(origin).begin; });
  Forest inputs;
  for (const Origin origin : origins) inputs.push_back(node_at(origin));
  fold = Fold(inputs, tiles);
}

}  // namespace tessel::collectives
