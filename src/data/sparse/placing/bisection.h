// Recursive coordinate bisection: a k-d tree whose leaves have equal shares of some work, which is
// known from a sample of points. No worker sees the whole sample, or fits the whole of a large
// tree.
#pragma once

#include <cmath>
#include <functional>
#include <span>
#include <vector>

#include "comm/collectives/team.h"
#include "data/dense/layout.h"

namespace tessel::sparse {

/// Work is `per_point` for each point of the sample, and `per_element` for each position.
struct Weights {
  double per_point = 0, per_element = 0;
};

/// How the work in a box is spread along one dimension, which has several positions.
class WorkProfile {
 public:
  /// From the points themselves.
  WorkProfile(const dense::Box& box, int dimension, Weights weights,
              std::span<const dense::Point> points);
  /// From their `counts` in slices of `width`, within each of which they are taken to be even.
  WorkProfile(const dense::Box& box, int dimension, Weights weights, std::int64_t width,
              std::span<const std::uint32_t> counts);

  double share_below(std::int64_t position) const { return below(position) / below(high_); }
  /// The position inside the box that has the nearest share below it.
  std::int64_t position_for(double share) const;

 private:
  double below(std::int64_t position) const;

  std::int64_t low_, high_, width_ = 1;
  double per_point_, per_plane_;
  std::vector<std::int64_t> coordinates_;  // Sorted; or if there are none,
  std::vector<std::int64_t> before_;       // the number of points before each slice, and in all.
};

/// How many of the leaves go with that share of the work: `aim`, if that is nearly fair.
int leaves_for(double share, int leaves, int aim);

struct Bisection {
  dense::Box box;
  int leaves = 1;
  Weights weights;
  /// The best cut as far as it can see, and then any others that are worth following up.
  std::function<std::vector<dense::Cut>(
      const dense::Box& box, TileId first, int leaves,
      const std::function<WorkProfile(int dimension)>& profile_of)>
      choose;
  /// If a leaf has this many times the mean work, those others are tried in the nodes above it.
  double tolerance = INFINITY;
  /// A node with so few leaves is left to the `rule`, if that gives none of them over `most_work`.
  int most_uncut = 1;
  dense::CutRule rule;
  double most_work = INFINITY;
  int most_without_ballast = 0;
  std::int64_t points = 0;  // On all workers, roughly. More points are shared among more of them.
};

/// **Ballast** is a point that counts only in nodes of over `most_without_ballast` leaves. So a
/// group of so many leaves has less work if it has ballast, and shares that evenly. A coordinate
/// beyond the box's rank marks it, so a box of the greatest rank can have none.
inline dense::Point as_ballast(dense::Point point) {
  point.back() = -1;
  return point;
}

/// Takes this worker's part of the sample. The cuts do not depend on who has which. Collective.
std::vector<dense::Layout::ChosenCut> bisect(collectives::Team& team, const Bisection& bisection,
                                             std::vector<dense::Point> points);

}  // namespace tessel::sparse
