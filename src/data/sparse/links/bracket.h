#pragma once

#include <functional>
#include <vector>

#include "data/dense/buffer.h"
#include "data/reductions/operation.h"
#include "data/sparse/links/junction.h"
#include "data/sparse/links/places.h"

namespace tessel::sparse {

/// What a Junction is to sums, for the states of any reduction. Those of one element meet along the
/// fixed tree, the lower tiles' on the left. Nothing stands in for a branch without that element,
/// since combining with the identity may round.
///
/// It works in a row that has `spare` states and then the vector.
class Bracket {
 public:
  Bracket() = default;
  /// No two branches are of overlapping nodes.
  explicit Bracket(std::vector<Junction::Branch> branches);

  std::int64_t spare() const { return spare_; }
  /// How many of the vector's elements some branch has. `run` leaves the others alone.
  std::int64_t reached() const { return reached_; }

  void run(const reductions::Operation& operation,
           const std::function<const char*(const Place&)>& incoming, char* row,
           dense::Buffer& scratch) const;

 private:
  class Planner;

  struct Entry {
    Place place;
    Places in_row;
  };
  /// One node of the tree: appends the spare states from `first_right` on to the `lefts`.
  struct Match {
    Places lefts;
    std::int64_t first_right;
  };

  std::vector<Entry> entries_;
  std::vector<Match> matches_;  // Each after those of its halves.
  std::int64_t spare_ = 0, reached_ = 0;
};

}  // namespace tessel::sparse
