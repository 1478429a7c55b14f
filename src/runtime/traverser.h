#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "data/sparse/queries/route.h"
#include "runtime/chunks.h"
#include "runtime/patterns.h"
#include "runtime/worker.h"

namespace tessel::runtime {

/// Runs one plan::Traversal. What it keeps from one time to the next only spares work: no bit
/// depends on it, so a resumed job can start without. All calls are collective.
class Traverser {
 public:
  Traverser(Worker& worker, const plan::Traversal& step);

  /// A reduction along dimensions only sends its states off, so that others' can travel with them.
  void run();
  /// Waits for those, and fills the target.
  void deliver();

 private:
  using Table = plan::Traversal::Table;

  template <class Route>
  struct Kept {
    dense::Affine positions;  // In the array, of the region's positions.
    dense::SharedLayout layout;
    std::unique_ptr<Route> route;
    std::vector<Buffer> buffers;  // By tile, unless the elements lie elsewhere.
  };
  struct KeptTable : Kept<sparse::RouteToTables> {
    std::optional<std::uint64_t> version;  // Of the array whose elements it holds.
    std::vector<const char*> addresses;    // By tile.
    std::vector<std::vector<bool>> waits;  // By tile and chunk: whether it reads a remote element.
    DerivedSeal seal;
  };
  /// Runs one chunk of one tile.
  using ChunkRunner = std::function<void(int thread, int tile, const Chunk&)>;

  int tiles() const { return worker_.team.own_tiles().size(); }
  const std::vector<sparse::SparsityPattern::Slots>* slots_of(const Table& table) const;
  const sparse::SparsityPattern::Slots* lines_of(int tile) const;
  std::int64_t size_of_table(const Table& table, int tile) const;
  std::int64_t width_of(const Table& table) const;
  std::size_t element_bytes(const Table& table) const;
  void for_each_position(const Table& table, int tile, auto visit) const;
  void aim(const Table& table, auto& kept, const Instance& array) const;
  sparse::TableContents contents_of(const Table& table, const dense::Affine& positions) const;

  void fill(const Table& table, KeptTable& kept);
  void note_uses();
  void start_fetching(const Table& table, KeptTable& kept, const dense::Array& source);
  void fill_indices(const Table& table, KeptTable& kept) const;
  void fill_from_sparse(const Table& table, KeptTable& kept, sparse::Array& source, Border border);

  void for_each_tile(const std::function<void(int thread, std::int64_t tile)>& work);
  std::vector<std::vector<std::size_t>> chunks_at_hand() const;
  void run_chunks(const ChunkRunner& run_chunk);
  /// Returns how many of the values that it stored are zeros.
  std::int64_t run_kernel(
      const std::function<const char*(const kernel::Context&, int tile)>& result);

  void reduce_whole(plan::ReductionId id);
  void reduce_along(plan::ReductionId id);
  void store();

  Worker& worker_;
  const plan::Traversal& step_;
  kernel::TraversalKernel kernel_;
  PatternEntries pattern_;

  // Of the current run.
  dense::Region region_;
  std::shared_ptr<sparse::Array> array_;
  const sparse::Sorted* entries_ = nullptr;
  std::shared_ptr<sparse::SparsityPattern> sparsity_;
  std::vector<KeptTable*> travelling_;  // The tables whose remote elements are still to come.

  std::vector<std::vector<Chunk>> chunks_;  // By tile.
  std::vector<KeptTable> tables_;
  Kept<scatter::Reduce> result_;
  DerivedSeal seal_of_chunks_;
};

}  // namespace tessel::runtime
