#include "data/sparse/placing/bisection.h"

#include <numeric>
#include <ranges>

#include "base/radix_sort.h"
#include "comm/collectives/setup.h"

namespace tessel::sparse {
namespace {

using collectives::Team;
using dense::Box;
using dense::Cut;
using dense::divide_up;
using dense::Point;
using Cuts = std::vector<dense::Layout::ChosenCut>;

/// All workers cut the top of the tree together, from histograms with kSlices slices a dimension,
/// until there are about kBranches branches, or more for a large sample. Each of those is then
/// fitted by one worker.
constexpr int kSlices = 64, kBranches = 16, kMostBranches = 256, kPointsOfABranch = 1 << 16;

/// A cut as it travels, without its node. It says which of its sides have cuts of their own.
struct FittedCut {
  std::int64_t position;
  std::int32_t left_tiles;
  std::int16_t dimension;
  std::array<bool, 2> goes_on;
};

struct Node {
  Box box;
  TileId first;
  int leaves = 0;
  std::span<Point> points;  // Those that this worker has.
};

std::array<Node, 2> children_of(const Node& node, const Cut& cut) {
  const auto right = std::ranges::partition(
      node.points, [&](const Point& point) { return point[cut.dimension] < cut.position; });
  std::array children{
      Node{node.box, node.first, cut.left_tiles, {node.points.begin(), right.begin()}},
      Node{node.box, node.first + cut.left_tiles, node.leaves - cut.left_tiles, right}};
  children[0].box.high[cut.dimension] = children[1].box.low[cut.dimension] = cut.position;
  return children;
}

bool is_ballast(const Point& point) { return point.back() < 0; }

void drop_ballast(const Bisection& bisection, Node& node) {
  if (node.leaves <= bisection.most_without_ballast)
    node.points = std::ranges::partition(node.points, is_ballast);
}

std::int64_t slice_width(const Box& box, int dimension) {
  return std::max<std::int64_t>(1, divide_up(box.extent(dimension), kSlices));
}

/// Cuts one level of the tree, and returns the next. One round finds where to cut, and another the
/// work that each side then really has.
std::vector<Node> cut_together(Team& team, const Bisection& bisection,
                               const std::vector<Node>& level, Cuts& cuts) {
  const int rank = bisection.box.rank;
  std::vector<std::uint32_t> counts(level.size() * rank * kSlices);
  const auto histogram = [&](std::size_t node, int d) {
    return std::span(counts).subspan((node * rank + d) * kSlices, kSlices);
  };
  for (std::size_t i = 0; i < level.size(); ++i)
    for (int d = 0; d < rank; ++d)
      for (const std::int64_t width = slice_width(level[i].box, d);
           const Point& at : level[i].points)
        ++histogram(i, d)[(at[d] - level[i].box.low[d]) / width];
  collectives::combine_each(team, std::span(counts), std::plus{});

  std::vector<Cut> chosen;
  std::vector<std::int64_t> points;  // On each side of those.
  for (std::size_t i = 0; i < level.size(); ++i) {
    const Node& node = level[i];
    chosen.push_back(bisection.choose(node.box, node.first, node.leaves, [&](int d) {
      return WorkProfile(node.box, d, bisection.weights, slice_width(node.box, d), histogram(i, d));
    })[0]);
    for (const Node& child : children_of(node, chosen[i]))
      points.push_back(std::ssize(child.points));
  }
  collectives::combine_each(team, std::span(points), std::plus{});

  std::vector<Node> next;
  for (std::size_t i = 0; i < level.size(); ++i) {
    const Node& node = level[i];
    Cut& cut = chosen[i];
    const std::array sides = children_of(node, cut);
    const auto work = [&](int side) {
      return bisection.weights.per_point * double(points[2 * i + side]) +
             bisection.weights.per_element * double(sides[side].box.size());
    };
    if (!sides[1].box.empty())
      cut.left_tiles = leaves_for(work(0) / (work(0) + work(1)), node.leaves, cut.left_tiles);
    cuts.push_back({node.first, node.leaves, cut});
    std::ranges::copy(children_of(node, cut), std::back_inserter(next));
  }
  return next;
}

/// Cuts a node whose points are all here. Slices are coarse where the work is dense, so the cut
/// that looks best may leave a part that no later cut divides well. Near the leaves it looks ahead.
class Fitter {
 public:
  Fitter(const Bisection& bisection, const Node& branch) : bisection_(bisection) {
    if (std::isinf(bisection.tolerance)) return;
    std::vector<std::int64_t> offsets;
    for (const Point& point : branch.points)
      if (!is_ballast(point)) offsets.push_back(branch.box.offset_of(point));
    radix_sort(offsets, std::identity());
    for (auto begin = offsets.begin(), end = begin; begin != offsets.end(); begin = end) {
      end = std::find_if(begin, offsets.end(), [&](std::int64_t at) { return at != *begin; });
      if ((end - begin) * kHeavyFromOneIn * branch.leaves >= std::ssize(offsets))
        heavy_.emplace_back(branch.box.position_at(*begin), end - begin);
    }
  }

