#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "runtime/patterns.h"
#include "runtime/worker.h"
#include "sparse/queries/route.h"

namespace tessel::runtime {

/// Runs one plan::Traversal. What it keeps from one time to the next only spares work: no bit
/// depends on it, so a resumed job can start without. All calls are collective.
class Traverser {
 public:
  Traverser(Worker& worker, const plan::Traversal& step);

  void run();

 private:
  using Table = plan::Traversal::Table;

  struct KeptTable {
    arrays::Affine positions;  // In the array, of the region's positions.
    arrays::SharedLayout layout;
    std::optional<sparse::Route> route;

    std::optional<std::uint64_t> version;  // Of the array whose elements it holds.
    std::vector<arrays::Buffer> buffers;   // By tile, unless the elements lie elsewhere.
    std::vector<const char*> addresses;    // By tile.
  };

  int tiles() const { return worker_.team.own_tiles().size(); }
  const std::vector<sparse::Skeleton::Slots>* slots_of(const Table& table) const;
  std::int64_t size_of_table(const Table& table, int tile) const;
  void for_each_position(const Table& table, int tile, auto visit) const;
  void aim(const Table& table, KeptTable& kept, const Instance& array) const;
  sparse::Route& route_for(const Table& table, KeptTable& kept, const arrays::Array& array,
                           sparse::Route::Way way, std::size_t bytes) const;

  void fill(const Table& table, KeptTable& kept);
  void fill_indices(const Table& table, KeptTable& kept) const;
  void fill_from_sparse(const Table& table, KeptTable& kept, sparse::Array& source) const;
  /// Returns how many of the values that it stored are zeros.
  std::int64_t run_kernel(const std::function<char*(const kernel::Context&, int tile)>& result);

  void reduce_whole(plan::ReductionId id);
  void reduce_along(plan::ReductionId id);
  void store();

  Worker& worker_;
  const plan::Traversal& step_;
  kernel::TraversalKernel kernel_;
  PatternEntries pattern_;

  // Of the current run.
  arrays::Region region_;
  std::shared_ptr<sparse::Array> array_;
  const sparse::Sorted* entries_ = nullptr;
  std::shared_ptr<sparse::Skeleton> skeleton_;

  std::vector<KeptTable> tables_;
  KeptTable result_;
  arrays::Buffer scratch_;
  std::vector<arrays::Buffer> totals_;  // The states of the results that each tile owns.
  std::vector<sparse::LargeVector<std::byte>> values_;  // To be stored, by tile.
};

}  // namespace tessel::runtime
