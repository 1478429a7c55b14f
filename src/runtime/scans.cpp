// The part of LineSweeper that runs scans.

#include <algorithm>
#include <cstring>

#include "runtime/line_sweeper.h"

#include "base/thresholds.h"

namespace tessel::runtime {
namespace {

using dense::Box;
using dense::Point;

/// A scan takes line after line.
std::vector<int> scan_order(const plan::Lines& lines) {
  std::vector<int> order = lines.kept;
  order.insert(order.end(), lines.reduced.begin(), lines.reduced.end());
  return order;
}

/// A run is a part of a line that is all in one tile. These dimensions tell a tile's runs apart.
std::vector<int> dimensions_of_runs(const plan::Lines& lines, const Box& share, const Box& all) {
  auto spanned = lines.reduced.end() - 1;
  while (spanned != lines.reduced.begin() && share.extent(*spanned) == all.extent(*spanned))
    --spanned;
  std::vector<int> keys = lines.kept;
  keys.insert(keys.end(), lines.reduced.begin(), spanned);
  return keys;
}

}  // namespace

/// If tiles cut the lines, each run starts from its carry: the state of all before it in its line.
void LineSweeper::scan(const Binding& binding) {
  if (!cuts_any(binding.layout(), lines_.reduced))
    return run_pass(binding, [&](const auto&) { return Pass{scan_, lines_.kept}; });

  const Box all = binding.region().box();
  const std::vector<int> order = scan_order(lines_);
  const Box in_order = projection(all, order);
  const reductions::ScanLines lines{all.size(), projection(all, lines_.reduced).size()};
  std::vector<reductions::Runs> runs(binding.boxes().size());
  const auto runs_of = [&](const Binding::Share& share) -> reductions::Runs& {
    return runs[share.tile - worker_.team.own_tiles().begin];
  };
  for (const Binding::Share& share : binding.shares()) {
    Box starts = projection(share.blocks.box(), order);
    for (int k = dimensions_of_runs(lines_, share.blocks.box(), all).size(); k < starts.rank; ++k)
      starts.high[k] = starts.low[k] + 1;
    auto& [offsets, states] = runs_of(share);
    dense::for_each_row(starts,
                        [&](const Point& at) { offsets.push_back(in_order.offset_of(at)); });
    states.resize(offsets.size() * operation_.state_bytes());
    operation_.identity(states.data(), offsets.size());
  }
  if (are_lines_fewer_bytes(binding)) {
    run_on(elsewhere_, [&](const Binding& whole_lines) {
      for (const Binding::Share& share : whole_lines.shares())
        fold_carries(whole_lines, share, runs_of(share));
    });
  } else {
    run_pass(binding, [&](const Binding::Share& share) -> std::optional<Pass> {
      const Box& box = share.blocks.box();
      const std::vector<int> keys = dimensions_of_runs(lines_, box, all);
      auto& [offsets, states] = runs_of(share);
      const bool ends_its_lines =
          keys == lines_.kept &&
          (offsets[0] + box.size() / std::ssize(offsets)) % lines.length == 0;
      return ends_its_lines ? std::nullopt : std::optional(Pass{fold_, keys, {states.data()}});
    });
    worker_.team.count_round();
    find_carries(worker_.team, operation_, lines,
                 binding.layout().is_ordered() && std::ranges::is_sorted(order), runs);
  }
  run_pass(binding, [&](const Binding::Share& share) {
    return Pass{
        scan_, dimensions_of_runs(lines_, share.blocks.box(), all), {runs_of(share).states.data()}};
  });
}

/// Whether a copy of a line is fewer bytes than the states that a tile would send and get for it.
bool LineSweeper::are_lines_fewer_bytes(const Binding& binding) const {
  const std::size_t kLargeState = threshold<std::size_t>(256, 16);
  if (operation_.state_bytes() < kLargeState) return false;
  const Box all = binding.region().box();
  const double runs_per_line = slowest(binding.partition(), [&](TileId, const Box& share) {
    return double(projection(share, dimensions_of_runs(lines_, share, all)).size()) /
           projection(share, lines_.kept).size();
  });
  return double(projection(all, lines_.reduced).size()) * lines_.element_bytes <=
         2 * runs_per_line * operation_.state_bytes();
}

/// Finds a tile's carries from its own copy of its lines.
void LineSweeper::fold_carries(const Binding& binding, const Binding::Share& share,
                               reductions::Runs& runs) {
  const std::vector<int> order = scan_order(lines_);
  const Box all = binding.region().box(), in_order = projection(all, order);
  const std::int64_t length = projection(all, lines_.reduced).size();
  const std::size_t bytes = operation_.state_bytes();
  for (std::size_t run = 0; run < runs.starts.size(); ++run) {
    char* const state = runs.states.data() + run * bytes;
    const std::int64_t end = runs.starts[run];
    std::int64_t next = end - end % length;
    if (run > 0 && runs.starts[run - 1] >= next) {
      next = runs.starts[run - 1];
      std::memcpy(state, state - bytes, bytes);
    }
    while (next < end) {
      const Point first = in_order.position_at(next);
      Box row{all.rank};
      for (int k = 0; k < all.rank; ++k) row.high[order[k]] = (row.low[order[k]] = first[k]) + 1;
      const int d = order.back();
      row.high[d] = std::min(all.high[d], row.low[d] + end - next);
      run_lines(worker_.workspaces.front(), binding, share, {fold_, {}, {state}}, row);
      next += row.size();
    }
  }
}

}  // namespace tessel::runtime