  /// The node has several leaves.
  void cut(const Node& node, std::vector<FittedCut>& cuts) const {
    const std::vector<Cut> choices = choices_for(node);
    Cut best = choices[0];
    if (node.leaves <= kMostSearched && choices.size() > 1) {
      const double enough = bisection_.tolerance * work_of(node) / node.leaves;
      double least = most_work(node, best);
      for (std::size_t i = 1; i < choices.size() && least > enough; ++i)
        if (const double most = most_work(node, choices[i]); most < 0.98 * least)
          std::tie(best, least) = std::pair(choices[i], most);
    }
    std::array children = children_of(node, best);
    for (Node& child : children)
      if (node.leaves > bisection_.most_without_ballast) drop_ballast(bisection_, child);
    const std::array goes_on{needs_fitting(children[0]), needs_fitting(children[1])};
    cuts.push_back({best.position, best.left_tiles, std::int16_t(best.dimension), goes_on});
    for (const int side : {0, 1})
      if (goes_on[side]) cut(children[side], cuts);
  }

 private:
  static constexpr int kMostSearched = 10, kHeavyFromOneIn = 32;  // Of a leaf's points.

  std::vector<Cut> choices_for(const Node& node) const {
    return bisection_.choose(node.box, node.first, node.leaves, [&](int d) {
      return WorkProfile(node.box, d, bisection_.weights, node.points);
    });
  }

  bool needs_fitting(const Node& node) const {
    return node.leaves > bisection_.most_uncut || (node.leaves > 1 && !suits_rule(node));
  }

  bool suits_rule(const Node& node) const {
    const auto [per_point, per_element] = bisection_.weights;
    const double work =
        per_point * double(node.points.size()) + per_element * double(node.box.size());
    if (work <= bisection_.most_work || node.box.size() <= 1) return true;
    return node.leaves > 1 &&
           std::ranges::all_of(children_of(node, bisection_.rule(node.box, node.leaves)),
                               [&](const Node& child) { return suits_rule(child); });
  }

  /// The heaviest position counts twice, since each of its nonzeros needs a slot of its own.
  double work_of(const Node& node) const {
    std::int64_t heaviest = 0;
    for (const auto& [position, points] : heavy_)
      if (node.box.contains(position)) heaviest = std::max(heaviest, points);
    return bisection_.weights.per_point * double(std::ssize(node.points) + heaviest) +
           bisection_.weights.per_element * double(node.box.size());
  }

  /// That any leaf would have after this cut, if all the later ones were first choices.
  double most_work(const Node& node, const Cut& cut) const {
    double most = 0;
    for (const Node& child : children_of(node, cut))
      most = std::max(most,
                      child.leaves == 1 ? work_of(child) : most_work(child, choices_for(child)[0]));
    return most;
  }

