#pragma once

#include <memory>
#include <set>
#include <vector>

#include "runtime/sweeper.h"

namespace tessel::runtime {

/// Runs a sweep that has a plan::Fetching: an inspector and an executor in one.
///
/// The kernel finds a worker's own elements where they lie, and others' among those that it has
/// asked for before. Any other is a miss. The blocks that had one run again once those have come,
/// until nobody misses any. So it takes a pass for each level of indirection the first time, and
/// after that one pass and one exchange, for as long as the same elements are read.
///
/// What it keeps only spares work: no bit depends on it, so a resumed job can start without.
class FetchingSweeper {
 public:
  FetchingSweeper(Worker& worker, const plan::Sweep& sweep);
  ~FetchingSweeper();

  /// Collective. Returns false, having stored nothing of use, if whole copies are better.
  bool run();

 private:
  class RemoteElements;
  struct Finder;
  struct Searcher;
  using BlockName = std::pair<TileId, std::int64_t>;

  /// Returns whether anybody has missed an element of each array, and last whether anybody finds
  /// that copies are better.
  std::vector<std::int64_t> run_once(int pass, std::int64_t elements);
  void try_block(Workspace& workspace, BlockName name, const std::function<void()>& run);

  Worker& worker_;
  const plan::Fetching& step_;
  Sweeper sweeper_;
  std::vector<std::unique_ptr<RemoteElements>> arrays_;
  std::int64_t given_up_on_ = -1;  // How many elements the arrays had then.
  std::int64_t wasted_ = 0;        // In look-ups, as `useful_` is.

  // Of the current run.
  std::vector<Searcher> searchers_;  // By thread.
  std::set<BlockName> finished_;
  std::int64_t useful_ = 0;
};

}  // namespace tessel::runtime