  const Bisection& bisection_;
  std::vector<std::pair<Point, std::int64_t>> heavy_;  // Positions, and their numbers of points.
};

/// A Fitter gives a subtree's cuts in preorder, without their nodes. This walks the subtree again
/// to pair them up, and returns the first cut that it has not used.
const FittedCut* replay(const Node& node, const FittedCut* next, Cuts& cuts) {
  const FittedCut& fitted = *next++;
  cuts.push_back({node.first, node.leaves, {fitted.position, fitted.dimension, fitted.left_tiles}});
  const std::array children = children_of(node, cuts.back().cut);
  for (const int side : {0, 1})
    if (fitted.goes_on[side]) next = replay(children[side], next, cuts);
  return next;
}

/// Sends each branch's points to one worker, and returns the cuts of this worker's branches.
std::vector<FittedCut> cut_branches(Team& team, const Bisection& bisection,
                                    const std::vector<Node>& branches) {
  const auto fitter_of = [&](const Node& branch) {
    return Rank(std::int64_t{branch.first} * team.size() / bisection.leaves);
  };
  std::vector<collectives::Parcel> parcels;
  for (const Node& branch : branches)
    if (const auto bytes = std::as_bytes(branch.points); !bytes.empty())
      parcels.push_back({fitter_of(branch), {bytes.begin(), bytes.end()}});
  std::vector<Point> points;
  for (const collectives::Parcel& parcel : all_to_all(team, std::move(parcels)))
    std::ranges::copy(parcel.as<Point>(), std::back_inserter(points));

  std::vector<FittedCut> cuts;
  auto rest = std::span(points);
  for (Node branch : branches) {
    if (fitter_of(branch) != team.rank()) continue;
    const auto others =
        std::ranges::partition(rest, [&](const Point& at) { return branch.box.contains(at); });
    branch.points = {rest.begin(), others.begin()};
    rest = others;
    drop_ballast(bisection, branch);
    Fitter(bisection, branch).cut(branch, cuts);
  }
  return cuts;
}

double plane_of(const Box& box, int dimension) {
  double positions = 1;
  for (int d = 0; d < box.rank; ++d) positions *= d == dimension ? 1 : double(box.extent(d));
  return positions;
}

}  // namespace

WorkProfile::WorkProfile(const Box& box, int dimension, Weights weights, std::int64_t width,
                         std::span<const std::uint32_t> counts)
    : low_(box.low[dimension]),
      high_(box.high[dimension]),
      width_(width),
      per_point_(weights.per_point),
      per_plane_(weights.per_element * plane_of(box, dimension)),
      before_(counts.size() + 1) {
  std::partial_sum(counts.begin(), counts.end(), before_.begin() + 1);
}

WorkProfile::WorkProfile(const Box& box, int dimension, Weights weights,
                         std::span<const Point> points)
    : WorkProfile(box, dimension, weights, 1, {}) {
  if (high_ - low_ > std::ssize(points)) {
    before_.clear();
    for (const Point& point : points) coordinates_.push_back(point[dimension]);
    radix_sort(coordinates_, std::identity());
    return;
  }
  before_.resize(high_ - low_ + 1);
  for (const Point& point : points) ++before_[point[dimension] - low_ + 1];
  std::partial_sum(before_.begin(), before_.end(), before_.begin());
}

double WorkProfile::below(std::int64_t position) const {
  double points = double(std::ranges::lower_bound(coordinates_, position) - coordinates_.begin());
  if (!before_.empty()) {
    const std::int64_t slice = (position - low_) / width_, within = (position - low_) % width_;
    points = double(before_[slice]);
    if (within > 0)
      points += double(before_[slice + 1] - before_[slice]) * double(within) /
                double(std::min(width_, high_ - position + within));
  }
  return per_plane_ * double(position - low_) + per_point_ * points;
}

std::int64_t WorkProfile::position_for(double share) const {
  const auto inside = std::views::iota(low_ + 1, high_ - 1);
  const auto is_short = [&](std::int64_t position) { return share_below(position) < share; };
  const std::int64_t above =
      low_ + 1 + (std::ranges::partition_point(inside, is_short) - inside.begin());
  return above - (above > low_ + 1 && share - share_below(above - 1) < share_below(above) - share);
}

int leaves_for(double share, int leaves, int aim) {
  constexpr double kNearlyFair = 1.005;
  if (leaves * std::max(share / aim, (1 - share) / (leaves - aim)) <= kNearlyFair) return aim;
  return std::clamp(int(std::lround(share * leaves)), 1, leaves - 1);
}

Cuts bisect(Team& team, const Bisection& bisection, std::vector<Point> points) {
  const int wanted =
      int(std::clamp<std::int64_t>(bisection.points / kPointsOfABranch, kBranches, kMostBranches));
  const int most_alone = std::max<int>(kSlices, 3 * std::int64_t{bisection.leaves} / (2 * wanted));
  Cuts cuts;
  std::vector<Node> branches, level{{bisection.box, TileId(0), bisection.leaves, points}};
  while (true) {
    const auto is_branch = [&](const Node& node) { return node.leaves <= most_alone; };
    std::ranges::copy_if(level, std::back_inserter(branches), is_branch);
    std::erase_if(level, is_branch);
    if (level.empty()) break;
    level = cut_together(team, bisection, level, cuts);
  }
  std::erase_if(branches, [](const Node& node) { return node.leaves == 1; });
  std::ranges::sort(branches, {}, &Node::first);
  const auto fitted = collectives::concatenate(team, cut_branches(team, bisection, branches));
  for (const FittedCut* next = fitted.data(); const Node& branch : branches)
    next = replay({branch.box, branch.first, branch.leaves}, next, cuts);
  std::ranges::sort(cuts, {},
                    [](const auto& cut) { return std::pair<int, int>(cut.first, -cut.tiles); });
  return cuts;
}

}  // namespace tessel::sparse
